//! On which block a rollback builds.

use super::*;

/// All hold block 9, and have lost the right to vote.
pub fn stalled(validators: u16, model: FaultModel) -> Findings {
    let mut findings =
        findings(validators.into(), model, (0..validators).map(|its| view(its, 9, 0, 9)).collect());
    findings.certified.epoch = findings.signers.epoch;
    findings.certified.generation = findings.epochs.current().config.generation;
    findings.certified.next_epoch = None;
    for View { engine, .. } in &mut findings.views {
        (engine.phase, engine.frontier.block) =
            (Phase::Following { reason: String::new() }, findings.certified.hash());
        engine.certified = Some(engine.frontier);
    }
    findings
}

fn child(parent: &Header) -> Header {
    let (height, sequence) = (parent.height.next(), Sequence(parent.height.0 + 1));
    Header { height, sequence, parent: parent.hash(), ..parent.clone() }
}

/// The block of a decision without a rollback.
fn decided_after(findings: &Findings, parent: &Header) -> Header {
    let ended = &findings.epochs.current().config;
    let mut next = EpochConfig { number: ended.number.next(), ..ended.clone() };
    next.follow_by(ended, &parent.hash(), Some(Recovery::default()));
    Header { next_epoch: Some(next.into()), ..child(parent) }
}

/// These validators have sealed the `path`, which has its newest block first.
fn seal(findings: &mut Findings, sealers: std::ops::Range<usize>, path: &[&Header]) {
    let Header { height, sequence, next_epoch, .. } = path[0].clone();
    let round = if next_epoch.is_some() { findings.draft(false, 0).round() } else { Round(2) };
    for View { engine, .. } in &mut findings.views[sealers] {
        engine.frontier =
            Frontier { round, sequence, proposal: path[0].hash(), height, block: path[0].hash() };
        engine.sealed_headers = path.iter().map(|header| hex::encode(encode(header))).collect();
    }
}

fn base_of(findings: &Findings) -> u64 {
    findings.draft(true, 0).base.height.0
}

/// The others may have gone on without that block, and have given its account numbers to other customers.
#[test]
fn a_rollback_builds_on_no_block_that_fewer_than_a_quorum_have_sealed() {
    let base_with = |model, sealers| {
        let mut findings = stalled(7, model);
        let sealed = child(&findings.certified);
        seal(&mut findings, 0..sealers, &[&sealed]);
        assert_eq!(findings.draft(false, 0).base.height, Height(10));
        base_of(&findings)
    };
    assert_eq!([1, 4, 5].map(|sealers| base_with(FaultModel::Byzantine, sealers)), [9, 9, 10]);
    assert_eq!(base_with(FaultModel::Crash, 1), 10, "only a committed entry is sealed");
}

/// One validator seals a decision on a block that only it has sealed. The stall then ends by itself, without that block.
#[test]
fn a_decision_that_few_have_sealed_revives_no_block_under_it() {
    let draft_with = |sealers| {
        let mut findings = stalled(4, FaultModel::Byzantine);
        let sealed = child(&findings.certified);
        let decided = decided_after(&findings, &sealed);
        seal(&mut findings, 0..sealers, &[&decided, &sealed]);
        let draft = findings.draft(true, 0);
        assert!(findings.require_sound(&draft).is_ok());
        let mark = decided.next_epoch.unwrap().generation.unwrap().mark();
        (draft.base.height.0, draft.undone.generations == [mark])
    };
    assert_eq!([1, 2].map(draft_with), [(9, true), (11, false)]);
}

#[test]
fn a_rollback_builds_on_a_decision_that_follows_the_certified_block() {
    let mut findings = stalled(4, FaultModel::Byzantine);
    let decided = decided_after(&findings, &findings.certified);
    seal(&mut findings, 0..1, &[&decided]);
    assert_eq!(base_of(&findings), 10);
}

#[test]
fn a_rollback_that_another_drafter_has_built_on_a_lone_seal_is_refused() {
    let mut findings = stalled(4, FaultModel::Byzantine);
    let sealed = child(&findings.certified);
    seal(&mut findings, 0..1, &[&sealed]);
    let base = findings.views[0].engine.frontier;
    let undone = findings.undone(base);
    assert!(findings.require_sound(&Decision { base, undone, ..findings.draft(true, 0) }).is_err());
}

#[test]
fn every_rollback_names_version_5_and_no_later_one() {
    for version in [FormatVersion::V3, FormatVersion::V4, FormatVersion::V5] {
        let mut findings = stalled(4, FaultModel::Byzantine);
        findings.signers.version = version;
        let Decision { base, undone, .. } = findings.draft(true, 0);
        assert_eq!(undone.version, Some(FormatVersion::V5));
        assert!(undone.signed_sealed().is_some_and(|its| its.ends_with(&base)));
    }
}

