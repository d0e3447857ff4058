//! Asks peers for what this validator lacks, notices when they do not answer, and asks others.
//!
//! Hashes and certificates prove every answer, so anybody may give it. A near peer is asked first, then the
//! author, and then every other source once before any is asked again.
//!
//! A validator with a backlog keeps to its uplink's [`Throughput`]. Otherwise, on a slow uplink, every request would time
//! out behind the others, and its copies would fill the uplink. Each peer has a [`Window`] of its own within that.

use std::time::Duration;

use switchyard_types::{
    BatchId, ProposalId, QueuePlace, Sequence, Throughput, Time, ValidatorId, ValidatorSet,
};

use super::window::{Departure, Window};
use crate::Map;
use crate::peers::{Peer, Peers};
use crate::tuning::{FETCH_SLACK, GUESS_SLACK, NEAR_PATIENCE_SHARE};
use crate::wire::STRETCH_PROPOSAL_BYTES;

/// Each item counts as at least this much, which bounds the number in one request.
const ITEM_BYTES_MIN: usize = 1 << 10;
/// A request that has failed goes to this many peers at once, since a third of them may never answer,
const HEDGED_PEERS: usize = 3;
/// as long as all their answers come to no more than this, or the uplink is idle and few of them will answer.
const HEDGED_BYTES_MAX: usize = 96 << 10;
/// One attempt in so many goes beyond the known holders.
const ANYBODY_EVERY: u32 = 6;
/// In a backlog, so many attempts spare the peers that have the most to do.
const SPARING_ATTEMPTS: u32 = 2;
/// The most that slow disks add to the wait for an answer.
const SLOW_DISK_ALLOWED: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    Batch(BatchId),
    Proposal(ProposalId),
    /// The certified proposals after this sequence.
    Stretch(Sequence),
}

impl Item {
    fn batch_bytes(self) -> usize {
        if let Self::Batch(id) = self { id.bytes as usize } else { 0 }
    }

    pub fn bytes(self) -> usize {
        match self {
            Self::Batch(id) => (id.bytes as usize).max(ITEM_BYTES_MIN),
            Self::Proposal(_) => ITEM_BYTES_MIN,
            Self::Stretch(_) => STRETCH_PROPOSAL_BYTES,
        }
    }
}

/// Who can supply an item.
#[derive(Clone, Copy, Default)]
pub struct Sources {
    /// Whoever proposed it, or built on it.
    pub author: Option<ValidatorId>,
    /// Those that hold it unless they lie. Without any, every peer is a guess.
    pub holders: ValidatorSet,
    /// Those for whose uplinks everybody waits. A backlog is fetched from others.
    pub busiest: ValidatorSet,
    /// As few as one of the holders may be honest, so ever more are asked at once.
    pub scarce: bool,
    /// The backstop's wait allows for one attempt, so a scarce item is asked of as many as can be afforded from the first.
    pub urgent: bool,
    /// Whether a holder that does not answer is passed over for a while.
    pub blames: bool,
    /// Whether the first to be asked need not be near.
    pub far: bool,
}

#[derive(Clone, Copy, Default)]
struct Asked {
    /// The last one, if several were asked at once.
    peer: ValidatorId,
    /// Whether its silence counts against it.
    is_owed: bool,
    until: Time,
    /// In a backlog, it is given the uplink's time too.
    place: Option<QueuePlace>,
    /// How much the uplink had brought by then.
    arrived_before: usize,
    departure: Departure,
    attempts: u32,
    tried: ValidatorSet,
}

impl Asked {
    fn is_awaited(&self, now: Time, uplink: &Throughput) -> bool {
        now < self.until + self.place.map_or(Duration::ZERO, |place| uplink.excuse(place))
            && now < uplink.drained_by(self.until)
    }
}

#[derive(Default)]
pub struct Requester {
    asked: Map<Item, Asked>,
    windows: Map<ValidatorId, Window>,
    /// Counts batches alone.
    uplink: Throughput,
    pub has_backlog: bool,
    /// More peers than can lie are late, and yet keep sending. So the uplink has narrowed, and asking again would only fill it.
    is_crawling: bool,
}

/// How long a peer that holds an item is given to send it.
pub fn patience(peers: &Peers) -> Duration {
    FETCH_SLACK + round_trip(peers) * 3 / 2
}

/// An answer waits for no synced write. And while this validator does not vote, a quorum's sync time may be one liar's claim.
pub fn round_trip(peers: &Peers) -> Duration {
    peers.round_trip() - peers.sync_time().saturating_sub(SLOW_DISK_ALLOWED) - peers.uplink.bygone_delay()
}

impl Requester {
    /// Forgets every request. The uplink is as fast as it was.
    pub fn start_epoch(&mut self) {
        *self = Self { uplink: self.uplink, ..Self::default() };
    }

