use switchyard_engine::{Turn, Versions};
use switchyard_node::survey::sample_status;
use switchyard_types::{
    AccountId, Action, CheckpointTie, Committee, Contact, Content, Digest, Entry, EpochConfig, FormatVersion,
    Generation, GenerationMark, Height, Inclusion, Leaver, MemberOrder, MembershipChange, MembershipMotion,
    OperatorChange, OrderProof, Outcome, PublicKey, Quorum, Recovery, RegistryChange, RegistryMotion,
    RegistryOrder, Rollback, Round, SEAL, Salvage, SecretKey, Sequence, Signature, Statement, Submission,
    SubmissionId, Terms, TestKey, TestNetwork, Timestamp, encode, limits, start_id,
};

use super::undone::ACCOUNTS_ON_HEARSAY_MAX;
use super::*;
use crate::orders::Step;

mod base;

/// A validator that votes, holds the block `certified`, and has sealed the block `sealed` in `round`.
fn view(validator: u16, certified: u64, round: u64, sealed: u64) -> View {
    let mut engine = EngineStatus { height: Height(certified), phase: Phase::Voting, ..sample_status() };
    let (round, sequence, height) = (Round(round), Sequence(sealed), Height(sealed));
    engine.versions.runs = FormatVersion::NEWEST;
    engine.frontier = Frontier { round, sequence, height, ..engine.frontier };
    View { validator: ValidatorId(validator), node: Default::default(), engine }
}

/// Block 9 is proved in round 2.
fn findings(validators: usize, model: FaultModel, views: Vec<View>) -> Findings {
    let keys = TestNetwork::new(1, 1, 0);
    let genesis = keys.genesis(Committee::new(validators), "any", model, Timestamp(0));
    Findings {
        certified: Header { height: Height(9), ..genesis.header() },
        slot: Some(Slot { kind: SEAL, round: Round(2), sequence: Sequence(9) }),
        anchor: view(0, 9, 0, 9).engine.frontier,
        certificates: Vec::new(),
        signers: EpochChain::new(&genesis).signers(EpochNumber(1)).unwrap(),
        epochs: EpochChain::new(&genesis),
        holder: ValidatorId(0),
        linked: Signers::clone(EpochChain::new(&genesis).current()),
        views,
        answering: Vec::new(),
        unproved: Vec::new(),
        strays: Vec::new(),
        disputed: Vec::new(),
        lost: Vec::new(),
        memories: Vec::new(),
        checkpoint: None,
        carried_out: None,
        accounts: vec![1],
        past_remembered_under: vec![FaultModel::Crash, FaultModel::Byzantine],
        receipted: Vec::new(),
        orders: Vec::new(),
        kept_seats: Vec::new(),
        stated_overseer: None,
        named: None,
    }
}

fn risk_of(findings: &Findings) -> Risk {
    findings.risk(findings.draft(false, 0).base)
}

#[test]
fn a_decision_keeps_a_higher_seal_behind_an_older_certificate_unless_its_fork_has_lost() {
    let base_with_a_laggards_seal_in = |round| {
        let views = vec![view(0, 9, 0, 9), view(1, 8, round, 10)];
        findings(4, FaultModel::Byzantine, views).draft(false, 0).base.height
    };
    assert_eq!([1, 2, 3].map(base_with_a_laggards_seal_in), [9, 10, 10].map(Height));
}

/// Tries every quorum that may have sealed a later block.
#[test]
fn a_rollback_is_ruled_out_exactly_when_no_liars_could_hide_a_block() {
    for (validators, model) in (1..=10).flat_map(|n| [(n, FaultModel::Byzantine), (n, FaultModel::Crash)]) {
        let committee = Committee::new(validators);
        let liars = if model == FaultModel::Byzantine { committee.liars_max() } else { 0 };
        for answering in 1..=validators as u16 {
            let quorums =
                (0u32..1 << validators).filter(|set| set.count_ones() as usize == committee.quorum(model));
            let must_lie = quorums.map(|set| (set % (1 << answering)).count_ones() as usize).min().unwrap();
            let expected = match must_lie {
                0 => Risk::Open,
                _ if must_lie <= liars => Risk::Liars,
                _ => Risk::RuledOut,
            };
            let views = (0..answering).map(|validator| view(validator, 9, 0, 9)).collect();
            assert_eq!(risk_of(&findings(validators, model, views)), expected, "{answering} of {validators}");
        }
    }
}

