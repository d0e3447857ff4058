//! What a validator makes of the certificates and the claims that a recovery leaves behind.

use switchyard_types::{
    EpochConfig, Genesis, Peaks, Recovery, SealedBlocks, SecretKey, TestKey, Undone, link,
};

use super::batches_tests::{KEYS, laggard};
use super::*;
use crate::wire::{Heartbeat, Lineage, Offer, Position};

const PEERS: [ValidatorId; 3] = [ValidatorId(1), ValidatorId(2), ValidatorId(3)];
const LATER: Time = Time(5_000_000);

/// It supersedes the recoveries that are `known`.
fn decision(core: &Core, known: &[&Handoff], accepts_loss: bool) -> Decision {
    let generations = known.iter().map(|its| its.generation_begun().unwrap().mark()).collect();
    let sealed = SealedBlocks::under(&core.frontier(), &core.chain.tip, |_| None);
    let (version, sealed) = accepts_loss.then_some((core.chain.epochs.current().version, sealed)).unzip();
    let undone = Undone { generations, version, sealed, ..Undone::default() };
    Decision { accepts_loss, undone, ..Decision::on(core.chain.epochs.current(), core.frontier()) }
}

/// Of a block that `mark` tells apart from its rivals, with the proposal `subject`.
fn certify(core: &Core, place: (Round, u64), subject: ProposalId, mark: u8) -> Handoff {
    certify_with(core, place, subject, mark, None)
}

fn certify_with(
    core: &Core,
    (round, height): (Round, u64),
    subject: ProposalId,
    mark: u8,
    next: Option<EpochConfig>,
) -> Handoff {
    let epoch = core.chain.epochs.current();
    let header = Header {
        height: Height(height),
        epoch: epoch.epoch,
        state_root: Digest([mark; 32]),
        generation: epoch.config.generation,
        next_epoch: next.map(Box::new),
        ..core.chain.tip.clone()
    };
    let slot = Slot { kind: SEAL, round, sequence: Sequence(height) };
    let statement = Statement { slot, subject, claim: epoch.claim_of(&header) };
    let seal = |peer| (peer, epoch.sign(peer, &KEYS.key(TestKey::Validator(peer)), statement).signature);
    Handoff { header, certificate: Quorum { statement, signatures: PEERS.map(seal).into() } }
}

fn block(core: &Core, height: u64, mark: u8) -> Certificate {
    certify(core, (Round(0), height), Digest([mark; 32]), mark).certificate
}

/// It ends the first epoch with block 1.
fn handoff(core: &Core, round: Round, mark: u8, model: FaultModel, recovery: Option<Recovery>) -> Handoff {
    let ended = &core.chain.epochs.current().config;
    let mut next = EpochConfig { number: ended.number.next(), model, ..ended.clone() };
    next.follow_by(ended, &core.chain.tip.parent, recovery);
    certify_with(core, (round, 1), Digest([mark; 32]), mark, Some(next))
}

fn recovery_after(core: &Core, mark: u8, known: &[&Handoff]) -> Handoff {
    let proposal =
        Decision { starts: vec![(PEERS[0], Digest([mark; 32]))], ..decision(core, known, true) }.proposal();
    handoff(core, proposal.round, mark, FaultModel::Byzantine, proposal.recovery())
}

fn recovery(core: &Core, mark: u8) -> Handoff {
    recovery_after(core, mark, &[])
}

fn push(core: &mut Core, proposals: Vec<Proposal>, certificate: Certificate) {
    core.on_proposals(PEERS[0], proposals, Some(certificate));
    core.advance_chain();
}

fn hear(core: &mut Core, peer: ValidatorId, position: Position, lineage: Lineage) {
    let heartbeat = Heartbeat { position, lineage, echo: Some(core.now), ..Heartbeat::default() };
    core.on_frame(peer, &Message::Heartbeat(heartbeat.into()).encode());
}

fn hear_of(core: &mut Core, peer: ValidatorId, recovery: &Handoff) {
    let (next, height) = (Epoch::after(&recovery.header).unwrap(), recovery.header.height);
    let position = Position { epoch: next.epoch, sequence: Sequence(0), height, era: next.era() };
    hear(
        core,
        peer,
        position,
        Lineage { recovery: recovery.recovery(), attests: true, ..Lineage::default() },
    );
}