    /// A validator that falls behind has just been taking the `load`, in bytes a second, so its uplink carries that much.
    pub fn set_backlog(&mut self, has_backlog: bool, load: usize) {
        if !std::mem::replace(&mut self.has_backlog, has_backlog) && has_backlog {
            self.uplink.note_carried(load);
        }
    }

    /// Forgets the requests for what is no longer missing.
    pub fn retain(&mut self, now: Time, liars_max: usize, is_missing: impl Fn(Item) -> bool) {
        let (mut arrived_bytes, mut awaited_bytes) = (0, 0);
        for (item, asked) in self.asked.extract_if(|item, _| !is_missing(*item)) {
            self.windows.entry(asked.peer).or_default().take_answer(now, asked.departure, item.batch_bytes());
            arrived_bytes += item.batch_bytes();
        }
        if arrived_bytes > 0 {
            self.uplink.record(now, arrived_bytes);
        }
        let is_late =
            |(item, asked): &(&Item, &Asked)| item.batch_bytes() > 0 && !asked.is_awaited(now, &self.uplink);
        let late: ValidatorSet = self.asked.iter().filter(is_late).map(|(_, asked)| asked.peer).collect();
        let sending =
            late.iter().filter(|peer| self.windows.get(peer).is_some_and(|its| its.is_sending(now)));
        self.is_crawling = self.has_backlog && sending.count() > liars_max;
        if self.is_crawling {
            self.uplink.note_overdue();
        }
        self.windows.values_mut().for_each(Window::clear_awaited);
        for (item, asked) in &self.asked {
            let window = self.windows.entry(asked.peer).or_default();
            if asked.is_awaited(now, &self.uplink) {
                window.add_awaited(item.bytes());
                awaited_bytes += item.batch_bytes();
            } else if item.batch_bytes() > 0 {
                window.shrink();
            }
        }
        self.uplink.set_awaited(awaited_bytes);
    }

    /// Whether nobody is being waited for.
    pub fn is_due(&self, now: Time, item: Item) -> bool {
        self.asked.get(&item).is_none_or(|asked| !asked.is_awaited(now, &self.uplink))
    }

    /// Takes in that `peer` says it lacks the item.
    pub fn take_refusal(&mut self, item: Item, peer: ValidatorId) {
        if let Some(asked) = self.asked.get_mut(&item).filter(|asked| asked.peer == peer) {
            (asked.until, asked.place, asked.is_owed) = (Time(0), None, false);
        }
    }

    /// The peers that one request for all of `items` goes to now. None if no source has room for it.
    pub fn ask(
        &mut self,
        now: Time,
        peers: &mut Peers,
        items: &[Item],
        sources: Sources,
    ) -> Vec<ValidatorId> {
        let batch_bytes = items.iter().map(|item| item.batch_bytes()).sum();
        if self.has_backlog && batch_bytes > 0 && (self.is_crawling || !self.uplink.has_room()) {
            return Vec::new();
        }
        let mut asked = self.asked.get(&items[0]).copied().unwrap_or_default();
        if self.has_backlog && batch_bytes > 0 && asked.attempts > 0 {
            self.uplink.note_overdue();
        }
        if asked.is_owed {
            peers.shun(now, asked.peer);
        }
        let is_live = |&holder: &ValidatorId| peers.is_peer(holder) && peers.is_live(now, holder);
        let mut sources = Sources { holders: sources.holders.iter().filter(is_live).collect(), ..sources };
        if self.has_backlog && asked.attempts < SPARING_ATTEMPTS {
            sources.holders = peers.spare(sources.holders, sources.busiest);
        }
        let bytes: usize = items.iter().map(|item| item.bytes()).sum();
        let is_scarce = sources.scarce && !sources.holders.is_empty();
        let is_idle = !self.has_backlog
            && (sources.urgent || self.uplink.arrived_bytes() - asked.arrived_before < bytes);
        // One more than can lie are sure to include an honest holder.
        let affordable = if is_scarce && is_idle { peers.committee().liars_max() + 1 } else { 1 };
        let attempts = if is_scarce && sources.urgent { u32::MAX } else { asked.attempts };
        let widenings = attempts.min(if is_scarce { 6 } else { 1 });
        let width = HEDGED_PEERS.pow(widenings).min(affordable.max(HEDGED_BYTES_MAX / bytes));
        let (near, chosen) = self.choose(now, peers, &mut asked, sources, (width, batch_bytes > 0));
        let Some(&peer) = chosen.last() else { return chosen };
        let is_owed = sources.blames && sources.holders.contains(peer);
        let wait = match items[0] {
            _ if near && sources.holders.is_empty() => GUESS_SLACK + 2 * peers.distance(peer),
            Item::Proposal(_) | Item::Stretch(_) if near => patience(peers) / NEAR_PATIENCE_SHARE,
            Item::Proposal(_) => patience(peers) / 2,
            _ => patience(peers) * (1 + asked.attempts.min(12) / 4),
        };
        let place = self.uplink.enqueue(now, batch_bytes);
        let window = self.windows.entry(peer).or_default();
        items.iter().for_each(|item| window.add_awaited(item.bytes()));
        asked = Asked {
            peer,
            is_owed,
            until: now + wait,
            place: self.has_backlog.then_some(place),
            arrived_before: self.uplink.arrived_bytes(),
            departure: window.depart(now, peers.distance(peer)),
            attempts: asked.attempts + 1,
            tried: asked.tried,
        };
        self.asked.extend(items.iter().map(|&item| (item, asked)));
        chosen
    }