#[test]
fn a_seal_that_the_base_may_be_a_rival_of_is_no_witness() {
    let with_last_seal_in = |round| {
        risk_of(&findings(
            5,
            FaultModel::Byzantine,
            vec![view(0, 9, 0, 9), view(1, 9, 2, 10), view(2, 9, round, 10)],
        ))
    };
    assert_eq!([2, 3].map(with_last_seal_in), [Risk::RuledOut, Risk::Liars]);
    assert_eq!(
        risk_of(&findings(4, FaultModel::Crash, vec![view(0, 9, 0, 9), view(1, 9, 2, 10)])),
        Risk::Liars
    );
}

#[test]
fn a_sealed_switch_to_a_crash_epoch_is_judged_by_that_epochs_quorum() {
    let with = |turn| {
        let mut views = vec![view(3, 9, 2, 10), view(4, 9, 0, 9)];
        views[0].engine.turn = turn;
        risk_of(&findings(5, FaultModel::Byzantine, views))
    };
    assert_eq!(
        [None, Some(Turn::Next), Some(Turn::Sealed)].map(with),
        [Risk::Liars, Risk::Liars, Risk::Open]
    );
}

#[test]
fn a_decision_that_leaves_a_crash_epoch_waits_for_the_exit_quorum() {
    for turn in [Turn::Next, Turn::Sealed] {
        let is_sound = |running| {
            let mut views: Vec<_> = (0..running).map(|validator| view(validator, 9, 2, 10)).collect();
            for view in &mut views {
                (view.engine.turn, view.engine.phase) =
                    (Some(turn), Phase::Following { reason: String::new() });
            }
            let findings = findings(7, FaultModel::Crash, views);
            findings.require_sound(&findings.draft(true, 0)).is_ok()
        };
        assert_eq!([5, 6].map(is_sound), [false, true]);
    }
}

#[test]
fn own_disks_rule_no_rollback_out_if_a_raft_majority_may_have_recovered_without_them() {
    let with_attesting_empty_disks = |count: u16| {
        let mut views: Vec<_> = (1..5).map(|validator| view(validator, 9, 0, 9)).collect();
        for (place, view) in (0..).zip(&mut views[..2]) {
            (view.engine.phase, view.engine.attests) =
                (Phase::Following { reason: String::new() }, place < count);
        }
        let epochs = findings(5, FaultModel::Crash, Vec::new()).epochs;
        risk_of(&Findings { epochs, ..findings(5, FaultModel::Byzantine, views) })
    };
    assert_eq!([0, 1].map(with_attesting_empty_disks), [Risk::Open, Risk::Liars]);
}

#[test]
fn a_validator_that_has_not_proved_its_height_is_not_passed_over() {
    let following = |validator| {
        let mut view = view(validator, 9, 0, 9);
        view.engine.phase = Phase::Following { reason: String::new() };
        view
    };
    let mut findings = findings(4, FaultModel::Byzantine, (0..3).map(following).collect());
    findings.views.iter_mut().for_each(|view| view.engine.frontier.block = findings.certified.hash());
    assert!(findings.require_sound(&findings.draft(true, 0)).is_ok());
    findings.unproved.push(ValidatorId(3));
    assert!(findings.require_sound(&findings.draft(true, 0)).is_err());
}

#[test]
fn one_validators_word_retires_few_account_numbers_and_that_of_two_any() {
    let next_with = |accounts: [u32; 3]| {
        let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
        findings.accounts = accounts.into();
        findings.draft(true, 0).undone.next_account - ACCOUNTS_UNSEEN
    };
    let claims = [[500, 100, 100], [u32::MAX, 100, 100], [9_000_000, 9_000_000, 100]];
    assert_eq!(claims.map(next_with), [500, 100 + ACCOUNTS_ON_HEARSAY_MAX, 9_000_000]);
}

#[test]
fn a_count_of_accounts_that_is_not_believed_is_left_to_the_members() {
    let is_known = |accounts: [u32; 3]| {
        let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
        findings.accounts = accounts.into();
        findings.require_numbers_known(&findings.draft(true, 0)).is_ok()
    };
    let claims = [[500, 100, 100], [9_000_000, 100, 100], [9_000_000, 9_000_000, 100]];
    assert_eq!(claims.map(is_known), [true, false, true]);
}

#[test]
fn account_numbers_are_not_taken_on_trust_where_the_decision_leaves_raft() {
    let is_known = |turn| {
        let mut findings = findings(7, FaultModel::Crash, vec![view(0, 9, 2, 10)]);
        (findings.views[0].engine.turn, findings.past_remembered_under) = (turn, vec![FaultModel::Crash]);
        findings.require_numbers_known(&findings.draft(true, 0)).is_ok()
    };
    assert_eq!([None, Some(Turn::Next), Some(Turn::Sealed)].map(is_known), [true, false, false]);
}

