//! Honest complaints for a far view, if the liars' own make them a majority, are a summons to every view before it. So liars
//! can go from one of their own views to the next, and no honest leader gets a turn. Each of those views can leave
//! empty proposals in the tree. Only a certificate clears them, and once they fill it no certificate can form.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::budget::PROPOSALS_BYTES_MAX;
use switchyard_engine::wire::{Message, WireNote};
use switchyard_protocol::{Panel, backstop};
use switchyard_types::limits::MEMO_BYTES_MAX;

use crate::decisions::{decide, deliver};
use crate::fixture::*;
use crate::forks::fork;

const ONE_WAY: Duration = millis(40);
const PREPARE: u8 = 1;
pub const COMPLAINT: u8 = 2;
const CLAIM: u8 = 3;
const COMPLAINING: u8 = 1;
const SUMMONS: u8 = 2;
const NEW_VIEW: u8 = 4;
/// How far beyond its tip a follower takes offers.
const WINDOW: usize = 128;

/// The liars use only their own keys, and notes that were sent to them.
struct Plot {
    liars: Vec<MachineId>,
    honest: Vec<MachineId>,
    epoch: EpochNumber,
    succession: Vec<ValidatorId>,
    view: Round,
    /// Each honest validator's complaint that reaches furthest.
    furthest: BTreeMap<ValidatorId, Vote>,
    /// Each honest validator's newest claim, with its lock.
    claims: BTreeMap<ValidatorId, (Vote, Option<Quorum>)>,
}

impl Plot {
    fn new(cluster: &mut Cluster, liars: Vec<MachineId>) -> Self {
        silence_engines(cluster, &liars);
        Self {
            honest: cluster.others(&liars),
            liars,
            epoch: cluster.epoch().config.number,
            succession: cluster.epoch().succession(),
            view: cluster.status(1).unwrap().round,
            furthest: BTreeMap::new(),
            claims: BTreeMap::new(),
        }
    }

    /// The first leader lies, and as many others as may.
    fn from_the_start(cluster: &mut Cluster) -> Self {
        assert_eq!((cluster.leader(), cluster.status(1).unwrap().round), (Some(0), Round(0)));
        Self::new(cluster, (0..cluster.genesis.committee().liars_max()).collect())
    }

    fn leader_of(&self, view: Round) -> MachineId {
        let holder = backstop::holder_of(Committee::new(self.succession.len()), view, 1);
        holder.unwrap_or(self.succession[view.0 as usize % self.succession.len()]).index()
    }

    /// How many honest complaints the liars need for a summons.
    fn stooges_needed(&self) -> usize {
        Committee::new(self.succession.len()).quorum(FaultModel::Crash) - self.liars.len()
    }

    fn stooges(&self) -> Vec<MachineId> {
        self.honest[..self.stooges_needed()].to_vec()
    }

    /// The furthest first, and no more than a summons needs.
    fn honest_complaints(&self) -> Vec<Vote> {
        let mut complaints: Vec<_> = self.furthest.values().copied().collect();
        complaints.sort_by_key(|complaint| Reverse(complaint.statement.slot.round));
        complaints.truncate(self.stooges_needed());
        complaints
    }

    fn reach(&self) -> Round {
        let last = self.honest_complaints().get(self.stooges_needed() - 1).copied();
        last.map_or(Round(0), |complaint| complaint.statement.slot.round)
    }

    /// Whether all honest validators are in the view to which they were last summoned.
    fn is_obeyed(&self, cluster: &Cluster) -> bool {
        self.honest.iter().all(|&machine| cluster.status(machine).unwrap().round == self.view)
    }

    /// The liars' views to which they can summon everybody.
    fn views_in_reach(&self) -> Vec<Round> {
        let views = (self.view.0 + 1..=self.reach().0).map(Round);
        views.filter(|view| self.liars.contains(&self.leader_of(*view))).collect()
    }

    /// Keeps what honest validators send in `span`, and waits until that has arrived.
    fn listen(&mut self, cluster: &mut Cluster, span: Duration) {
        cluster.run_until(span, |cluster| {
            for message in cluster.overheard.about(Topic::Note).rev().take(3) {
                let Message::Note { note, .. } = message else { continue };
                let [vote] = note.votes[..] else { continue };
                match vote.statement.slot {
                    _ if self.liars.contains(&vote.signer.index()) => {}
                    Slot { kind: COMPLAINT, round, .. } => {
                        let known = self.furthest.entry(vote.signer).or_insert(vote);
                        if round > known.statement.slot.round {
                            *known = vote;
                        }
                    }
                    Slot { kind: CLAIM, round, .. } if self.liars.contains(&self.leader_of(round)) => {
                        self.claims.insert(vote.signer, (vote, note.quorums.first().cloned()));
                    }
                    _ => {}
                }
            }
            false
        });
        cluster.run_for(ONE_WAY);
    }

