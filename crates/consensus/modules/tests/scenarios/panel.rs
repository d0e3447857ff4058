use std::time::Duration;

use switchyard_pbft::panel::{PROTOCOL, Seating};
use switchyard_protocol::*;
use switchyard_types::ProposalContent;

use crate::network::Network;
use crate::world::{Content, Packet};

const SIZE: usize = 13;
/// The first so many validators are close together. With one other they make a panel of 9 that needs 7, where everyone needs 9.
const NEAR: usize = 8;

fn seating(proposal: &Proposal) -> Seating {
    Seating::read(&proposal.memo, Committee::new(SIZE)).unwrap()
}

fn members(network: &Network) -> Option<Vec<usize>> {
    let last = seating(network.chain().last().unwrap());
    Some(last.handover.unwrap_or(last.panel)?.iter().map(ValidatorId::index).collect())
}

fn set(validators: impl IntoIterator<Item = usize>) -> Panel {
    Some(validators.into_iter().map(|index| ValidatorId(index as u16)).collect())
}

fn on_two_continents(is_near: fn(usize) -> bool) -> Network {
    let mut network = Network::new(PROTOCOL, SIZE);
    network.world.round_trip_ms =
        Box::new(move |one, other| Some(if is_near(one) == is_near(other) { 2 } else { 80 }));
    network
}

/// Validator 0 leads a panel of the first nine.
fn narrow() -> Network {
    let mut network = on_two_continents(|index| index < NEAR);
    network.run(600);
    assert_eq!(members(&network), Some((0..9).collect()));
    network.sent.clear();
    network
}

fn preparers(network: &Network) -> Vec<usize> {
    let senders: ValidatorSet = network
        .sent
        .iter()
        .filter(|packet| packet.is_vote())
        .map(|packet| ValidatorId(packet.from as u16))
        .collect();
    senders.iter().map(ValidatorId::index).collect()
}

/// Has view 0's leader send everyone a child of `parent`, as a liar might.
fn offer(
    network: &mut Network,
    parent: Option<&Proposal>,
    panel: Panel,
    handover: Option<Panel>,
) -> Proposal {
    let proposal = Proposal::new(ProposalContent {
        parent: parent.map_or(network.world.epoch.id, Proposal::id),
        sequence: parent.map_or(Sequence(1), |parent| parent.sequence.next()),
        round: Round(0),
        proposer: ValidatorId(0),
        time: Default::default(),
        memo: Seating { panel, handover, transferee: None }.memo(),
        batches: Vec::new(),
    });
    network.sent.retain(Packet::is_seal);
    let content = Content::Note(Note { body: vec![0], proposals: vec![proposal.clone()], ..Note::default() });
    network.world.in_flight.extend((1..SIZE).map(|to| Packet { from: 0, to, content: content.clone() }));
    network.settle();
    proposal
}

#[test]
fn members_prepare_and_all_seal() {
    let mut network = narrow();
    network.submit(3);
    assert_eq!(network.certified(), [5; SIZE]);
    assert_eq!(preparers(&network), (0..9).collect::<Vec<_>>());
    assert!(
        (0..SIZE).all(|index| network.sent.iter().any(|packet| packet.is_seal() && packet.from == index))
    );
    network.run(10_000);
    assert_eq!(network.certified(), [5; SIZE], "a placed network stays put");
}

#[test]
fn a_far_leader_gives_way_to_one_that_can_seat_a_panel_beside_it() {
    let mut network = on_two_continents(|index| index >= SIZE - NEAR);
    network.run(3000);
    assert_eq!(network.leader(0), Some(SIZE - NEAR));
    assert_eq!(members(&network), Some([0].into_iter().chain(5..SIZE).collect()));
}

#[test]
fn a_leader_that_stays_wide_for_no_reason_is_replaced() {
    let mut network = on_two_continents(|index| index < NEAR);
    network.world.unmapped = Some(0);
    network.run(5000);
    assert_eq!(network.leader(5), Some(0));
    network.run(5000);
    assert_eq!((network.leader(5), members(&network).is_some()), (Some(1), true));
}

fn lengthen_the_leaders_round_trips(network: &mut Network) {
    let usual = std::mem::replace(&mut network.world.round_trip_ms, Box::new(|_, _| None));
    network.world.round_trip_ms =
        Box::new(move |one, other| Some(usual(one, other)? + if one.min(other) == 0 { 40 } else { 0 }));
}

#[test]
fn a_settled_leader_outlasts_a_slow_spell_but_not_a_lasting_one() {
    for (spell, stays) in [(3000, true), (8000, false)] {
        let mut network = narrow();
        network.run(20_000);
        lengthen_the_leaders_round_trips(&mut network);
        network.run(spell);
        assert_eq!(network.leader(5) == Some(0), stays);
    }
}