/// Of six that it names, 0 votes, 1 has yet to, 2 is in an earlier epoch, 3 has restarted, 4 has another key, and 5 is silent.
#[test]
fn a_decision_is_given_to_all_that_it_may_yet_readmit() {
    let mut findings = findings(7, FaultModel::Byzantine, (0..6).map(|its| view(its, 9, 0, 9)).collect());
    let decision = findings.draft(true, 0);
    for view in &mut findings.views {
        let engine = &mut view.engine;
        (engine.epoch, engine.key) = (findings.signers.epoch, None);
        match view.validator.0 {
            0 => continue,
            2 => {
                engine.epoch = EpochNumber(0);
                continue;
            }
            3 => engine.start = start_id(77),
            4 => engine.key = Some(findings.signers.keys[0]),
            _ => {}
        }
        engine.phase = Phase::Following { reason: String::new() };
    }
    findings.views.pop();
    assert_eq!(findings.stragglers(&decision), [1, 2, 5].map(ValidatorId));
}

#[test]
fn a_decision_must_state_the_risk_that_the_answers_leave() {
    let findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9), view(1, 9, 0, 9)]);
    let decision = findings.draft(false, 0);
    assert!(decision.trusts_answers && findings.require_risk_taken(&decision).is_ok());
    assert!(findings.require_risk_taken(&Decision { trusts_answers: false, ..decision }).is_err());
}

#[test]
fn a_liar_that_says_it_has_sealed_the_decision_hides_no_risk() {
    let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
    let decision = findings.draft(false, 0);
    findings.views[0].engine.frontier.proposal = decision.proposal().id();
    assert!(findings.require_risk_taken(&decision).is_err());
    assert!(findings.require_fit_to_send(&decision).is_ok());
    findings.receipted.push(Header { height: Height(10), ..findings.certified.clone() });
    assert!(findings.require_fit_to_send(&decision).is_err());
}

#[test]
fn a_decision_that_goes_back_from_raft_waits_for_the_exit_quorum() {
    let is_sound = |running| {
        let mut views: Vec<_> = (0..running).map(|validator| view(validator, 9, 2, 10)).collect();
        views.iter_mut().for_each(|view| view.engine.phase = Phase::Following { reason: String::new() });
        let lost = vec![findings(7, FaultModel::Crash, Vec::new()).epochs];
        let findings = Findings { lost, ..findings(7, FaultModel::Byzantine, views) };
        let decision = findings.draft(true, 0);
        assert!(decision.undone.crash_epoch);
        findings.require_sound(&decision).is_ok()
    };
    assert_eq!([5, 6].map(is_sound), [false, true]);
}

/// Three machines of five that come back from images answer as if they had forgotten nothing.
#[test]
fn a_rollback_is_recorded_with_its_numbers_even_if_the_answers_rule_one_out() {
    let findings = findings(5, FaultModel::Byzantine, (0..3).map(|its| view(its, 9, 0, 9)).collect());
    let decision = findings.draft(true, 100_000);
    assert_eq!(risk_of(&findings), Risk::RuledOut);
    assert_eq!((decision.accepts_loss, decision.undone.next_account), (true, 100_000));
}

#[test]
fn one_validators_higher_seal_is_the_base_only_if_it_proves_that_the_lower_ones_lie_under_it() {
    let is_sound = |is_rival: bool| {
        let mut findings =
            findings(4, FaultModel::Byzantine, vec![view(0, 9, 2, 10), view(1, 9, 0, 9), view(2, 9, 7, 11)]);
        let child = |parent: &Header, tag| Header {
            height: parent.height.next(),
            parent: parent.hash(),
            state_root: Digest([tag; 32]),
            ..parent.clone()
        };
        let (sealed, between) = (child(&findings.certified, 0), child(&findings.certified, is_rival.into()));
        let paths = [vec![sealed], vec![findings.certified.clone()], vec![child(&between, 0), between]];
        for (View { engine, .. }, path) in findings.views.iter_mut().zip(paths) {
            (engine.frontier.block, engine.frontier.proposal) = (path[0].hash(), path[0].hash());
            engine.sealed_headers = path.iter().map(|header| hex::encode(encode(header))).collect();
            engine.phase = Phase::Following { reason: String::new() };
        }
        findings.require_sound(&findings.draft(false, 0)).is_ok()
    };
    assert_eq!([false, true].map(is_sound), [true, false]);
}

