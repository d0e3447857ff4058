//! A prepare quorum seals its ancestors too, so a proposal may be certified that nobody has a quorum for.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_pbft::panel::{self, Seating};
use switchyard_protocol::*;
use switchyard_types::{ProposalContent, SEAL, Timestamp};

use crate::network::Network;
use crate::world::{Content, Packet};

fn statement(packet: &Packet) -> Option<Statement> {
    if let Content::Vote(vote) = &packet.content { Some(vote.statement) } else { None }
}

fn is_for(packet: &Packet, sequence: u64) -> bool {
    statement(packet).is_some_and(|its| its.slot.sequence == Sequence(sequence))
}

#[test]
fn a_certificate_without_a_quorum_of_its_own_outlasts_restarts_and_its_view() {
    for protocol in [switchyard_pbft::PROTOCOL, panel::PROTOCOL] {
        let mut network = Network::new(protocol, 7);
        network.lose(|packet| match packet.is_seal() {
            true => is_for(packet, 2) || packet.to != 0,
            false => is_for(packet, 1),
        });
        network.submit(2);
        assert_eq!(network.certified(), [1, 0, 0, 0, 0, 0, 0]);
        let certified = network.chain();
        network.lose(|packet| {
            packet.from == 0
                || packet.to == 0
                || statement(packet).is_some_and(|its| its.slot.round == Round(0))
        });
        (1..7).for_each(|index| network.restart(index));
        network.suspect(0, 1..7);
        assert_eq!((network.certified()[1], &network.chain()[..1]), (3, &certified[..]));
    }
}

const SIZE: usize = 7;
/// The first so many validators lie. Validator 0 leads the first view.
const LIARS: usize = 2;

/// Liars that sign everything, show each quorum and certificate to whom they like, and rule the network.
struct Plot {
    network: Network,
    dice: ChaCha8Rng,
    has_panels: bool,
    /// The honest signers of each statement.
    votes: Vec<(Statement, BTreeSet<usize>)>,
    /// The quorums that somebody has been shown.
    shown: BTreeSet<ProposalId>,
    read: usize,
}

impl Plot {
    fn audience(&mut self) -> Vec<usize> {
        let percent = *[40, 70, 100, 100].choose(&mut self.dice).unwrap();
        (LIARS..SIZE).filter(|_| self.dice.random_ratio(percent, 100)).collect()
    }

    fn panel(&mut self) -> Panel {
        let count = 1 + self.dice.random_range(0..SIZE - LIARS);
        let members = (0..LIARS).chain((LIARS..SIZE).sample(&mut self.dice, count));
        (count < SIZE - LIARS).then(|| members.map(|index| ValidatorId(index as u16)).collect())
    }

    /// Extends what some validator has last prepared or locked, mostly with the true panel.
    fn propose(&mut self) {
        let follower = self.dice.random_range(LIARS..SIZE);
        let (world, sent) = (&self.network.world, &self.network.sent);
        let prepares = sent.iter().filter(|its| its.is_vote() && its.from == follower).filter_map(statement);
        let held = prepares.map(|its| its.subject).chain([self.network.status(follower).lock]);
        let parent = held.filter_map(|id| world.proposals.get(&id)).max_by_key(|its| its.sequence).cloned();
        let (parent, origin) = (parent.as_ref(), world.epoch.id);
        let time = Timestamp(world.proposals.len() as u64);
        let inherited =
            parent.and_then(|its| Seating::read(&its.memo, Committee::new(SIZE))).unwrap_or_default();
        let panel = if self.has_panels && self.dice.random_ratio(5, 100) {
            self.panel()
        } else {
            inherited.handover.unwrap_or(inherited.panel)
        };
        let may_hand_over = self.has_panels && !self.network.chain().is_empty();
        let handover = (may_hand_over && self.dice.random_ratio(40, 100)).then(|| self.panel());
        let proposal = Proposal::new(ProposalContent {
            parent: parent.map_or(origin, Proposal::id),
            sequence: parent.map_or(Sequence(1), |parent| parent.sequence.next()),
            round: Round(0),
            proposer: ValidatorId(0),
            time,
            memo: Seating { panel, handover, transferee: None }.memo(),
            batches: Vec::new(),
        });
        self.network.world.proposals.insert(proposal.id(), proposal.clone());
        let note = Note { body: vec![0], proposals: vec![proposal], ..Note::default() };
        for to in self.audience() {
            self.network.world.cores[to].events.push_back(Event::Note(ValidatorId(0), note.clone()));
        }
    }