    fn tell(&self, cluster: &mut Cluster, to: &[MachineId], message: &Message) {
        to.iter().for_each(|&to| cluster.inject(self.leader_of(self.view), id(to), message));
    }

    fn note(&self, body: Vec<u8>, votes: Vec<Vote>, quorum: Option<Quorum>) -> Message {
        let note = WireNote { body, votes, quorums: quorum.into_iter().collect(), proposals: Vec::new() };
        Message::Note { epoch: self.epoch, note, mark: None }
    }

    fn sign_by_all(&self, cluster: &mut Cluster, kind: u8, claim: Claim) -> Vec<Vote> {
        let slot = Slot { kind, round: self.view, sequence: Sequence(0) };
        let statement = Statement { slot, subject: cluster.epoch().id, claim };
        self.liars.iter().map(|&liar| cluster.pen(liar).sign(self.epoch, statement)).collect()
    }

    fn summon(&mut self, cluster: &mut Cluster, view: Round, to: &[MachineId]) {
        self.view = view;
        let mut complaints = self.sign_by_all(cluster, COMPLAINT, Claim::None);
        complaints.extend(self.honest_complaints());
        self.tell(cluster, to, &self.note(encode(&(SUMMONS, view)), complaints, None));
    }

    fn complain(&self, cluster: &mut Cluster, round: Round) {
        let slot = Slot { kind: COMPLAINT, round, sequence: Sequence(0) };
        let statement = Statement { slot, subject: cluster.epoch().id, claim: Claim::None };
        // A complaint of a later view than the hearer's counts for its own.
        let body = encode(&(COMPLAINING, Round(u64::MAX)));
        for &liar in &self.liars {
            let complaint = cluster.pen(liar).sign(self.epoch, statement);
            let note = self.note(body.clone(), vec![complaint], None);
            self.honest.iter().for_each(|&to| cluster.inject(liar, id(to), &note));
        }
    }

    /// The first leader shows a narrow proposal to the stooges, and holds its quorum back for 3 s. They
    /// blame the panel and the leader by turns, and ask for another view each time. Then the proposal commits.
    fn provoke_complaints(&mut self, cluster: &mut Cluster) {
        // A leader that has served for a while may use a poor panel for some seconds.
        cluster.run_for(seconds(10));
        let (stooges, seal) = (self.stooges(), last_seal(cluster));
        let members: ValidatorSet = self.liars.iter().chain(&stooges).map(|&member| id(member)).collect();
        let (mut parent, mut sequence) = (seal.subject, seal.slot.sequence);
        let mut propose = |cluster: &Cluster, panel: Panel, next: Panel| {
            let (memo, time) = (encode(&(panel, Some(next))), cluster.true_wall_clock());
            let (round, proposer, batches) = (Round(0), id(0), Vec::new());
            sequence = sequence.next();
            let proposal =
                Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
            parent = proposal.id();
            proposal
        };
        for _ in 0..3 {
            let handover = propose(cluster, None, Some(members));
            self.tell(cluster, &self.honest, &offer(self.epoch, &handover));
            cluster.run_for(ONE_WAY * 4);
            let narrow = propose(cluster, Some(members), None);
            self.tell(cluster, &stooges, &offer(self.epoch, &narrow));
            self.listen(cluster, seconds(3));
            self.tell(cluster, &self.honest, &offer(self.epoch, &narrow));
            let slot = Slot { kind: PREPARE, round: Round(0), sequence: narrow.sequence };
            let statement = Statement { slot, subject: narrow.id(), claim: Claim::Panel(members) };
            for &liar in &self.liars {
                let prepare = vote(cluster, liar, self.epoch, statement);
                self.honest.iter().for_each(|&to| cluster.inject(liar, id(to), &prepare));
            }
            cluster.run_for(seconds(1));
            assert!(self.is_obeyed(cluster), "the stooges alone changed the view");
        }
    }