/// The next member's number in a draft, if so many `sealers` show a half-sealed rollback that makes it 5.
fn next_member_with(sealers: usize) -> u16 {
    let mut findings = findings(4, FaultModel::Byzantine, (0..4).map(|its| view(its, 9, 0, 9)).collect());
    let rollback = Rollback {
        sealed: None,
        salvage: Salvage::default(),
        decision: Digest::ZERO,
        next_account: 0,
        next_member: 5,
        supersedes: Vec::new(),
        version: None,
    };
    let mut next = findings.epochs.current().config.clone();
    next.follow_by(&next.clone(), &Digest::ZERO, Some(Recovery { rollback: Some(rollback) }));
    let sealed = Header { next_epoch: Some(next.into()), ..findings.certified.clone() };
    for view in findings.views.iter_mut().take(sealers) {
        view.engine.sealed_headers = vec![hex::encode(encode(&sealed))];
    }
    findings.draft(true, 0).undone.next_member
}

#[test]
fn a_draft_covers_a_half_sealed_rollback_unless_liars_alone_may_have_sealed_it() {
    assert_eq!([1, 2].map(next_member_with), [4, 5]);
}

/// A known issue. The one sealer is honest, but a liar could say the same of a rollback that nobody has approved.
#[test]
#[should_panic(expected = "validators refuse the draft")]
fn known_bug_another_drafter_does_not_cover_a_rollback_that_very_few_have_sealed() {
    assert_eq!(next_member_with(1), 5, "validators refuse the draft");
}

/// A decision that ends two epochs names the same generations twice, so the certified chain has passed those already.
#[test]
fn a_draft_covers_a_half_sealed_rollback_that_supersedes_a_generation_again() {
    let mut findings = findings(4, FaultModel::Byzantine, (0..4).map(|its| view(its, 9, 0, 9)).collect());
    let mut first = findings.draft(true, 0);
    first.undone.generations = vec![GenerationMark([7; 8])];
    let (epoch, parent, keys) = (findings.epochs.current(), Digest([1; 32]), TestNetwork::new(1, 1, 0));
    let mut next = EpochConfig { number: epoch.epoch.next(), ..epoch.config.clone() };
    next.follow_by(&epoch.config, &parent, first.proposal().recovery());
    let (generation, next_epoch) = (epoch.config.generation, Some(next.into()));
    let header = Header { parent, epoch: epoch.epoch, generation, next_epoch, ..findings.certified.clone() };
    let slot = Slot { kind: SEAL, round: first.round(), sequence: Sequence(1) };
    let statement = Statement { slot, subject: parent, claim: epoch.claim_of(&header) };
    let seal = |its| (its, epoch.sign(its, &keys.key(TestKey::Validator(its)), statement).signature);
    let certificate = Quorum { statement, signatures: [0, 1, 2].map(ValidatorId).map(seal).into() };
    for view in findings.views.iter_mut().take(2) {
        view.engine.sealed_headers = vec![hex::encode(encode(&header))];
    }
    findings.epochs = findings.epochs.branch(&[Handoff { header, certificate }]).unwrap();
    assert!(findings.draft(true, 0).rollback().unwrap().covers(&first.rollback().unwrap()));
}

/// Validator 2 names block 11, and shows no headers for it.
fn beside_a_bare_seal() -> Findings {
    let mut views = vec![view(0, 9, 0, 9), view(1, 9, 0, 9), view(2, 9, 2, 11), view(3, 9, 0, 9)];
    views.iter_mut().for_each(|view| view.engine.phase = Phase::Following { reason: String::new() });
    views[2].engine.frontier.proposal = Digest([11; 32]);
    views[2].engine.frontier.block = Digest([11; 32]);
    findings(4, FaultModel::Byzantine, views)
}

/// A known issue. The only honest holder of a block with receipts could give the same answer.
#[test]
#[should_panic(expected = "the decision builds on it")]
fn known_bug_one_liar_has_a_decision_build_on_a_block_that_nobody_can_fetch() {
    let findings = beside_a_bare_seal();
    let decision = findings.draft(false, 0);
    assert!(
        decision.base.height == Height(9) || findings.require_sound(&decision).is_err(),
        "the decision builds on it"
    );
}

/// The proof of an order in block 10.
fn proof_of(findings: &Findings, member: ValidatorId, order: MemberOrder) -> Step {
    let height = Height(10);
    let content = Content {
        id: SubmissionId::new(Timestamp(0), &[0; 10]),
        terms: Terms::of(Generation::first(findings.epochs.network())),
        name: None,
        action: Action::Member { member, order },
    };
    let submission = Submission { key: PublicKey([7; 32]), signature: Signature([0; 64]), content };
    let entry = Entry { submission, index: 0, outcomes: vec![Outcome::Settled] };
    // Proofs are checked as they are gathered, so any certificate will do.
    let certificate = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let headers = vec![Header { height, ..findings.certified.clone() }];
    Step::Order(Box::new(OrderProof {
        finality: Finality { headers, certificate, tie: CheckpointTie::default() },
        inclusion: Inclusion { height, position: 0, entry, path: Vec::new() },
    }))
}