fn hear_attestation(core: &mut Core, peer: ValidatorId, attests: bool) {
    hear(core, peer, core.chain.position(), Lineage { attests, ..Lineage::default() });
}

/// It has committed block 1 before this start.
fn survivor() -> Core {
    let mut core = laggard(Height(1));
    (core.now, core.chain.tip.height) = (LATER, Height(1));
    (core.chain.tip.epoch, core.chain.tip.sequence) = (core.chain.position().epoch, Sequence(1));
    (core.chain.tree.anchor.id, core.chain.tree.anchor.sequence) = (Digest([100; 32]), Sequence(1));
    core
}

fn halt_of(core: &mut Core) -> Option<Halt> {
    let mut outputs = Vec::new();
    core.stagger.pass(core.now, false, &mut core.outbox, &mut outputs);
    outputs.into_iter().find_map(|output| if let Output::Halt(halt) = output { Some(halt) } else { None })
}

fn wanted(core: &Core) -> Vec<ProposalId> {
    core.chain.tree.wants.keys().copied().collect()
}

#[test]
fn a_decision_displaces_an_uncommitted_certificate_that_it_gave_up_in_either_order() {
    let core = laggard(Height(1));
    let canonical = recovery_after(&core, 9, &[&recovery(&core, 8)]).certificate;
    for given_up in [block(&core, 1, 1), block(&core, 2, 2), recovery(&core, 8).certificate] {
        for order in [[&given_up, &canonical], [&canonical, &given_up]] {
            let mut core = laggard(Height(1));
            order.into_iter().for_each(|certificate| push(&mut core, Vec::new(), certificate.clone()));
            assert!(!core.halted);
            assert_eq!(wanted(&core), [canonical.statement.subject]);
        }
    }
}

#[test]
fn a_laggard_takes_no_certificate_that_a_recovery_which_it_remembers_gave_up() {
    let mut core = laggard(Height(1));
    let (given_up, canonical) = (block(&core, 1, 1), recovery(&core, 9));
    core.on_remembered(core.chain.epochs.branch(std::slice::from_ref(&canonical)).unwrap());
    push(&mut core, Vec::new(), given_up.clone());
    assert_eq!(wanted(&core), []);

    for unaware in [decision(&core, &[], true), decision(&core, &[&canonical], false)] {
        assert_eq!(core.weigh_decision(&unaware, None), Err(Objection::LaterRecovery));
    }
    core.weigh_decision(&decision(&core, &[&canonical], true), None).unwrap();
    push(&mut core, Vec::new(), given_up.clone());
    assert_eq!(wanted(&core), [given_up.statement.subject]);
}

#[test]
fn one_peers_proof_of_a_recovery_halts_a_survivor_and_its_word_does_not() {
    let mut core = survivor();
    let (canonical, mut unsealed) = (recovery(&core, 9), recovery(&core, 9));
    unsealed.certificate.signatures.pop();
    hear_of(&mut core, PEERS[0], &canonical);
    core.on_recovery(PEERS[0], &[unsealed]);
    assert!(!core.halted);
    core.on_recovery(PEERS[0], &[canonical]);
    assert!(matches!(halt_of(&mut core), Some(Halt::Stranded { .. })));
}

/// How many peers must show the recovery `rival` to halt a validator that holds `own`.
fn peers_that_halt(own: &Handoff, rival: &Handoff) -> Option<usize> {
    let mut core = survivor();
    core.chain.epochs.extend(own).unwrap();
    let halts = |peer: &ValidatorId| {
        hear_of(&mut core, *peer, rival);
        core.on_recovery(*peer, std::slice::from_ref(rival));
        core.halted
    };
    PEERS.iter().position(halts).map(|place| place + 1)
}