    /// Up to `width` peers, and whether the choice is a near one.
    fn choose(
        &self,
        now: Time,
        peers: &mut Peers,
        asked: &mut Asked,
        Sources { author, holders, far, .. }: Sources,
        (width, is_bulk): (usize, bool),
    ) -> (bool, Vec<ValidatorId>) {
        let has_room = |peer| self.windows.get(&peer).is_none_or(|window| window.has_room(self.has_backlog));
        // Liars may be the only holders that are known, so now and then the rest have a turn.
        let anybody = holders.is_empty() || asked.attempts % ANYBODY_EVERY == ANYBODY_EVERY - 1;
        let is_source = |peer| (anybody || holders.contains(peer)) && has_room(peer);
        // A peer serves at a bounded rate, so in a backlog a far one without a queue is quicker than a near one with.
        if self.has_backlog && asked.attempts == 0 && is_bulk {
            let is_free = |peer, its: &Peer| {
                is_source(peer)
                    && its.is_sound(now)
                    && !self.windows.get(&peer).is_some_and(Window::has_queue)
            };
            if let Some(free) = peers.pick_near(now, is_free).or_else(|| peers.pick(now, is_free)) {
                asked.tried.insert(free);
                return (false, vec![free]);
            }
        }
        if let Some(near) =
            (asked.attempts == 0 && !far).then(|| peers.pick_near(now, |peer, _| is_source(peer))).flatten()
        {
            asked.tried.insert(near);
            return (true, vec![near]);
        }
        // An author is spared where others are sure to hold the item, as it may have many to serve.
        let is_authors_turn = holders.is_empty() || asked.attempts > 0;
        let is_able =
            |&author: &ValidatorId| peers.is_peer(author) && peers.is_live(now, author) && has_room(author);
        let mut author =
            author.filter(is_able).filter(|&author| is_authors_turn && !asked.tried.contains(author));
        let mut chosen = Vec::new();
        while chosen.len() < width {
            let untried = |peer| is_source(peer) && !asked.tried.contains(peer);
            match author.take().or_else(|| peers.pick(now, |peer, _| untried(peer))) {
                Some(peer) => {
                    asked.tried.insert(peer);
                    chosen.push(peer);
                }
                None if chosen.is_empty() && !asked.tried.is_empty() => asked.tried = ValidatorSet::default(),
                None => break,
            }
        }
        (false, chosen)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Committee, Digest, Timestamp};

    use super::*;

    /// The peers that each attempt goes to, among 49 of which none ever answers.
    fn attempts(sources: Sources, count: usize) -> Vec<Vec<ValidatorId>> {
        let mut peers = Peers::new(Time(0), ValidatorId(0), Committee::new(49), Timestamp(0), 0);
        let (mut requester, item) = (Requester::default(), Item::Proposal(Digest::ZERO));
        let attempt = |second: usize| {
            let now = Time(second as u64 * 1_000_000);
            for peer in peers.others() {
                peers.set_link(now, peer, true);
                peers.hear(now, peer);
            }
            requester.retain(now, 16, |_| true);
            assert!(requester.is_due(now, item));
            let asked = requester.ask(now, &mut peers, &[item], sources);
            assert!(!requester.is_due(now, item));
            asked
        };
        (0..count).map(attempt).collect()
    }

    #[test]
    fn every_signer_of_a_quorum_is_asked_once_within_four_attempts_and_nobody_else() {
        let holders: ValidatorSet = (30..49).map(ValidatorId).collect();
        let mut asked = attempts(Sources { holders, scarce: true, ..Sources::default() }, 4).concat();
        asked.sort();
        assert_eq!(asked, holders.iter().collect::<Vec<_>>());
    }

    #[test]
    fn an_urgent_request_reaches_an_honest_holder_at_once() {
        let holders: ValidatorSet = (16..49).map(ValidatorId).collect();
        assert!(
            attempts(Sources { holders, scarce: true, urgent: true, ..Sources::default() }, 1)[0].len() > 16
        );
    }