#[test]
fn a_freeze_is_kept_although_a_block_of_its_height_is_sealed() {
    let mut findings = findings(4, FaultModel::Byzantine, (0..3).map(|its| view(its, 9, 2, 10)).collect());
    findings.signers.version = FormatVersion::V4;
    let (member, account) = (ValidatorId(0), AccountId(0));
    findings.orders.push(proof_of(&findings, member, MemberOrder::FreezeAccount { account, frozen: true }));
    let decision = findings.draft(true, 0);
    assert_eq!(decision.base.height, Height(10));
    assert_eq!(decision.undone.salvage.orders, [(member, StandingOrder::Freeze { account })]);
}

/// The restrictions of a removed overseer stay in force, and the rollback undoes them.
#[test]
fn a_rollback_keeps_no_removal_of_the_overseer() {
    let is_sound = |overseer| {
        let mut findings = base::stalled(4, FaultModel::Byzantine).naming_overseer(overseer);
        let motion = RegistryMotion { number: 0, change: RegistryChange::Overseer { member: None } };
        let order = RegistryOrder::Move(Approved { motion, approvals: Vec::new() });
        findings.orders.push(proof_of(&findings, ValidatorId(0), MemberOrder::Registry(order.into())));
        findings.require_sound(&findings.draft(true, 0)).is_ok()
    };
    assert_eq!([None, Some(ValidatorId(3))].map(is_sound), [false, true]);
}

/// Member 0 has given these orders, and only replaced keys prove them.
fn with_doubted(orders: Vec<MemberOrder>) -> Findings {
    let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
    findings.signers.version = FormatVersion::V4;
    for order in orders {
        let Step::Order(proof) = proof_of(&findings, ValidatorId(0), order) else { unreachable!() };
        findings.orders.push(Step::Doubted(proof));
    }
    findings
}

#[test]
fn replaced_keys_neither_lift_a_freeze_nor_give_an_account_a_key() {
    let (member, [frozen, rekeyed]) = (ValidatorId(0), [0, 4].map(AccountId));
    let mut findings = with_doubted(vec![
        MemberOrder::FreezeAccount { account: frozen, frozen: false },
        MemberOrder::RekeyAccount { account: rekeyed, key: PublicKey([7; 32]) },
    ]);
    let freeze = proof_of(&findings, member, MemberOrder::FreezeAccount { account: frozen, frozen: true });
    findings.orders.insert(0, freeze);
    let freezes = [frozen, rekeyed].map(|account| (member, StandingOrder::Freeze { account }));
    assert_eq!(findings.draft(true, 0).undone.salvage.orders, freezes);
}

#[test]
fn replaced_keys_do_not_lift_a_freeze_that_only_they_prove() {
    let account = AccountId(0);
    let findings =
        with_doubted([true, false].map(|frozen| MemberOrder::FreezeAccount { account, frozen }).into());
    assert_eq!(
        findings.draft(true, 0).undone.salvage.orders,
        [(ValidatorId(0), StandingOrder::Freeze { account })]
    );
}

/// Members who sign a decision by hand could otherwise activate a version that no motion has.
#[test]
fn a_decision_that_names_a_version_after_5_which_was_never_active_is_not_borne_out() {
    let mut views = Vec::from_iter((0..4).map(|its| view(its, 9, 0, 9)));
    views.iter_mut().for_each(|view| view.engine.phase = Phase::Following { reason: String::new() });
    let mut findings = findings(4, FaultModel::Byzantine, views);
    findings.views.iter_mut().for_each(|view| view.engine.frontier.block = findings.certified.hash());
    findings.signers.version = FormatVersion::V3;
    let mut decision = findings.draft(true, 0);
    assert!(findings.require_sound(&decision).is_ok());
    decision.undone.version = Some(FormatVersion::V5.next());
    assert!(findings.require_sound(&decision).is_err());
}

/// A liar with stolen keys could show the same proof for a record of its own making. Until the member resumes, the record of the
/// backups lets no client read or pay.
#[test]
fn a_record_that_only_replaced_keys_prove_is_listed_for_its_member_to_repeat() {
    let record = Contact { client_certificates: Some(Vec::new()), ..Contact::default() };
    let findings = with_doubted(vec![MemberOrder::PostContact(record.into())]);
    let decision = findings.draft(true, 0);
    assert!(decision.undone.salvage.orders.is_empty());
    assert!(findings.text(&decision).contains("not kept    member 0 has posted"));
}