/// Of two peers, one may lie and the other may have been left behind.
#[test]
fn a_recovered_chain_is_halted_by_one_that_supersedes_it_or_else_only_by_a_live_quorum() {
    let core = survivor();
    let (first, unrelated) = (recovery(&core, 7), recovery(&core, 8));
    let second = recovery_after(&core, 9, &[&first]);
    assert_eq!([peers_that_halt(&first, &second), peers_that_halt(&second, &first)], [Some(1), None]);
    assert_eq!([peers_that_halt(&second, &unrelated), peers_that_halt(&unrelated, &second)], [Some(3); 2]);
}

#[test]
fn one_peers_proof_halts_a_survivor_whose_era_began_beyond_the_canonical_epochs() {
    let mut core = survivor();
    let (canonical, ended) = (recovery(&core, 9), handoff(&core, Round(0), 1, FaultModel::Crash, None));
    core.chain.epochs.extend(&ended).unwrap();
    let next = handoff(&core, Round(0), 2, FaultModel::Byzantine, None).header.next_epoch;
    let switch = certify_with(&core, (Round(0), 2), Digest([2; 32]), 2, next.map(|next| *next));
    core.chain.epochs.extend(&switch).unwrap();
    core.chain.tip.height = Height(2);
    hear_of(&mut core, PEERS[0], &canonical);
    core.on_recovery(PEERS[0], &[canonical]);
    assert!(matches!(halt_of(&mut core), Some(Halt::Stranded { .. })));
}

#[test]
fn a_validator_that_holds_one_recovery_and_remembers_an_unrelated_one_waits_for_a_live_quorum() {
    let mut core = survivor();
    let (held, recorded) = (recovery(&core, 8), core.chain.epochs.branch(&[recovery(&core, 9)]).unwrap());
    core.chain.epochs.extend(&held).unwrap();
    core.on_remembered(recorded);
    for peer in PEERS {
        assert!(!core.attests() && !core.remembers() && !core.may_sign());
        hear_of(&mut core, peer, &held);
    }
    assert!(core.attests() && core.remembers() && !core.halted);
}

#[test]
fn a_validator_that_remembers_a_crash_epoch_seals_only_a_decision_that_says_it_gives_one_up() {
    let mut core = laggard(Height(1));
    let genesis = KEYS.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
    core.chain.epochs = EpochChain::new(&genesis);
    let pilot = handoff(&core, Round(0), 1, FaultModel::Crash, None);
    core.on_remembered(core.chain.epochs.branch(&[pilot]).unwrap());
    let mut decision = decision(&core, &[], true);
    assert_eq!(core.weigh_decision(&decision, None), Err(Objection::CrashEpoch));
    decision.undone.crash_epoch = true;
    assert_eq!(core.weigh_decision(&decision, None), Ok(()));
}

#[test]
fn a_validator_that_remembers_nothing_bears_out_no_chain_and_follows_no_lone_peer() {
    let mut core = survivor();
    core.follow("its disk is empty".into());
    hear_attestation(&mut core, PEERS[0], true);
    assert!(!core.attests() && core.attest(Digest::ZERO).is_none() && !core.is_guided_by(PEERS[0]));
    hear_attestation(&mut core, PEERS[1], true);
    assert!(!core.is_guided_by(PEERS[0]));
    hear_attestation(&mut core, PEERS[2], true);
    assert!(core.is_guided_by(PEERS[0]));
}

#[test]
fn a_validator_that_remembers_nothing_copies_a_lone_peer_only_for_a_decision_that_names_it_and_still_serves_nothing()
 {
    let mut core = survivor();
    core.follow("its disk is empty".into());
    core.now = LATER + ms(86_400_000);
    hear_attestation(&mut core, PEERS[0], true);
    core.on_summons(Digest::ZERO, Some(&decision(&core, &[], true)));
    assert!(!core.is_guided_by(PEERS[0]));
    core.on_summons(core.recovery.id, Some(&decision(&core, &[], true)));
    assert!(core.is_guided_by(PEERS[0]) && core.attest(Digest::ZERO).is_none());
}