    /// What the liars can top up to a quorum, oldest first.
    fn completable(&mut self, is_seal: bool) -> Vec<(Statement, Vec<usize>)> {
        for packet in &self.network.sent[self.read..] {
            if let Some(statement) = statement(packet).filter(|_| packet.from >= LIARS) {
                if self.votes.iter().all(|(known, _)| *known != statement) {
                    self.votes.push((statement, BTreeSet::new()));
                }
                self.votes.iter_mut().find(|(known, _)| *known == statement).unwrap().1.insert(packet.from);
            }
        }
        self.read = self.network.sent.len();
        let of_kind = self.votes.iter().filter(|(its, _)| (its.slot.kind == SEAL) == is_seal);
        of_kind
            .map(|(its, honest)| {
                let liars = (0..LIARS).filter(|liar| its.may_be_signed_by(ValidatorId(*liar as u16)));
                (*its, Vec::from_iter(liars.chain(honest.iter().copied())))
            })
            .filter(|(its, signers)| signers.len() >= self.network.world.epoch.signers_needed(its))
            .collect()
    }

    fn show(&mut self, is_seal: bool) {
        let back = *[0, 0, 1, 2].choose(&mut self.dice).unwrap();
        let Some((statement, signers)) = self.completable(is_seal).into_iter().nth_back(back) else { return };
        if !is_seal {
            self.shown.insert(statement.subject);
        }
        let audience = self.audience();
        for from in signers {
            let content = Content::Vote(self.network.world.vote_of(from, statement));
            audience
                .iter()
                .for_each(|&to| self.network.deliver(Packet { from, to, content: content.clone() }));
        }
    }

    fn act(&mut self, may_end_view: bool) {
        match self.dice.random_range(0..20) {
            0..7 => self.propose(),
            7..12 => self.show(false),
            12..16 => self.show(true),
            16 => self.network.restart(LIARS + self.dice.random_range(0..SIZE - LIARS)),
            _ if may_end_view => {
                // The liars' own modules hear no votes, so they claim the lowest lock, and the new leader may need them.
                let unheard = (LIARS..SIZE).sample(&mut self.dice, LIARS);
                let is_claim = |packet: &Packet| packet.note().is_some_and(|note| note.body == [3]);
                self.network
                    .lose(move |its| is_withheld(its) || is_claim(its) && unheard.contains(&its.from));
                self.network.suspect(self.network.leader(LIARS).unwrap(), 0..SIZE);
            }
            _ => {}
        }
        self.network.settle();
    }
}

fn is_withheld(packet: &Packet) -> bool {
    packet.note().is_none() || packet.is_proposal() && packet.to < LIARS
}

#[test]
fn liars_that_fork_and_hide_quorums_can_certify_only_one_chain() {
    let seeds = std::env::var("SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    let mut seen = BTreeMap::<_, u64>::new();
    for seed in 0..seeds {
        let has_panels = seed % 4 > 0;
        let mut network =
            Network::new(if has_panels { panel::PROTOCOL } else { switchyard_pbft::PROTOCOL }, SIZE);
        network.lose(is_withheld);
        let (votes, shown, read) = Default::default();
        let mut plot =
            Plot { network, dice: ChaCha8Rng::seed_from_u64(seed), has_panels, votes, shown, read };
        (0..70).for_each(|step| plot.act(step > 50));
        let (quorums, certificates) = (plot.completable(false), plot.completable(true));
        let world = &plot.network.world;
        let descends = |one: &Statement, other: &Statement| {
            world.ancestry(one.subject).any(|its| its.id() == other.subject)
        };
        for (statements, is_seal) in [(&quorums, false), (&certificates, true)] {
            for (one, _) in statements {
                for (other, _) in
                    statements.iter().filter(|(its, _)| is_seal || its.slot.round == one.slot.round)
                {
                    assert!(
                        descends(one, other) || descends(other, one),
                        "seed {seed}: {one:?} and {other:?}"
                    );
                }
            }
        }
        let cases = [
            ("narrow", quorums.iter().any(|(its, _)| matches!(its.claim, Claim::Panel(_)))),
            ("by a descendant", certificates.iter().any(|(its, _)| !plot.shown.contains(&its.subject))),
            ("in a later view", certificates.iter().any(|(its, _)| its.slot.round > Round(0))),
        ];
        cases.into_iter().for_each(|(case, is_met)| *seen.entry(case).or_default() += u64::from(is_met));
    }
    println!("{seen:?}");
    assert!(seen.values().all(|runs| *runs >= seeds / 20), "the liars achieve too little: {seen:?}");
}