#[test]
fn a_settled_leader_that_loses_a_member_and_its_distances_stays_with_a_new_panel() {
    let mut network = narrow();
    network.run(60_000);
    network.world.unmapped = Some(0);
    network.world.standings[3] = Fitness::Unfit;
    for span in [8000, 25_000] {
        network.run(span);
        assert_eq!((network.leader(5), members(&network)), (Some(0), Some(vec![0, 1, 2, 4, 5, 6, 7])));
    }
}

#[test]
fn a_settled_leader_stays_longer_while_a_validator_is_away() {
    let mut network = narrow();
    network.run(60_000);
    network.world.standings[SIZE - 1] = Fitness::Unfit;
    lengthen_the_leaders_round_trips(&mut network);
    network.run(8000);
    assert_eq!(network.leader(5), Some(0));
    network.run(25_000);
    assert_ne!(network.leader(5), Some(0));
}

#[test]
fn a_member_that_far_ones_keep_overtaking_is_replaced() {
    let mut network = narrow();
    network.lose(|packet| packet.is_vote() && [1, 2].contains(&packet.from));
    let far = |packet: &Packet| packet.is_vote() && packet.from == 8;
    for _ in 0..40 {
        network.submit(1);
        network.run(10);
    }
    assert!(network.sent.iter().any(far));
    assert!(members(&network).is_none_or(|members| !members.contains(&1) && !members.contains(&2)));
    assert_eq!(network.status(0).round, Round(0));
}

#[test]
fn a_view_opens_wide_and_a_child_inherits_its_panel() {
    let mut network = Network::new(PROTOCOL, SIZE);
    offer(&mut network, None, set(0..9), None);
    assert_eq!(preparers(&network), []);

    let mut network = narrow();
    let parent = network.chain().pop();
    offer(&mut network, parent.as_ref(), set(4..13), Some(set(4..13)));
    assert_eq!(preparers(&network), []);
}

#[test]
fn a_handover_waits_for_a_certificate_of_its_view() {
    let mut network = Network::new(PROTOCOL, SIZE);
    network.lose(Packet::is_seal);
    let first = offer(&mut network, None, None, None);
    offer(&mut network, Some(&first), None, Some(set(0..9)));
    assert_eq!(preparers(&network), []);
    network.deliver_lost(Packet::is_seal);
    assert_eq!(preparers(&network).len(), SIZE);
}

#[test]
fn a_new_panel_waits_for_the_quorum_of_the_old() {
    let mut network = narrow();
    let parent = network.chain().pop();
    network.lose(Packet::is_vote);
    let handover = offer(&mut network, parent.as_ref(), set(0..9), Some(set(4..13)));
    assert_eq!(preparers(&network), (1..9).collect::<Vec<_>>());
    let prepares = network.sent.clone();
    offer(&mut network, Some(&handover), set(4..13), None);
    assert_eq!(preparers(&network), []);
    network.lose(Packet::is_seal);
    network.world.in_flight.extend(prepares.into_iter().filter(|packet| packet.is_vote() && packet.to >= 10));
    network.settle();
    assert!(network.sent.iter().any(|packet| packet.from == 10 && packet.is_vote()));
    assert!(!network.sent.iter().any(|packet| packet.from == 9 && packet.is_vote()));
}

#[test]
fn the_leader_passes_on_a_handovers_quorum() {
    let mut network = on_two_continents(|index| index < NEAR);
    network.submit(1);
    let is_wide = |packet: &Packet| matches!(&packet.content, Content::Vote(vote) if vote.statement.claim == Claim::None);
    network.lose(move |packet| is_wide(packet) && packet.to != 0 && packet.is_vote());
    network.run(350);
    assert_eq!(network.certified(), [1; SIZE]);
    network.submit(2);
    assert_eq!(network.certified(), [3; SIZE]);
}

#[test]
fn a_narrow_quorum_is_no_reason_to_seal_a_proposal_with_a_wrong_time() {
    let mut network = narrow();
    network.lose(Packet::is_vote);
    network.submit(1);
    network.world.stale = network.world.proposals.keys().copied().collect();
    network.deliver_lost(Packet::is_vote);
    assert!(!network.sent.iter().any(Packet::is_seal));
    network.world.stale.clear();
    network.run(50);
    assert_eq!(network.certified(), [3; SIZE]);
}

#[test]
fn a_lost_member_is_replaced_without_a_change_of_view() {
    let mut network = narrow();
    network.cut_off(&[3]);
    network.world.standings[3] = Fitness::Unfit;
    network.run(100);
    assert_eq!(members(&network), Some(vec![0, 1, 2, 4, 5, 6, 7]));
    assert_eq!(network.status(0).round, Round(0));
}