#[test]
fn a_decision_without_approvals_has_a_new_machine_copy_only_from_a_standstill() {
    let mut core = survivor();
    core.follow("its disk is empty".into());
    hear_attestation(&mut core, PEERS[0], true);
    let position = core.chain.position();
    hear(&mut core, PEERS[1], position, Lineage { stands_still: true, ..Lineage::default() });
    for (start, guides) in [(Digest::ZERO, [false; 3]), (core.recovery.id, [false, true, false])] {
        core.on_summons(start, None);
        assert_eq!(PEERS.map(|peer| core.is_guided_by(peer)), guides);
    }
}

/// One peer has missed the recovery. Another has sealed it, and lies. The third is away.
#[test]
fn a_liar_that_attests_a_given_up_chain_has_no_new_machine_copy_it() {
    let mut core = laggard(Height(1));
    core.now = LATER;
    core.follow("its disk is empty".into());
    let given_up = block(&core, 1, 1);
    for (peer, failure) in [(PEERS[0], "a lone peer made it copy"), (PEERS[1], "a liar's word made it copy")]
    {
        hear_attestation(&mut core, peer, true);
        push(&mut core, Vec::new(), given_up.clone());
        assert_eq!(wanted(&core), [], "{failure}");
    }
}

#[test]
fn no_attestation_has_a_new_machine_copy_what_its_checkpoint_gives_up() {
    let mut core = laggard(Height(1));
    core.now = LATER;
    core.follow("its disk is empty".into());
    core.learn_chain(core.chain.epochs.branch(&[recovery(&core, 9)]).unwrap().pinned(), None);
    let given_up = block(&core, 1, 1);
    for peer in PEERS {
        hear_attestation(&mut core, peer, true);
        push(&mut core, Vec::new(), given_up.clone());
        assert_eq!(wanted(&core), []);
    }
}

/// The checkpoint ends a crash epoch at block 2, and the certificate alone does not tie block 1 to it.
#[test]
fn no_linked_liar_has_a_new_machine_copy_a_block_that_only_retired_keys_prove() {
    let mut core = laggard(Height(1));
    core.now = LATER;
    core.follow("its disk is empty".into());
    let next = handoff(&core, Round(0), 2, FaultModel::Byzantine, None).header.next_epoch;
    let end = certify_with(&core, (Round(0), 2), Digest([2; 32]), 2, next.map(|next| *next));
    let checkpoint = core.chain.epochs.branch(&[end]).unwrap().pinned();
    core.learn_chain(checkpoint.clone(), None);
    core.on_proved(checkpoint);
    PEERS.into_iter().for_each(|peer| hear_attestation(&mut core, peer, true));
    let forged = block(&core, 1, 1);
    push(&mut core, Vec::new(), forged);
    assert!(!wanted(&core).contains(&Digest([1; 32])), "retired keys made it copy");
}

#[test]
fn a_start_that_has_voted_is_not_handed_on() {
    let mut core = survivor();
    assert_eq!(core.unused_start(), Some(core.recovery.id));
    core.recovery.start_voting(core.now);
    core.follow("it has sealed the members' decision".into());
    assert_eq!(core.unused_start(), None);
}

#[test]
fn a_certified_rival_of_the_newest_block_is_a_fork_unless_a_decision_certifies_it() {
    let halt_for = |round, height| {
        let mut core = survivor();
        let (parent, sequence, time) = (Digest([1; 32]), Sequence(2), Timestamp(0));
        let (proposer, memo, batches) = (PEERS[0], Vec::new(), Vec::new());
        let child = Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
        let rival =
            certify(&core, (round, height), if height == 2 { child.id() } else { parent }, 1).certificate;
        push(&mut core, vec![child], rival.clone());
        (halt_of(&mut core), rival)
    };
    for height in [1, 2] {
        let (halt, rival) = halt_for(Round(0), height);
        assert!(
            matches!(&halt, Some(Halt::Fork { certificates, .. }) if *certificates == [rival]),
            "{halt:?}"
        );
        let (halt, _) = halt_for(decision(&survivor(), &[], true).round(), height);
        assert!(matches!(halt, Some(Halt::Stranded { .. })), "{halt:?}");
    }
}

