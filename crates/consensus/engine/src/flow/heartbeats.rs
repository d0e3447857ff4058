//! Heartbeats. They leave a few at a time, since a burst of them would make the pings in it look slow.

use std::time::Duration;

use switchyard_limits::Debt;

use super::*;
use crate::intervals::Slowdown;
use crate::peers::rest::Scene;
use crate::peers::{crowd, heartbeat_interval};
use crate::stagger::{TURN_INTERVAL, TURN_PEERS};
use crate::uplink::{Share, Uplink};
use crate::wire::{Heartbeat, Holdings, Lane, Overdue};

const HEARTBEATS_AT_ONCE: usize = 16;
/// The first wire version that has [`Message::Resting`].
const REST_WIRE_MIN: u16 = 9;
/// What all copies of the list of overdue batches may come to. Lists grow long just when the network is stalled or full,
/// and among 49 validators a long one in every heartbeat would be more bytes than the reference load.
const OVERDUE_BYTES_PER_SECOND: f64 = 400e3;
const OVERDUE_BURST: Duration = Duration::from_millis(500);
/// A list that has not changed is repeated so many times less often, for peers whose links may have lost it.
const REPEAT_RARITY: u32 = 8;

#[derive(Default)]
pub struct Heartbeats {
    newest: Heartbeat,
    /// The peers that have yet to be sent it, and when the next few are.
    owed: ValidatorSet,
    next: Time,
    /// It has news or overdue batches.
    is_urgent: bool,
    /// The last list of overdue batches that was sent, the holdings beside it, and when.
    told: (Vec<Overdue>, Vec<Holdings>, Time),
    telling: Debt,
    slowdown: Slowdown,
}

impl Heartbeats {
    pub fn due(&self) -> Option<Time> {
        (!self.owed.is_empty()).then_some(self.next)
    }

    /// The peer at a new link may know no list, and a repeat could be ten seconds away.
    pub fn take_link(&mut self) {
        self.told = Default::default();
    }

    /// Whether to send this list to so many `peers` now. If not, they go on counting the last one.
    fn tells(
        &mut self,
        now: Time,
        overdue: &[Overdue],
        holdings: &[Holdings],
        peers: usize,
        uplink: &Uplink,
    ) -> bool {
        let bytes = size_of_val(overdue) + holdings.iter().map(Holdings::bytes).sum::<usize>();
        let price = Duration::from_secs_f64((bytes * peers) as f64 / OVERDUE_BYTES_PER_SECOND);
        let price = price.max(uplink.time_for(Share::Repeats, bytes * peers));
        let is_due =
            overdue != self.told.0 || holdings != self.told.1 || now - self.told.2 >= price * REPEAT_RARITY;
        let tells = bytes == 0 || is_due && self.telling.try_charge(now, price, OVERDUE_BURST.max(price));
        if tells {
            self.told = (overdue.to_vec(), holdings.to_vec(), now);
        }
        tells
    }
}

impl Core {
    /// Makes the next heartbeat. One with news, or with overdue batches, goes as quickly as a note and cannot be lost.
    pub(super) fn beat(&mut self) {
        let now = self.now;
        let voting = self.may_sign() && !self.is_disk_hung();
        let (me, sync_time) = (self.me(), self.outbox.sync_time(now));
        self.peers[me].sync_time = sync_time;
        self.peers.liars_max = self.outlook().liars_max;
        self.peers.refresh(now, voting);
        self.peers.judge_speeds(now, self.trailing(), self.mempool.do_proposals_queue(now));
        let fan_out = self.router.fan_out().filter(|_| self.has_steady_leader());
        let slowdown = self.heartbeats.slowdown.follow(self.peers.committee(), self.peers.usual_strain(now));
        self.intervals =
            Intervals::new(self.peers.committee(), fan_out, slowdown, self.mempool.load.last_weight());
        self.intervals
            .slow_to(self.peers.uplink.proposal_interval(fan_out.unwrap_or(self.peers.committee().size())));
        self.intervals.proposal = self.intervals.proposal.max(self.config.proposal_interval_min);
        self.reads.spacing = self.intervals.probe;
        self.show_late_batches();
        self.show_manifest();
        let (overdue, holdings) = self.overdue();
        let tells =
            self.heartbeats.tells(now, &overdue, &holdings, self.peers.linked().len(), &self.peers.uplink);
        let heartbeat = Heartbeat {
            position: self.chain.position(),
            voting,
            cramped: self.chain.tree.is_cramped(),
            slow: self.peers[me].slow,
            strain_us: self.peers[me].strain.as_micros() as u32,
            sync_us: sync_time.as_micros() as u32,
            overdue: if tells { overdue } else { Vec::new() },
            holdings: if tells { holdings } else { Vec::new() },
            overdue_stands: !tells,
            withholders: self.mempool.quarantine.named(now),
            ..Heartbeat::default()
        };
        let last = std::mem::replace(&mut self.heartbeats.newest, heartbeat);
        let news = |its: &Heartbeat| (its.position.epoch, its.voting, its.cramped, its.withholders);
        let is_urgent = news(&last) != news(&self.heartbeats.newest) || self.heartbeats.newest.has_reports();
        if !is_urgent {
            // A pause of this thread may have left some without the last one.
            self.send_owed_heartbeats(usize::MAX);
        }
        let scene = self.idle_scene().filter(|_| voting && !is_urgent);
        (self.heartbeats.owed, self.heartbeats.next) = (self.peers.beat(now, scene), now);
        self.heartbeats.is_urgent = is_urgent;
        if is_urgent && self.peers.committee().groups() == 1 {
            self.send_owed_heartbeats(usize::MAX);
        }
    }