/// Runs with three members that do all but prepare. Returns how long the network stays wide after each stall.
fn wide_spells(network: &mut Network, count: usize) -> Vec<Duration> {
    network.world.leaving = vec![1, 2, 3];
    spells_after_stalls(network, count)
}

fn spells_after_stalls(network: &mut Network, count: usize) -> Vec<Duration> {
    network.lose(|packet| packet.is_vote() && [1, 2, 3].contains(&packet.from));
    let spell = |_| {
        network.submit(1);
        network.run(200);
        assert_eq!((members(network), network.leader(5)), (None, Some(0)), "the same leader opens wide");
        let mut wide = Duration::ZERO;
        while members(network).is_none() {
            network.run(50);
            wide += Duration::from_millis(50);
        }
        wide
    };
    (0..count).map(spell).collect()
}

#[test]
fn each_stall_of_a_panel_keeps_the_network_wide_for_longer() {
    let spells = wide_spells(&mut narrow(), 3);
    assert!(spells.windows(2).all(|pair| pair[1] >= pair[0] * 2), "{spells:?}");
}

#[test]
fn a_stall_that_no_outage_explains_keeps_the_network_wide_for_a_minute_under_the_same_leader() {
    let mut network = narrow();
    let spells = spells_after_stalls(&mut network, 2).into_iter().map(|spell| spell.as_secs_f64().round());
    assert_eq!(Vec::from_iter(spells), [60.0, 240.0], "and four times as long after a relapse");
    assert!(network.proposers().iter().all(|proposer| *proposer == 0));
}

#[test]
fn complaints_of_a_panel_do_not_top_up_those_of_its_leader() {
    let mut network = narrow();
    network.suspect(0, 7..13);
    network.run(200);
    network.lose(|packet| packet.is_vote() && [1, 2, 3].contains(&packet.from));
    network.submit(1);
    network.run(200);
    let last = network.chain().pop().unwrap();
    assert_eq!((last.round, last.proposer), (Round(13), ValidatorId(0)));
    assert!(network.proposers().iter().all(|proposer| *proposer == 0));
}

/// Four members are silent, and the other nine are a majority only together. Work is never overdue here, so no backstop helps.
#[test]
fn a_view_ends_although_some_blame_its_leader_and_the_others_its_panel() {
    for blamers in 1..=8 {
        let mut network = narrow();
        network.cut_off(&[1, 2, 3, 4]);
        network.submit(1);
        let has_left = |_: &u64| {
            network.suspect(0, SIZE - blamers..SIZE);
            network.run(50);
            network.status(5).round > Round(0)
        };
        let waited = (1..100).map(|step| step * 50).find(has_left);
        assert!(waited.is_some_and(|waited| waited <= 500), "with {blamers} blamers: {waited:?} ms");
    }
}

#[test]
fn the_time_to_stay_wide_outlasts_the_epoch() {
    let mut network = narrow();
    wide_spells(&mut network, 2);
    network.submit(1);
    network.run(200);
    let mut network = network.next_epoch();
    network.submit(1);
    network.run(3000);
    assert_eq!(members(&network), None);
    network.run(1500);
    assert!(members(&network).is_some());
}

#[test]
fn a_leader_that_narrows_too_soon_after_a_relapse_is_replaced() {
    let mut network = narrow();
    wide_spells(&mut network, 2);
    network.submit(1);
    network.run(200);
    // The restart makes the leader forget the stalls.
    network.heal();
    network.restart(0);
    network.run(400);
    assert_eq!((members(&network), network.leader(5)), (None, Some(1)));
}

fn see_the_panel_stall(network: &mut Network, by: std::ops::Range<usize>) {
    by.for_each(|index| network.step(index, Event::Suspect(ValidatorId(0), Reason::PanelStalled)).unwrap());
    network.settle();
}

#[test]
fn complaints_of_a_panel_are_seconded_once_they_outnumber_the_liars() {
    let mut network = narrow();
    see_the_panel_stall(&mut network, 9..13);
    assert_eq!(network.status(5).round, Round(0));
    see_the_panel_stall(&mut network, 8..9);
    assert_eq!(network.status(5).round, Round(13));
}

#[test]
fn lateness_is_blamed_on_a_panel_that_has_just_stalled() {
    let mut network = narrow();
    see_the_panel_stall(&mut network, 9..13);
    network.suspect(0, 6..13);
    assert_eq!(network.leader(5), Some(0));
    see_the_panel_stall(&mut network, 5..6);
    assert_eq!(network.status(5).round, Round(13));
}