/// The recovery keeps block 1, and a sealed block 2 in place of this validator's empty proposal.
#[test]
fn a_recovery_beyond_an_empty_proposal_has_that_taken_back() {
    let mut core = survivor();
    core.chain.tree.anchor.sequence = Sequence(2);
    let round = decision(&survivor(), &[], true).round();
    let rival = certify(&core, (round, 3), Digest([1; 32]), 1).certificate;
    assert!(matches!(core.chain.halt_for(&rival), Halt::Overshot { .. }), "it halts for good");
}

#[test]
fn no_offer_that_a_known_recovery_gave_up_reaches_the_download() {
    let mut core = laggard(Height(9));
    let (canonical, rival) = (recovery(&core, 9), recovery(&core, 8));
    core.on_remembered(core.chain.epochs.branch(std::slice::from_ref(&canonical)).unwrap());
    let (parent, sequence, round, proposer, time, memo, batches) = Default::default();
    let proposal = Proposal::new(ProposalContent { parent, sequence, round, proposer, time, memo, batches });
    let passes = |opening: Option<Handoff>| {
        let Handoff { header, certificate } = certify(&core, (Round(0), 5), proposal.id(), 5);
        let header = Header { epoch: EpochNumber(1 + u64::from(opening.is_some())), ..header };
        let offer = Offer { opening, header, proposal: proposal.clone(), certificate };
        core.on_stored(PEERS[0], encode(&(Offer::KIND, offer)));
        let mut outputs = Vec::new();
        core.stagger.pass(core.now, false, &mut core.outbox, &mut outputs);
        outputs.iter().any(|output| matches!(output, Output::Stored { .. }))
    };
    assert_eq!([None, Some(rival), Some(canonical)].map(passes), [false, false, true]);
}

/// One peer has missed the recovery, and stands still. Another lies, and a client sends a draft. The honest one dials last.
#[test]
fn a_new_machine_hears_the_one_honest_peer_before_it_copies_a_given_up_chain() {
    let mut core = laggard(Height(1));
    core.follow("its disk is empty".into());
    core.on_summons(core.recovery.id, None);
    let (given_up, canonical, position) = (block(&core, 1, 1), recovery(&core, 9), core.chain.position());
    for now in [Time(0), Time(2_000_000), LATER] {
        core.now = now;
        hear_attestation(&mut core, PEERS[0], true);
        hear(
            &mut core,
            PEERS[1],
            position,
            Lineage { attests: true, stands_still: true, ..Lineage::default() },
        );
        push(&mut core, Vec::new(), given_up.clone());
        assert_eq!(wanted(&core), []);
        if now > Time(0) {
            hear_of(&mut core, PEERS[2], &canonical);
            core.on_recovery(PEERS[2], std::slice::from_ref(&canonical));
        }
    }
    push(&mut core, Vec::new(), canonical.certificate.clone());
    assert_eq!(wanted(&core), [canonical.certificate.statement.subject]);
}

/// It ends the first epoch with block 1, and gives all three peers the keys that `mark` stands for.
fn new_keys(core: &Core, mark: u8) -> Handoff {
    let ended = &core.chain.epochs.current().config;
    let mut next = EpochConfig { number: ended.number.next(), ..ended.clone() };
    for peer in PEERS {
        next.validators[peer.index()] = SecretKey::from_seed(&[mark * 4 + peer.0 as u8; 32]).public_key();
    }
    next.follow_by(ended, &core.chain.tip.parent, None);
    certify_with(core, (Round(0), 1), Digest([mark; 32]), mark, Some(next))
}

fn chain_of(core: &Core, handoff: Handoff) -> EpochChain {
    core.chain.epochs.branch(&[handoff]).unwrap()
}

/// All its peers have attested the first epoch.
fn new_machine() -> Core {
    let mut core = laggard(Height(1));
    core.now = LATER;
    core.follow("its disk is empty".into());
    PEERS.into_iter().for_each(|peer| hear_attestation(&mut core, peer, true));
    core
}