    /// Honest complaints no longer reach so far. But those that release 0.4.0 signed are still valid, so the liars get those.
    fn gather_complaints(&mut self, cluster: &mut Cluster, views_wanted: usize) {
        self.provoke_complaints(cluster);
        // They behave as before, but the checks no longer ask that their disks have a record of each of their votes.
        self.stooges().into_iter().for_each(|stooge| _ = lie_with(cluster, stooge, |_, _| None));
        while self.views_in_reach().len() < views_wanted {
            let slot = Slot { kind: COMPLAINT, round: self.reach().next(), sequence: Sequence(0) };
            let statement = Statement { slot, subject: cluster.epoch().id, claim: Claim::None };
            for stooge in self.stooges() {
                self.furthest.insert(id(stooge), cluster.pen(stooge).sign(self.epoch, statement));
            }
        }
        println!(
            "at {:?}, in view 0, the liars hold complaints for view {}",
            cluster.now() - Time(0),
            self.reach()
        );
    }

    /// Starts the view from the claims in hand, and offers a window of empty proposals that are too old for a vote.
    fn litter(&mut self, cluster: &mut Cluster, memo: &[u8]) {
        let origin = Claim::Lock { round: Round(0), sequence: Sequence(0) };
        let mut claims = self.sign_by_all(cluster, CLAIM, origin);
        let honest = || self.claims.values().filter(|(claim, _)| claim.statement.slot.round == self.view);
        claims.extend(honest().map(|(claim, _)| *claim));
        let lock = honest().filter_map(|(_, lock)| lock.clone()).max_by_key(|lock| lock.statement.slot);
        let mut base = lock.as_ref().expect("a payment has settled").statement;
        base.slot.round = self.view;
        self.tell(cluster, &self.honest, &self.note(encode(&(NEW_VIEW, self.view)), claims, lock));
        cluster.run_for(millis(1));
        let parts = std::iter::repeat_n((memo.to_vec(), Vec::new()), WINDOW);
        for proposal in fork(base, self.leader_of(self.view), parts) {
            self.tell(cluster, &self.honest, &offer(self.epoch, &proposal));
        }
    }
}

fn proposal_bytes(cluster: &Cluster, machine: MachineId) -> usize {
    let buffers = cluster.status(machine).unwrap().buffered_bytes;
    buffers.into_iter().find(|(owner, _)| owner == "proposals").unwrap().1
}

fn settles(cluster: &mut Cluster, payer: MachineId, limit: Duration) -> bool {
    let payment = cluster.pay(payer);
    cluster.run_until(limit, |cluster| cluster.is_final(&payment))
}

/// The liars fall silent. If nothing settles then, every remedy is tried before the test fails.
fn expect_recovery(cluster: &mut Cluster, plot: &Plot) {
    let honest = &plot.honest;
    plot.liars.iter().for_each(|&liar| cluster.kill(liar));
    let held: Vec<_> = honest.iter().map(|&machine| proposal_bytes(cluster, machine)).collect();
    println!("at {:?} the liars stop; bytes of proposals: {held:?}", cluster.now() - Time(0));
    if settles(cluster, honest[0], seconds(60)) {
        return;
    }
    honest.iter().for_each(|&machine| cluster.kill(machine));
    honest.iter().for_each(|&machine| cluster.restart(machine));
    cluster.expect_voting(honest, seconds(30));
    let after_restart = settles(cluster, honest[0], seconds(60));
    let epoch = cluster.epoch().config.number;
    deliver(cluster, &decide(cluster, honest), honest);
    cluster.run_for(seconds(30));
    panic!(
        "nothing settled in 60 s. After a restart of all: {after_restart}. The members' decision ended the epoch: {}\n{cluster}",
        cluster.epoch().config.number > epoch
    );
}

/// Every honest validator is up, and no message is lost. Returns how long a payment waits, up to its expiry.
fn wait_among_summonses(validators: usize, summons: bool) -> Duration {
    let mut cluster = evenly_spread("panel", validators, ONE_WAY);
    let plot = Plot::from_the_start(&mut cluster);
    wait_among(cluster, plot, summons)
}