    /// None if there is any work.
    fn idle_scene(&self) -> Option<Scene> {
        let (tree, validators) = (&self.chain.tree, || self.peers.committee().validators());
        let has_work = tree.ready().chain(tree.gathering()).next().is_some()
            || self.mempool.pool.loose_bytes() > 0
            || self.own_batches.oldest().is_some()
            || self.is_behind();
        let leader = self.leader.filter(|_| !has_work)?;
        let voters = validators().filter(|&its| self.peers.is_voter(self.now, its)).collect();
        Some(Scene { position: self.chain.position(), leader, voters })
    }

    pub(super) fn send_due_heartbeats(&mut self) {
        if self.heartbeats.due().is_none_or(|due| due > self.now) {
            return;
        }
        let committee = self.peers.committee();
        let turns = committee.size().div_ceil(HEARTBEATS_AT_ONCE) as u32;
        let (next, count) = match self.heartbeats.is_urgent {
            true => (self.now + TURN_INTERVAL, TURN_PEERS),
            false => (self.heartbeats.next + heartbeat_interval(committee) / turns, HEARTBEATS_AT_ONCE),
        };
        self.heartbeats.next = next;
        self.send_owed_heartbeats(count);
    }

    /// In a crowd each begins with those after itself, or all that started together would send to the same few at once.
    fn send_owed_heartbeats(&mut self, count: usize) {
        let Heartbeats { owed, is_urgent, .. } = self.heartbeats;
        let first = if crowd(self.peers.committee()) > 0 { self.me() } else { ValidatorId(0) };
        let ring =
            owed.iter().skip_while(|peer| *peer < first).chain(owed.iter().take_while(|peer| *peer < first));
        for peer in ring.take(count) {
            self.heartbeats.owed.remove(peer);
            self.send_heartbeat(peer, if is_urgent { Lane::Votes } else { Lane::Signals });
        }
    }

    fn send_heartbeat(&mut self, peer: ValidatorId, lane: Lane) {
        let now = self.now;
        let mut heartbeat = Heartbeat {
            position: self.chain.position(),
            lineage: self.lineages.lineage_for(
                peer,
                &self.chain.epochs,
                self.attests(),
                self.recovery.stands_still(),
            ),
            mark: self.outbox.mark,
            wall_clock: self.peers.own_clock(now),
            trusted_time: self.peers.clock.trusted_time(now),
            sent: now,
            echo: self.peers.echo_for(now, peer),
            ping: self.peers.rest.allows_ping().then(|| self.peers.distances.ping(now, peer)).flatten(),
            ..self.heartbeats.newest.clone()
        };
        self.router.report(peer, &mut heartbeat);
        messages::leave_out_newcomers(&mut heartbeat, self.chain.epochs.current().committee());
        self.outbox.send_on(Recipient::One(peer), lane, &Message::Heartbeat(Box::new(heartbeat)));
        if self.peers.rest.is_on() && self.peers[peer].wire >= Some(REST_WIRE_MIN) {
            self.outbox.send_to(peer, &Message::Resting);
        }
        self.send_newest_votes(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 heartbeats, 100 ms apart, carry a list of so many `entries`.
    fn lists_sent(entries: usize, changes: bool) -> usize {
        let (mut heartbeats, id) = (Heartbeats::default(), Batch::new(vec![1].into()).unwrap().id());
        let tells = |beat: &u64| {
            let batch = BatchRef { id, source: ValidatorId(if changes { *beat as u16 } else { 0 }) };
            let list = vec![Overdue { batch, available: false }; entries];
            heartbeats.tells(Time(0) + ms(10_000 + beat * 100), &list, &[], 48, &Uplink::default())
        };
        (0..100).filter(tells).count()
    }

    #[test]
    fn short_lists_go_in_every_heartbeat_and_long_ones_within_their_budget() {
        assert_eq!([lists_sent(0, false), lists_sent(1, false), lists_sent(16, true)], [100; 3]);
        let affordable = (10.0 * OVERDUE_BYTES_PER_SECOND) as usize / (200 * size_of::<Overdue>() * 48);
        assert!((affordable - 1..=affordable + 1).contains(&lists_sent(200, true)));
        assert_eq!(lists_sent(200, false), 2);
    }

    #[test]
    fn a_full_list_is_told_within_the_time_that_the_promises_count_if_it_or_a_link_is_new() {
        let batch = BatchRef { id: Batch::new(vec![0].into()).unwrap().id(), source: ValidatorId(0) };
        let [old, new] = [false, true].map(|available| [Overdue { batch, available }; 256]);
        let mut heartbeats = Heartbeats::default();
        let mut beats = (0..).map(|beat| Time(0) + ms(100) * beat);
        let mut beats_until_told = |heartbeats: &mut Heartbeats, list: &[Overdue]| {
            beats.position(|now| heartbeats.tells(now, list, &[], 48, &Uplink::default())).unwrap() + 1
        };
        assert_eq!([&old, &new, &new].map(|list| beats_until_told(&mut heartbeats, list)), [1, 14, 109]);
        heartbeats.take_link();
        assert_eq!(beats_until_told(&mut heartbeats, &new), 14);
    }
}