/// A known issue. All three peers have spoken, but they may be thieves of the founding keys.
#[test]
#[should_panic(expected = "it waits although it has heard every peer")]
fn known_bug_a_new_machine_waits_before_it_catches_up() {
    let is_guided_after = |millis| {
        let mut core = laggard(Height(1));
        core.now = core.now + ms(millis);
        core.follow("its disk is empty".into());
        PEERS.into_iter().for_each(|peer| hear_attestation(&mut core, peer, true));
        core.is_guided_by(PEERS[0])
    };
    assert!(is_guided_after(3000));
    assert!(is_guided_after(2000), "it waits although it has heard every peer");
}

/// A liar shows it a first recovery, which a second has given up.
#[test]
fn the_proof_of_a_recovery_has_no_new_machine_copy_its_chain_before_a_quorum_attests_it() {
    let mut core = laggard(Height(1));
    core.now = LATER;
    core.follow("its disk is empty".into());
    let first = recovery(&core, 9);
    for (peer, is_guided) in PEERS.into_iter().zip([false, false, true]) {
        hear_of(&mut core, peer, &first);
        core.on_recovery(peer, std::slice::from_ref(&first));
        assert_eq!(core.is_guided_by(PEERS[0]), is_guided);
    }
}

/// Thieves of the checkpoint's keys pose as every peer. An honest one, with its new key, dials a second later.
#[test]
fn thieves_that_attest_an_old_checkpoints_era_do_not_keep_a_new_machine_from_an_honest_peer() {
    let mut core = laggard(Height(1));
    core.follow("its disk is empty".into());
    core.on_checkpoint(core.chain.epochs.clone().pinned());
    PEERS.into_iter().for_each(|peer| hear_attestation(&mut core, peer, true));
    assert!(!takes_the_forgery(&mut core), "it has not waited for the honest peer");

    core.now = core.now + ms(1000);
    let next = new_keys(&core, 1).header.next_epoch.map(|next| *next);
    core.on_proved(chain_of(&core, certify_with(&core, (Round(0), 2), Digest([2; 32]), 2, next)));
    core.now = LATER;
    assert!(!takes_the_forgery(&mut core));
}

fn show(core: &mut Core, handoff: &Handoff) {
    hear_of(core, PEERS[2], handoff);
    core.on_frame(PEERS[2], &Message::Eras(vec![handoff.clone()]).encode());
}

#[test]
fn one_peer_takes_a_new_machines_links_to_the_later_keys() {
    let (mut core, mut outputs) = (new_machine(), Vec::new());
    let handoff = new_keys(&core, 1);
    show(&mut core, &handoff);
    core.stagger.pass(core.now, false, &mut core.outbox, &mut outputs);
    assert!(outputs.iter().any(|output| matches!(output, Output::Proved(epochs) if epochs.holds(&handoff))));
}

#[test]
fn a_new_machine_copies_neither_of_two_chains_that_old_keys_have_parted_unless_its_checkpoint_chooses() {
    for (is_linked, has_checkpoint) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut core = new_machine();
        let (first, second) = (chain_of(&core, new_keys(&core, 1)), new_keys(&core, 2));
        if has_checkpoint {
            core.on_checkpoint(first.clone().pinned());
        }
        core.on_proved(first);
        match is_linked {
            true => show(&mut core, &second),
            false => core.on_notice(PEERS[2], (chain_of(&core, second), None)),
        }
        assert_eq!(core.is_guided_by(PEERS[0]), has_checkpoint);
        core.now = LATER + ms(10_000);
        assert_eq!(core.is_guided_by(PEERS[0]), has_checkpoint);
    }
}

/// The replaced keys end their era a second time, with a handoff that begins the checkpoint's era too.
#[test]
fn a_twin_of_its_checkpoints_handoff_does_not_stop_a_new_machine() {
    let mut core = new_machine();
    let handoff = new_keys(&core, 1);
    let next = handoff.header.next_epoch.clone().map(|next| *next);
    let twin = chain_of(&core, certify_with(&core, (Round(0), 2), Digest([2; 32]), 2, next));
    let checkpoint = chain_of(&core, handoff).pinned();
    assert_eq!(twin.current().era(), checkpoint.current().era());
    core.on_checkpoint(checkpoint.clone());
    core.on_proved(checkpoint);
    core.on_notice(PEERS[2], (twin, None));
    assert!(core.is_guided_by(PEERS[0]));
}