    #[test]
    fn the_author_comes_first_without_holders_and_others_get_a_turn_when_the_holders_are_silent() {
        let (author, liar) = (ValidatorId(7), ValidatorId(9));
        assert_eq!(attempts(Sources { author: Some(author), ..Sources::default() }, 1), [[author]]);
        let asked = attempts(Sources { holders: [liar].into_iter().collect(), ..Sources::default() }, 6);
        assert!(asked[..5].iter().all(|peers| *peers == [liar]) && asked[5].iter().any(|peer| *peer != liar));
    }

    fn batch(number: u8) -> Item {
        Item::Batch(BatchId { digest: Digest([number; 32]), bytes: 120_000 })
    }

    /// It has 48 live peers, of which the first six are near, and has just fallen behind this `load`.
    fn laggard(load: usize) -> (Requester, Peers, Sources) {
        let mut peers = Peers::new(Time(0), ValidatorId(0), Committee::new(49), Timestamp(0), 0);
        for peer in peers.others() {
            peers.set_link(Time(0), peer, true);
            let (asked, ms) = (Time(0) + crate::ms(2_000), if peer.0 <= 6 { 2 } else { 80 });
            let ping = peers.distances.ping(asked, peer).unwrap();
            peers.distances.take_pong(asked + crate::ms(ms), peer, ping.nonce);
            peers.hear(NOW, peer);
        }
        let (mut requester, holders) = (Requester::default(), peers.linked());
        requester.set_backlog(true, load);
        (requester, peers, Sources { holders, ..Sources::default() })
    }

    const NOW: Time = Time(3_000_000);

    #[test]
    fn one_that_falls_behind_a_heavy_load_asks_every_peer_at_once_and_the_near_ones_first() {
        let (mut requester, mut peers, sources) = laggard(20_000_000);
        let asked =
            Vec::from_iter((0..48).flat_map(|its| requester.ask(NOW, &mut peers, &[batch(its)], sources)));
        assert!(asked.iter().take(6).all(|peer| peer.0 <= 6));
        assert_eq!(ValidatorSet::from_iter(asked), peers.linked());
    }

    #[test]
    fn the_last_request_of_a_long_queue_is_not_excused_once_the_uplink_is_idle() {
        let (mut requester, mut peers, sources) = laggard(20_000_000);
        (0..80).for_each(|its| _ = requester.ask(NOW, &mut peers, &[batch(its)], sources));
        requester.retain(NOW + crate::ms(100), 16, |item| item == batch(79));
        let is_due = |waited| requester.is_due(NOW + waited, batch(79));
        assert!(!is_due(patience(&peers)) && is_due(patience(&peers) + crate::ms(50)));
    }

    /// Fetches 6 MB of batches from `peers`, who share an uplink. Returns the time that it takes, and the bytes sent.
    fn backlog_on_uplink(peers: usize, bytes_per_second: usize) -> (Duration, usize) {
        let mut peers = Peers::new(Time(0), ValidatorId(0), Committee::new(peers + 1), Timestamp(0), 0);
        let (mut missing, mut sent): (Vec<_>, _) = ((0..50).map(batch).collect(), 0);
        let mut requester = Requester { has_backlog: true, ..Requester::default() };
        let (mut now, mut sending) = (Time(0), Vec::<(Item, usize)>::new());
        while !missing.is_empty() {
            now = now + Duration::from_millis(10);
            let share = bytes_per_second / 100 / sending.len().max(1);
            sending.iter_mut().for_each(|(_, arrived)| *arrived += share);
            for (whole, _) in sending.extract_if(.., |(item, arrived)| *arrived >= item.bytes()) {
                missing.retain(|item| *item != whole);
            }
            for peer in peers.others() {
                peers.set_link(now, peer, true);
                peers.hear(now, peer);
            }
            requester.retain(now, peers.committee().liars_max(), |item| missing.contains(&item));
            let sources = Sources { holders: peers.linked(), ..Sources::default() };
            for &item in &missing {
                if requester.is_due(now, item) {
                    let copies = requester.ask(now, &mut peers, &[item], sources).len();
                    sending.extend(std::iter::repeat_n((item, 0), copies));
                    sent += copies * item.bytes();
                }
            }
            assert!(sent < 60_000_000, "copies fill the uplink");
        }
        (now - Time(0), sent)
    }

    #[test]
    fn a_backlog_takes_the_uplinks_time_and_nothing_is_asked_for_twice() {
        for (peers, bytes_per_second) in
            [(3, 125_000), (3, 500_000), (48, 125_000), (48, 500_000), (48, 12_000_000)]
        {
            let (took, sent) = backlog_on_uplink(peers, bytes_per_second);
            assert_eq!(sent, 6_000_000, "{peers} peers at {bytes_per_second} bytes a second");
            assert!(took.as_secs_f64() < 0.1 + 1.1 * sent as f64 / bytes_per_second as f64, "{took:?}");
        }
    }
}