/// The leader and three others lie. It is late for all, and lets three see its panel stall, once or all the time. The
/// other six are no majority.
#[test]
fn a_late_leader_cannot_hide_behind_stalls_that_it_shows_to_a_few() {
    for stalls in [1, u64::MAX] {
        let mut network = narrow();
        let is_replaced = |step: &u64| {
            if *step <= stalls {
                see_the_panel_stall(&mut network, 10..13);
            }
            network.suspect(0, 4..13);
            network.run(50);
            network.leader(5) != Some(0)
        };
        let waited = (1..200).find(is_replaced).map(|step| step * 50);
        assert!(waited.is_some_and(|waited| waited <= 500), "after {stalls} stalls: {waited:?} ms");
    }
}

#[test]
fn a_panel_does_not_outlive_its_view_by_being_prepared_again() {
    let mut network = narrow();
    let full = network.certified()[0] + PIPELINE_DEPTH_MAX;
    network.lose(Packet::is_seal);
    network.submit(PIPELINE_DEPTH_MAX);
    network.heal();
    network.suspect(0, 0..SIZE);
    let chain = network.chain();
    let (last, next) = (&chain[full as usize - 1], &chain[full as usize]);
    assert!(last.round == Round(0) && seating(last).panel.is_some());
    assert!(next.round > Round(0) && seating(next).panel.is_none());
}

#[test]
fn no_panel_is_seated_while_the_near_validators_miss_the_wide_quorums() {
    let mut network = on_two_continents(|index| index < NEAR);
    network.lose(|packet| packet.is_vote() && (1..=4).contains(&packet.from));
    let mut round_after = |proposals| {
        for _ in 0..proposals {
            network.submit(1);
            network.run(30);
        }
        network.status(0).round
    };
    assert_eq!(round_after(50), round_after(250), "a panel was tried again");
}

/// Validator 0 has made way for validator 1, while such packets were lost.
fn inherited(loses: fn(&Packet) -> bool) -> Network {
    let mut network = narrow();
    network.lose(loses);
    network.world.standings[0] = Fitness::Slow;
    network.run(50);
    network.submit(2);
    network
}

#[test]
fn a_slow_leader_names_a_transferee_who_keeps_the_view_and_the_panel() {
    let mut network = inherited(|_| false);
    network.run(3000);
    (0..SIZE).for_each(|index| network.restart(index));
    network.submit(1);
    assert!(network.proposers().ends_with(&[1, 1, 1]) && members(&inherited(|_| false)).is_some());
    assert_eq!(network.certified(), [network.chain().len() as u64; SIZE]);
    assert!(
        (0..SIZE).all(|index| (network.leader(index), network.status(index).round) == (Some(1), Round(0)))
    );
}

#[test]
fn a_transferees_proposals_may_overtake_the_one_that_names_it() {
    let mut network = inherited(|packet| packet.from == 0 && packet.to > 1);
    assert_eq!((network.leader(5), network.certified()[5]), (Some(0), 2));
    network.heal();
    network.deliver_lost(|_| true);
    assert_eq!((network.leader(5), network.certified()[5]), (Some(1), 4));
    assert!(network.proposers().ends_with(&[0, 1]));
}

#[test]
fn a_transferee_that_fails_is_replaced_like_any_leader() {
    let mut network = inherited(|_| false);
    let before = network.certified()[5];
    network.cut_off(&[1]);
    network.suspect(1, 2..SIZE);
    network.submit(1);
    assert!(network.leader(5) == Some(2) && network.certified()[5] > before);
}

/// Has `proposer` send the others a child of the newest proposal, which names a `transferee`.
fn name_transferee(network: &mut Network, proposer: usize, transferee: u16) {
    let parent = network.chain().pop().unwrap();
    let proposal = Proposal::new(ProposalContent {
        parent: parent.id(),
        sequence: parent.sequence.next(),
        proposer: ValidatorId(proposer as u16),
        memo: Seating { panel: set(0..9), handover: None, transferee: Some(ValidatorId(transferee)) }.memo(),
        batches: Vec::new(),
        ..(*parent).clone()
    });
    let content = Content::Note(Note { body: vec![0], proposals: vec![proposal], ..Note::default() });
    network.world.in_flight.extend((0..SIZE).map(|to| Packet {
        from: proposer,
        to,
        content: content.clone(),
    }));
    network.settle();
}

#[test]
fn nobody_becomes_the_transferee_by_its_own_word() {
    let mut network = narrow();
    name_transferee(&mut network, 3, 3);
    assert_eq!((preparers(&network), network.leader(5)), (vec![], Some(0)));
}

#[test]
fn liars_that_keep_passing_the_lead_lose_the_view() {
    let mut network = narrow();
    name_transferee(&mut network, 0, 6);
    assert_eq!((network.leader(5), network.status(5).round), (Some(6), Round(0)));
    name_transferee(&mut network, 6, 7);
    assert_eq!(network.status(5).change, Some((Round(1), Reason::HastyTransferee)));
}