#[test]
fn a_laggard_that_knows_later_keys_believes_no_recovery_by_the_replaced_ones() {
    let mut core = new_machine();
    core.on_proved(chain_of(&core, new_keys(&core, 1)));
    let forged = recovery(&core, 9);
    hear_of(&mut core, PEERS[0], &forged);
    core.on_recovery(PEERS[0], &[forged]);
    assert!(!core.lineages.lacks_recovery());
}

/// It has proved that the founding keys are replaced, and that `version` is active. Its first peer has sent a forgery.
fn shown_a_forgery(version: FormatVersion) -> Core {
    let mut core = new_machine();
    let keys = KEYS.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
    core.chain.epochs = EpochChain::new(&Genesis { version: version.0.into(), ..keys });
    let next = new_keys(&core, 1).header.next_epoch.map(|next| *next);
    core.on_proved(chain_of(&core, certify_with(&core, (Round(0), 2), Digest([2; 32]), 2, next)));
    for peer in PEERS {
        core.on_link(peer, Some(link::WIRE_VERSION));
        let position = Position { sequence: Sequence(1), ..core.chain.position() };
        hear(&mut core, peer, position, Lineage { attests: true, ..Lineage::default() });
    }
    takes_the_forgery(&mut core);
    core
}

fn takes_the_forgery(core: &mut Core) -> bool {
    push(core, Vec::new(), block(core, 1, 7));
    wanted(core).contains(&Digest([7; 32]))
}

fn deny(core: &mut Core, peer: ValidatorId) {
    let word = Message::Landmark { epoch: EpochNumber(1), sequence: Sequence(1), landmark: None };
    core.on_frame(peer, &word.encode());
}

#[test]
fn a_peer_that_does_not_answer_bears_out_no_forgery_by_replaced_keys() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        assert!(!takes_the_forgery(&mut shown_a_forgery(version)), "it was taken to agree");
    }
}

/// Whether it copies from the first peer, which alone is ahead and says that it stands still, if so many of the others are
/// `silent`.
fn copies_from_a_lone_holder(silent: usize, is_drafted: bool, trusts_backups: bool) -> bool {
    let mut core = shown_a_forgery(FormatVersion::V4);
    let position = core.peers[PEERS[0]].position;
    hear(&mut core, PEERS[0], position, Lineage { stands_still: true, attests: true, ..Lineage::default() });
    PEERS[1..].iter().for_each(|peer| hear_attestation(&mut core, *peer, true));
    PEERS[1..1 + silent].iter().for_each(|peer| core.on_link(*peer, None));
    if is_drafted {
        core.on_summons(core.recovery.id, None);
    }
    core.config.trusts_backups = trusts_backups;
    takes_the_forgery(&mut core)
}

#[test]
fn a_lone_holders_word_bears_out_no_replaced_keys_although_all_the_others_are_behind() {
    for (silent, is_drafted) in [(0, false), (0, true), (1, true)] {
        assert!(!copies_from_a_lone_holder(silent, is_drafted, false));
    }
}

#[test]
fn a_trusted_lone_holder_bears_out_replaced_keys_only_if_all_the_others_are_behind() {
    let copies = |silent| copies_from_a_lone_holder(silent, false, true);
    assert_eq!([0, 1, 2].map(copies), [true, false, false]);
}

#[test]
fn a_draft_excuses_silent_members_only_beside_a_quorum() {
    assert_eq!([1, 2].map(|silent| copies_from_a_lone_holder(silent, true, true)), [true, false]);
}

/// Blocks 1 to 4 of the chain whose first is told apart by `mark`.
fn headers_after(core: &Core, mark: u8) -> Vec<Header> {
    let (mut peaks, mut headers) =
        (Peaks::default(), vec![certify(core, (Round(0), 1), Digest([mark; 32]), mark).header]);
    peaks.add_parent(Height(1), headers[0].parent);
    for height in (2..=4).map(Height) {
        let parent = headers[headers.len() - 1].hash();
        headers.push(Header {
            height,
            parent,
            extensions: peaks.add_parent(height, parent),
            ..headers[0].clone()
        });
    }
    headers
}