fn wait_among(mut cluster: Cluster, mut plot: Plot, summons: bool) -> Duration {
    plot.gather_complaints(&mut cluster, 50);
    let payer = plot.honest[plot.stooges_needed()];
    let (payment, since, honest) = (cluster.pay(payer), cluster.now(), plot.honest.clone());
    let mut obeyed = 0;
    let is_over = |cluster: &Cluster| cluster.is_final(&payment) || cluster.now() - since >= seconds(60);
    for (turn, view) in plot.views_in_reach().into_iter().enumerate().filter(|_| summons) {
        // A new leader that has sent no complaint is not waited for.
        plot.complain(&mut cluster, view);
        plot.summon(&mut cluster, view, &honest);
        // Followers grow more patient with each view that fails.
        cluster.run_until((millis(150) + millis(70) * turn as u32).min(millis(2500)), is_over);
        obeyed += usize::from(plot.is_obeyed(&cluster));
    }
    println!("{obeyed} summonses were obeyed");
    assert!(!summons || obeyed >= 5, "the liars led only {obeyed} views");
    cluster.run_until(seconds(60), is_over);
    println!("{cluster}");
    cluster.now() - since
}

#[test]
fn a_complaint_passes_each_validator_once_at_most() {
    let mut cluster = evenly_spread("panel", 7, ONE_WAY);
    let mut plot = Plot::from_the_start(&mut cluster);
    plot.provoke_complaints(&mut cluster);
    let wishes: Vec<_> = plot.honest_complaints().iter().map(|its| its.statement.slot.round.0).collect();
    assert!(wishes.len() == 2 && wishes.iter().all(|wish| (1..=7).contains(wish)), "{wishes:?}");
}

#[test]
fn one_old_complaint_does_not_let_liars_lead_view_after_view() {
    let wait = wait_among_summonses(7, true);
    assert!(wait < SOON, "a payment waited {wait:?}");
}

#[test]
#[ignore = "slow"]
fn one_old_complaint_does_not_let_liars_lead_view_after_view_at_49() {
    let wait = wait_among_summonses(49, true);
    assert!(wait < seconds(20), "a payment waited {wait:?}");
}

/// The first leader lies, and so do the holders of the backstop's first turns.
fn wait_among_lying_holders(validators: usize) -> Duration {
    let mut cluster = evenly_spread("panel", validators, ONE_WAY);
    let committee = cluster.genesis.committee();
    let holders =
        (1..).filter_map(|turn| backstop::holder_of(committee, Round(turn * backstop::ROUNDS_PER_TURN), 1));
    let liars = [0].into_iter().chain(holders.map(ValidatorId::index)).take(committee.liars_max());
    let plot = Plot::new(&mut cluster, liars.collect());
    let wait = wait_among(cluster, plot, true);
    println!("a payment waited {wait:?}");
    wait
}

#[test]
fn liars_that_hold_turn_after_turn_cost_one_wait_each() {
    assert!(wait_among_lying_holders(13) < seconds(9));
}

#[test]
#[ignore = "slow"]
fn liars_that_hold_turn_after_turn_cost_one_wait_each_at_49() {
    assert!(wait_among_lying_holders(49) < seconds(25));
}

/// A known issue.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "the payment has expired")]
fn liars_that_hold_turn_after_turn_do_not_outlast_a_payment_among_154() {
    assert!(wait_among_lying_holders(154) < limits::ID_LATE_MAX, "the payment has expired");
}

#[test]
fn control_the_same_liars_without_summonses_hold_nobody_up_for_long() {
    assert!(wait_among_summonses(7, false) < SOON);
}

/// Every honest validator is up, and no message is lost.
fn litter_by_summonses(validators: usize, views: usize) {
    let mut cluster = evenly_spread("panel", validators, ONE_WAY);
    let mut plot = Plot::from_the_start(&mut cluster);
    plot.gather_complaints(&mut cluster, views);
    let honest = plot.honest.clone();
    for view in plot.views_in_reach().into_iter().take(views) {
        plot.summon(&mut cluster, view, &honest);
        plot.listen(&mut cluster, ONE_WAY + millis(10));
        assert!(plot.is_obeyed(&cluster), "not all have entered view {view}");
        plot.litter(&mut cluster, &[]);
        cluster.run_for(millis(20));
    }
    cluster.run_for(ONE_WAY * 2);
    expect_recovery(&mut cluster, &plot);
}

#[test]
#[ignore = "slow"]
fn empty_proposals_of_many_views_do_not_end_the_chain() {
    litter_by_summonses(7, 180);
}

#[test]
fn control_empty_proposals_of_fewer_views_do_not_end_the_chain() {
    litter_by_summonses(7, 50);
}