/// Member 1 has replaced its first operator key before the backups, and has gone back to it after them.
#[test]
fn a_rollback_keeps_a_return_to_an_earlier_operator_key() {
    let mut findings = findings(4, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
    findings.signers.version = FormatVersion::V4;
    let (keys, first) = (TestNetwork::new(1, 1, 0), findings.epochs.operators()[1]);
    let with_key = |chain: &EpochChain, key| {
        let (epoch, parent) = (chain.current(), Digest([1; 32]));
        let mut next = EpochConfig { number: epoch.epoch.next(), ..epoch.config.clone() };
        next.operators[1] = key;
        next.follow_by(&epoch.config, &parent, None);
        let header = Header {
            height: Height(epoch.epoch.0 * 8),
            parent,
            epoch: epoch.epoch,
            generation: epoch.config.generation,
            next_epoch: Some(next.into()),
            ..findings.certified.clone()
        };
        let slot = Slot { kind: SEAL, round: Round(0), sequence: Sequence(1) };
        let statement = Statement { slot, subject: parent, claim: epoch.claim_of(&header) };
        let seal = |its| (its, epoch.sign(its, &keys.key(TestKey::Validator(its)), statement).signature);
        let certificate = Quorum { statement, signatures: [0, 1, 2].map(ValidatorId).map(seal).into() };
        chain.branch(&[Handoff { header, certificate }]).unwrap()
    };
    let kept = with_key(&findings.epochs, SecretKey::from_seed(&[9; 32]).public_key());
    (findings.lost, findings.epochs) = (vec![with_key(&kept, first)], kept);
    assert_eq!(findings.draft(true, 0).undone.salvage.operator_keys, [(ValidatorId(1), first)]);
}

/// Every member has posted the longest lists. Member 0 has frozen account 0, and replaced 1,000 keys. The last replaces one.
#[test]
fn no_members_orders_crowd_out_a_freeze_or_let_a_replaced_key_pay() {
    let mut findings = findings(49, FaultModel::Byzantine, vec![view(0, 9, 0, 9)]);
    findings.signers.version = FormatVersion::V4;
    let (list, key) = (Some(vec![Digest::ZERO; limits::CERTIFICATES_MAX]), PublicKey([7; 32]));
    let record = Contact { api_certificates: list.clone(), client_certificates: list, ..Contact::default() };
    let posts = (0..48).map(|member| (member, MemberOrder::PostContact(record.clone().into())));
    let rekey =
        |n| (if n == 1000 { 48 } else { 0 }, MemberOrder::RekeyAccount { account: AccountId(n), key });
    let freeze = (0, MemberOrder::FreezeAccount { account: AccountId(0), frozen: true });
    let orders = posts.chain((0..=1000).map(rekey)).chain([freeze]);
    findings.orders = orders.map(|(member, order)| proof_of(&findings, ValidatorId(member), order)).collect();

    let salvage = findings.draft(true, 0).undone.salvage;
    assert!(encode(&salvage).len() <= limits::SALVAGE_BYTES_MAX);
    let has = |order: StandingOrder| salvage.orders.iter().any(|(_, its)| *its == order);
    let fate = |n| {
        let account = AccountId(n);
        (has(StandingOrder::Freeze { account }), has(StandingOrder::Rekey { account, key }))
    };
    assert!(fate(0).0 && fate(1000) == (false, true));
    assert!((1..1000).map(fate).all(|(is_frozen, has_key)| is_frozen != has_key));
    assert!(has(StandingOrder::Post(record)));
}

/// Lost blocks have replaced three of the four founders, one by one.
#[test]
fn a_rollback_leaves_enough_members_to_admit_another() {
    let findings = findings(4, FaultModel::Byzantine, Vec::new());
    let leavers = [1, 2, 3].map(|member| Leaver { member: ValidatorId(member), successor: None });
    let kept = findings.leavers_spared(
        leavers.into(),
        Vec::from_iter((0..4).map(ValidatorId)),
        FaultModel::Byzantine,
    );
    assert_eq!(kept, leavers[..2]);
}

/// Three of five run under `raft`, and the leaver is one of them. The other two are no majority of four.
#[test]
fn a_rollback_brings_back_a_leaver_that_its_quorum_needs_only_by_the_drafters_wish() {
    let member = ValidatorId(2);
    let draft = |kept_seats: &[ValidatorId]| {
        let mut views = Vec::from_iter((0..3).map(|its| view(its, 9, 0, 9)));
        views.iter_mut().for_each(|view| view.engine.versions.runs = FormatVersion::NEWEST);
        let mut findings = findings(5, FaultModel::Crash, views).keeping_seats(kept_seats);
        findings.certified.epoch = findings.signers.epoch;
        let motion =
            MembershipMotion { number: 0, member, change: MembershipChange::Retire { successor: None } };
        let order = MemberOrder::ChangeMembers(Approved { motion, approvals: Vec::new() }.into());
        findings.orders.push(proof_of(&findings, ValidatorId(0), order));
        let decision = findings.draft(true, 0);
        let is_sound = findings.require_enough_validators(&decision).is_ok();
        (decision.undone.salvage.leavers.len(), decision.undone.kept_seats, is_sound)
    };
    assert_eq!([draft(&[]), draft(&[member])], [(1, vec![], false), (0, vec![member], true)]);
}

/// All five validators answer, and none remembers the end of the epoch in which member 0 has given this order.
fn salvage_before_the_handoff_of(order: MemberOrder) -> Salvage {
    let mut findings = findings(5, FaultModel::Byzantine, (0..5).map(|its| view(its, 9, 0, 9)).collect());
    (findings.signers.version, findings.certified.epoch) = (FormatVersion::V4, findings.signers.epoch);
    findings.orders.push(proof_of(&findings, ValidatorId(0), order));
    findings.draft(true, 0).undone.salvage
}

#[test]
fn a_rollback_keeps_a_retirement_that_was_waiting_for_its_epoch_to_end() {
    let (member, successor) = (ValidatorId(3), Some(ValidatorId(1)));
    let motion = MembershipMotion { number: 0, member, change: MembershipChange::Retire { successor } };
    let order = MemberOrder::ChangeMembers(Approved { motion, approvals: Vec::new() }.into());
    assert_eq!(salvage_before_the_handoff_of(order).leavers, [Leaver { member, successor }]);
}

#[test]
fn a_rollback_keeps_a_validator_key_that_was_waiting_for_its_epoch_to_end() {
    let (member, key) = (ValidatorId(0), SecretKey::from_seed(&[9; 32]));
    let order = MemberOrder::rekey_validator(&Digest::ZERO, member, &key);
    assert_eq!(salvage_before_the_handoff_of(order).validator_keys, [(member, key.public_key())]);
}

#[test]
fn a_rollback_keeps_an_operator_key_that_was_waiting_for_its_epoch_to_end() {
    let (member, key) = (ValidatorId(3), SecretKey::from_seed(&[9; 32]).public_key());
    let motion = OperatorChange { number: 0, member, key };
    let order = MemberOrder::ChangeOperator(Approved { motion, approvals: Vec::new() }.into());
    assert_eq!(salvage_before_the_handoff_of(order).operator_keys, [(member, key)], "the new key is undone");
}

#[test]
fn a_rollback_lists_an_activation_that_is_pending_at_its_base() {
    let is_listed = |needed, accepts_loss| {
        let mut views = vec![view(0, 9, 0, 9)];
        let (active, runs) = (FormatVersion::NEWEST, FormatVersion::NEWEST.next());
        views[0].engine.versions = Versions { active, runs, ready: Vec::new(), needed };
        let findings = findings(4, FaultModel::Byzantine, views);
        findings.text(&findings.draft(accepts_loss, 0)).contains(&format!("version {runs} is pending"))
    };
    assert_eq!(
        [is_listed(Some(4), true), is_listed(None, true), is_listed(Some(4), false)],
        [true, false, false]
    );
}

/// A rollback that keeps this is certified, and validator 1 alone has sealed the block that repeats it in the next epoch.
fn draft_covers_the_follow_up_of(salvage: Salvage) -> bool {
    let mut findings = findings(4, FaultModel::Byzantine, (0..4).map(|its| view(its, 9, 0, 9)).collect());
    findings.signers.version = FormatVersion::V4;
    let mut first = findings.draft(true, 0);
    let (generations, version) = (vec![GenerationMark([7; 8])], Some(FormatVersion::V4));
    first.undone = Undone { generations, version, salvage: salvage.clone(), ..first.undone };
    let (epoch, parent, keys) = (findings.epochs.current(), Digest([1; 32]), TestNetwork::new(1, 1, 0));
    let mut next = EpochConfig { number: epoch.epoch.next(), ..epoch.config.clone() };
    next.follow_by(&epoch.config, &parent, first.proposal().recovery());
    let (generation, next_epoch) = (epoch.config.generation, Some(next.into()));
    let header = Header { parent, epoch: epoch.epoch, generation, next_epoch, ..findings.certified.clone() };
    let slot = Slot { kind: SEAL, round: first.round(), sequence: Sequence(1) };
    let statement = Statement { slot, subject: parent, claim: epoch.claim_of(&header) };
    let seal = |its| (its, epoch.sign(its, &keys.key(TestKey::Validator(its)), statement).signature);
    let certificate = Quorum { statement, signatures: [0, 1, 2].map(ValidatorId).map(seal).into() };
    let handoff = Handoff { header: header.clone(), certificate };
    findings.epochs = findings.epochs.branch(std::slice::from_ref(&handoff)).unwrap();
    (findings.certified, findings.orders) = (header, vec![Step::Rollback(handoff.into(), salvage)]);
    findings.views[1] = view(1, 9, first.round().0, 10);
    findings.draft(true, 0).rollback().unwrap().covers(&first.rollback().unwrap())
}

/// A known issue. One validator's word does not make the drafter repeat a rollback.
#[test]
#[should_panic(expected = "validators refuse the draft")]
fn known_bug_no_draft_covers_the_follow_up_of_a_certified_rollback_that_one_validator_has_sealed() {
    let orders = vec![(ValidatorId(0), StandingOrder::Freeze { account: AccountId(0) })];
    let is_covered = draft_covers_the_follow_up_of(Salvage { orders, ..Salvage::default() });
    assert!(is_covered, "validators refuse the draft");
}

/// A known issue. The drafter would take a key that it repeats for one that its validator does not run with yet.
#[test]
#[should_panic(expected = "validators refuse the draft")]
fn known_bug_no_draft_covers_the_follow_up_of_a_rollback_that_has_kept_a_members_key() {
    let validator_keys = vec![(ValidatorId(3), PublicKey([7; 32]))];
    let is_covered = draft_covers_the_follow_up_of(Salvage { validator_keys, ..Salvage::default() });
    assert!(is_covered, "validators refuse the draft");
}

/// Validators build on a sealed rollback only for a decision that accepts one too.
#[test]
fn a_draft_without_a_rollback_is_refused_on_a_half_sealed_rollback() {
    let mut findings = findings(4, FaultModel::Byzantine, (0..4).map(|its| view(its, 9, 0, 9)).collect());
    let (first, mut next) = (findings.draft(true, 0), findings.epochs.current().config.clone());
    next.follow_by(&next.clone(), &Digest::ZERO, first.proposal().recovery());
    let sealed = Header { height: Height(10), next_epoch: Some(next.into()), ..findings.certified.clone() };
    for its in [0, 1] {
        let mut sealer = view(its, 9, first.round().0, 10);
        sealer.engine.frontier.block = sealed.hash();
        sealer.engine.sealed_headers = vec![hex::encode(encode(&sealed))];
        sealer.engine.phase = Phase::Following { reason: String::new() };
        findings.views[usize::from(its)] = sealer;
    }
    assert!(findings.require_sound(&findings.draft(false, 0)).is_err(), "the draft passes");
}

/// Every disk ends with block 9 or before, and a lost epoch had so many new `keys`. So many validators hold that block.
fn older_than_the_keys(keys: u8, holders: u16) -> Findings {
    let mut findings = findings(4, FaultModel::Byzantine, (0..4).map(|its| view(its, 8, 0, 8)).collect());
    findings.certified.epoch = EpochNumber(1);
    findings.lost = vec![chains::tests::answer(20, 0, keys).chain];
    for validator in 0..holders {
        let mut holder = view(validator, 9, 0, 9);
        holder.engine.frontier.block = findings.certified.hash();
        findings.views[usize::from(validator)] = holder;
    }
    findings
}

#[test]
fn a_backup_that_only_replaced_keys_certify_needs_more_holders_than_can_lie() {
    let passes = |keys, holders| older_than_the_keys(keys, holders).require_witnesses().is_ok();
    assert!(!passes(2, 1), "the forgery passes");
    assert!(passes(2, 2) && passes(1, 1));
}

#[test]
fn a_decision_on_such_a_backup_names_its_holders_to_every_approver() {
    use switchyard_motions::Business;

    let findings = older_than_the_keys(2, 1);
    let named = findings.draft(true, 0);
    assert!(named.describe().contains("rest on the word of: 0"));
    let mut silent = named.clone();
    silent.undone.sole_holders.clear();
    assert_ne!(encode(&silent), encode(&named));
    assert_eq!([named, silent].map(|its| findings.bears_out(&its)), [true, false]);
}