/// The receipt is of block 10, and the only disk that is left has sealed block 11 too.
#[test]
fn a_receipt_lets_a_rollback_keep_the_sealed_block_that_it_proves() {
    let base_with = |sealers: u16| {
        let mut findings = stalled(4, FaultModel::Byzantine);
        let (paid, keys) = (child(&findings.certified), TestNetwork::new(1, 1, 0));
        seal(&mut findings, 0..1, &[&child(&paid), &paid]);
        let without = findings.draft(true, 0);
        let slot = Slot { kind: SEAL, round: Round(2), sequence: paid.sequence };
        let statement = Statement { slot, subject: paid.hash(), claim: findings.signers.claim_of(&paid) };
        let sign =
            |its| (its, findings.signers.sign(its, &keys.key(TestKey::Validator(its)), statement).signature);
        let certificate = Quorum { statement, signatures: (0..sealers).map(ValidatorId).map(sign).collect() };
        let findings = findings.with_certificates(vec![Finality::new(vec![paid], certificate)]);
        assert!(findings.require_sound(&findings.draft(true, 0)).is_ok());
        (base_of(&findings), findings.require_sound(&without).is_ok())
    };
    assert_eq!([2, 3].map(base_with), [(9, true), (10, false)]);
}

#[test]
fn a_draft_counts_on_no_sealer_of_release_0_9_0_to_give_its_seal_up() {
    let is_sound = |old: usize| {
        let mut findings = stalled(4, FaultModel::Byzantine);
        let sealed = child(&findings.certified);
        seal(&mut findings, 0..2, &[&sealed]);
        findings.views[..old].iter_mut().for_each(|view| view.engine.certified = None);
        findings.require_sound(&findings.draft(true, 0)).is_ok()
    };
    assert_eq!([0, 1, 2].map(is_sound), [true, true, false]);
}

/// The leader alone has sealed a committed entry. The others recover without it and with no rollback, which retires no number.
#[test]
fn a_rollback_revives_no_raft_seal_that_a_lost_recovery_has_left_out() {
    let mut findings = stalled(4, FaultModel::Crash);
    let sealed = child(&findings.certified);
    seal(&mut findings, 0..1, &[&sealed]);
    findings.lost = vec![chains::tests::answer(10, 1 << 63, 0).chain];
    let (draft, EngineStatus { start, frontier, .. }) = (findings.draft(true, 0), &findings.views[0].engine);
    assert_eq!(draft.base.height, Height(9));
    assert!(draft.gives_up_seal((ValidatorId(0), *start), frontier));
}

/// A known issue. Validator 1 lies, and has helped validators 2 and 3 to certify a rival of block 10 before they lost their disks.
/// It would answer the same if it were honest, and the decision had been certified.
#[test]
#[should_panic(expected = "the block is revived")]
fn known_bug_a_liar_beside_a_half_sealed_decision_has_a_rollback_revive_its_base() {
    let mut findings = stalled(4, FaultModel::Byzantine);
    let sealed = child(&findings.certified);
    let decided = decided_after(&findings, &sealed);
    seal(&mut findings, 0..2, &[&decided, &sealed]);
    assert_eq!(base_of(&findings), 9, "the block is revived");
}

/// The first rollback had too few backups to keep block 10, whose payments then expired. The second has more of them.
#[test]
fn a_second_rollback_revives_no_sealed_block_that_the_first_has_given_up() {
    let base_after = |has_kept_it: bool, sealers| {
        let (mut findings, keys) = (stalled(4, FaultModel::Byzantine), TestNetwork::new(1, 1, 0));
        let sealed = child(&findings.certified);
        let certify = |header: &Header, round| {
            let slot = Slot { kind: SEAL, round, sequence: header.sequence };
            let statement =
                Statement { slot, subject: header.hash(), claim: findings.signers.claim_of(header) };
            let sign = |its| {
                (its, findings.signers.sign(its, &keys.key(TestKey::Validator(its)), statement).signature)
            };
            Quorum { statement, signatures: (0..3).map(ValidatorId).map(sign).collect() }
        };
        let header = decided_after(&findings, if has_kept_it { &sealed } else { &findings.certified });
        let first = Handoff { certificate: certify(&header, findings.draft(true, 0).round()), header };
        let receipt = Finality::new(vec![sealed.clone()], certify(&sealed, Round(2)));
        findings.lost = vec![findings.epochs.branch(&[first]).unwrap()];
        seal(&mut findings, 0..sealers, &[&sealed]);
        base_of(&findings.with_certificates(Vec::from_iter((sealers == 1).then_some(receipt))))
    };
    assert_eq!([4, 1].map(|sealers| base_after(false, sealers)), [9, 9]);
    assert_eq!([4, 1].map(|sealers| base_after(true, sealers)), [10, 10]);
}