/// Under plain PBFT no panel stalls. Instead, two groups of stooges are shown a proposal that blames every honest origin for a
/// missing batch, and are told that no liar votes. Each then asks for its own next view, until as
/// many views have failed as there are validators. A majority's complaints would lead to an honest view, whose certificate
/// would clear the litter. So honest validators get no notes from each other until the liars stop.
fn litter_under_pbft(validators: usize) {
    let mut cluster = evenly_spread("pbft", validators, ONE_WAY);
    cluster.run_for(seconds(1));
    let mut plot = Plot::from_the_start(&mut cluster);
    let honest = plot.honest.clone();
    let last_honest = |end: usize| {
        let turns = plot.succession[..end].iter().rev().map(|turn| turn.index());
        turns.filter(|turn| honest.contains(turn)).take(plot.stooges_needed())
    };
    let stooges: Vec<_> = [validators / 2, validators].into_iter().flat_map(last_honest).collect();
    let missing = batch_of(&cluster.payment(1)).id();
    let blame = honest.iter().map(|&origin| BatchRef { id: missing, source: id(origin) }).collect();
    let blame = fork(last_seal(&cluster), 0, [(Vec::new(), blame)].into_iter()).remove(0);
    plot.tell(&mut cluster, &stooges, &offer(plot.epoch, &blame));
    cluster.run_for(millis(300));
    for &liar in &plot.liars {
        let stooges = stooges.clone();
        let lie = move |_: &mut liars::Pen, to: ValidatorId, mut message: Message| {
            match &mut message {
                Message::Heartbeat(heartbeat) => heartbeat.voting &= !stooges.contains(&to.index()),
                Message::Note { .. } | Message::Vote { .. } | Message::Evidence(_) => return Vec::new(),
                _ => {}
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
    }
    let apart = cluster.impose(Rule::between(&honest, &honest, Effect::Lose).only(&[Topic::Note]));
    plot.listen(&mut cluster, millis(200));
    let mut most = 0;
    // The short memos come last, to take up the last few bytes.
    for memo in std::iter::repeat_n(&[0; MEMO_BYTES_MAX][..], 47).chain([&[][..]]) {
        let view = *plot.views_in_reach().first().expect("the stooges' complaints reach a liar's view");
        plot.summon(&mut cluster, view, &honest);
        plot.listen(&mut cluster, ONE_WAY + millis(10));
        assert!(plot.is_obeyed(&cluster), "not all have entered view {view}");
        plot.litter(&mut cluster, memo);
        plot.listen(&mut cluster, millis(20));
        most = most.max(proposal_bytes(&cluster, honest[0]));
    }
    assert!(most > PROPOSALS_BYTES_MAX / 3, "the liars left only {most} bytes");
    cluster.run_for(ONE_WAY);
    cluster.lift(apart);
    expect_recovery(&mut cluster, &plot);
}

#[test]
#[ignore = "slow"]
fn empty_proposals_of_many_views_do_not_end_the_chain_under_pbft_at_49() {
    litter_under_pbft(49);
}

/// The liar sends no summons. One honest validator is away, so that views fail, and the liar seconds every complaint.
#[test]
fn a_liar_cannot_make_a_passing_outage_last_for_ever() {
    let mut cluster = evenly_spread("pbft", 4, ONE_WAY);
    let mut plot = Plot::from_the_start(&mut cluster);
    let (since, away) = (cluster.now(), 3);
    cluster.kill(away);
    cluster.pay(1);
    let (mut held, mut most) = (0, 0);
    // The short memos come last, to take up the last few bytes.
    for memo in [&[0; MEMO_BYTES_MAX][..], &[]] {
        loop {
            let claimed = |plot: &Plot, signer| Some(plot.claims.get(&id(signer))?.0.statement.slot.round);
            while claimed(&plot, 1) <= Some(plot.view) || claimed(&plot, 1) != claimed(&plot, 2) {
                assert!(cluster.now() - since < seconds(3600), "the liar gets no more turns");
                // A complaint for a far view counts for whichever the honest validators ask for.
                let far = Round(cluster.status(1).unwrap().round.0 + 1000);
                plot.complain(&mut cluster, far);
                plot.listen(&mut cluster, millis(500));
            }
            plot.view = claimed(&plot, 1).unwrap();
            plot.litter(&mut cluster, memo);
            cluster.run_for(millis(200));
            most = most.max(held);
            if std::mem::replace(&mut held, proposal_bytes(&cluster, 1)) >= held {
                break;
            }
        }
    }
    println!("the outage lasted {:?}", cluster.now() - since);
    println!("the liar left {most} bytes at most");
    assert!(most > WINDOW * MEMO_BYTES_MAX);
    cluster.restart(away);
    cluster.expect_voting(&plot.honest, SOON);
    expect_recovery(&mut cluster, &plot);
}