/// Whether it copies block 1 of the chain `7` from a lone holder, which proves that its block 3 descends from that. One peer
/// denies it. The decision builds on block 4 of the chain `kept`, and a third peer shows that header.
fn copies_the_last_copy(kept: u8, has_proof: bool) -> bool {
    let mut core = shown_a_forgery(FormatVersion::V4);
    let (held, base) = (headers_after(&core, 7), headers_after(&core, kept).remove(3));
    let mut decision = decision(&core, &[], true);
    (decision.base.height, decision.base.block) = (base.height, base.hash());
    core.on_summons(core.recovery.id, Some(&decision));
    deny(&mut core, PEERS[1]);
    let read = |height: Height| Ok::<_, ()>(held[height.0 as usize - 1].clone());
    let path = held[2].ancestry_of(Height(1), read).unwrap().unwrap();
    let proof = Message::Ancestry { height: Height(1), descendant: held[2].clone().into(), path };
    has_proof.then(|| core.on_frame(PEERS[0], &proof.encode()));
    core.on_frame(PEERS[0], &Message::Headers(vec![held[3].clone()]).encode());
    core.on_frame(PEERS[2], &Message::Headers(vec![base]).encode());
    assert!(!takes_the_forgery(&mut core));
    core.now = core.corroboration.questions.values().next().unwrap().until;
    takes_the_forgery(&mut core)
}

#[test]
fn a_machine_that_a_decision_names_copies_from_few_holders_only_the_ancestors_of_its_base() {
    assert!(!copies_the_last_copy(8, true) && !copies_the_last_copy(7, false), "one denial did not stop it");
    assert!(copies_the_last_copy(7, true));
}

/// A known issue. An ancestry ties the block to the decision, but nothing ties the proposal under its certificate.
#[test]
#[should_panic(expected = "a false proposal has halted it")]
fn known_bug_replaced_keys_halt_a_laggard_by_a_true_block_under_a_false_proposal() {
    let mut core = shown_a_forgery(FormatVersion::V4);
    let held = headers_after(&core, 7);
    let mut decision = decision(&core, &[], true);
    (decision.base.height, decision.base.block) = (held[3].height, held[3].hash());
    core.on_summons(core.recovery.id, Some(&decision));
    core.corroboration.questions.clear();
    let read = |height: Height| Ok::<_, ()>(held[height.0 as usize - 1].clone());
    let path = held[3].ancestry_of(Height(1), read).unwrap().unwrap();
    let proof = Message::Ancestry { height: Height(1), descendant: held[3].clone().into(), path };
    let (liar, holder) = ((PEERS[0], Digest([66; 32])), (PEERS[1], Digest([7; 32])));
    for (peer, proposal) in [liar, holder] {
        let certificate = certify(&core, (Round(0), 1), proposal, 7).certificate;
        core.on_proposals(peer, Vec::new(), Some(certificate.clone()));
        core.on_frame(peer, &proof.encode());
        core.now = core.corroboration.questions.values().map(|its| its.until).max().unwrap();
        core.on_proposals(peer, Vec::new(), Some(certificate));
    }
    assert!(!core.halted, "a false proposal has halted it");
}

/// No design can prevent it. The peers are thieves of a quorum of the only keys that it knows, and it hears nobody else.
#[test]
#[should_panic(expected = "the founding keys made it copy")]
fn limit_a_new_machine_that_hears_only_thieves_copies_their_chain() {
    let mut core = new_machine();
    let forged = block(&core, 1, 7);
    push(&mut core, Vec::new(), forged);
    assert_eq!(wanted(&core), [], "the founding keys made it copy");
}

/// A known issue. The third peer votes on the other chain too, but does not say so.
#[test]
#[should_panic(expected = "the survivor stays stalled")]
fn known_bug_a_silent_liar_keeps_the_survivor_of_an_unrelated_recovery_from_halting() {
    let core = survivor();
    assert_eq!(
        peers_that_halt(&recovery(&core, 7), &recovery(&core, 8)),
        Some(2),
        "the survivor stays stalled"
    );
}
