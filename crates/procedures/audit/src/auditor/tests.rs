use switchyard_types::{
    AccountId, Action, Batch, BatchRef, Committee, Content, FaultModel, Generation, Line, Operation, Outcome,
    Proposal, ProposalContent, Quorum, Round, SEAL, Slot, Statement, Submission, SubmissionId, Terms,
    TestKey, TestNetwork, Timestamp, Transfer, ValidatorId,
};

use super::*;

const TEST: TestNetwork = TestNetwork::new(1, 4, 100);

fn genesis() -> Genesis {
    TEST.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(1_000_000))
}

fn auditor(canonical: &[Header]) -> Auditor {
    Auditor::new(&genesis(), Scratch::new(genesis().id()).unwrap(), canonical.iter())
}

/// A chain with one block for each amount, and none for 0.
fn steps(amounts: &[u64]) -> Vec<Step> {
    steps_of(amounts, |transfer| Action::Transfers(vec![transfer]))
}

fn steps_of(amounts: &[u64], action: fn(Transfer) -> Action) -> Vec<Step> {
    let (Auditor { mut ledger, mut anchor, .. }, genesis) = (auditor(&[]), genesis());
    let step = |&amount: &u64| {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: String::new() };
        let id = SubmissionId::new(genesis.time, &[amount as u8; 10]);
        let content =
            Content { id, terms: Terms::of(Generation(genesis.id())), name: None, action: action(transfer) };
        let payment = Submission::sign(&genesis.id(), &TEST.key(TestKey::Account(AccountId(0))), content);
        let batches = Vec::from_iter((amount > 0).then(|| Batch::of(&[payment]).unwrap()));
        let proposal = Proposal::new(ProposalContent {
            parent: anchor.id,
            sequence: anchor.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: genesis.time,
            memo: Vec::new(),
            batches: batches
                .iter()
                .map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) })
                .collect(),
        });
        anchor = proposal.anchor();
        Step {
            execution: Arc::new(ledger.fetch_and_execute(&proposal, &batches).unwrap()),
            proposal,
            batches,
        }
    };
    amounts.iter().map(step).collect()
}

fn sealed(steps: &[Step]) -> Counted {
    let (epoch, last) = (EpochChain::new(&genesis()).current().clone(), steps.last().unwrap());
    let slot = Slot { kind: SEAL, round: Round(0), sequence: last.proposal.sequence };
    let claim = epoch.claim_of(steps.iter().rev().find_map(|step| step.execution.headers.last()).unwrap());
    let statement = Statement { slot, subject: last.proposal.id(), claim };
    let sign = |its| (its, epoch.sign(its, &TEST.key(TestKey::Validator(its)), statement).signature);
    let certificate = Quorum { statement, signatures: epoch.committee().validators().map(sign).collect() };
    SignedCommit(Commit { epoch: EpochNumber(1), steps: steps.to_vec(), certificate }).into()
}

#[test]
fn money_is_counted_at_the_last_block_of_the_audit_even_within_a_commit() {
    let steps = steps_of(&[1, 2], |transfer| {
        let mut line = Line { transfer, detail: Default::default() };
        line.detail.operation = Operation::Hold { until: Timestamp(900_000_000) };
        Action::Lines(vec![line])
    });
    let mut auditor = auditor(&[]);
    auditor.counted = Height(1)..=Height(1);
    auditor.apply(sealed(&steps)).unwrap();
    let text = auditor.money()[0].text();
    assert!(text.ends_with("a supply of 400, with 399 in balances and 1 held"), "{text}");
}

#[test]
fn another_validators_commit_may_begin_among_the_steps_that_were_applied() {
    let (mut auditor, steps) = (auditor(&[]), steps(&[1, 2, 3]));
    for commit in [&steps[..1], &steps[..1], &steps] {
        auditor.apply(sealed(commit)).unwrap();
    }
    assert_eq!((auditor.newest().height, auditor.totals.transfers), (Height(3), 3));
}

#[test]
fn a_commit_that_its_sender_has_altered_is_no_flaw_of_the_chain_and_leaves_no_trace() {
    let (mut auditor, steps) = (auditor(&[]), steps(&[1, 2]));
    let mut altered = steps.clone();
    Arc::make_mut(&mut altered[1].execution).outcomes[0] = Outcome::InsufficientFunds;
    assert!(matches!(auditor.apply(sealed(&altered)), Err(Flaw::Altered)));
    auditor.apply(sealed(&steps)).unwrap();
    assert_eq!(auditor.newest().height, Height(2));
}

#[test]
fn a_certified_chain_is_refused_if_another_is_known_to_be_canonical() {
    let (canonical, other) = (steps(&[1, 2]), steps(&[1, 3]));
    let mut auditor = auditor(&canonical[1].execution.headers);
    assert!(matches!(auditor.apply(sealed(&other)), Err(Flaw::OtherChain(Height(2)))));
    auditor.apply(sealed(&canonical)).unwrap();
}

#[test]
fn steps_without_blocks_give_way_to_those_of_the_canonical_chain() {
    let (canonical, given_up) = (steps(&[1, 2]), steps(&[1, 0, 0]));
    let mut auditor = auditor(&canonical[1].execution.headers);
    for commit in [&given_up[..2], &given_up, &canonical[1..]] {
        auditor.apply(sealed(commit)).unwrap();
    }
    assert_eq!(auditor.newest().height, Height(2));
}

#[test]
fn commits_that_are_checked_together_get_their_own_verdicts() {
    let commits = Vec::from_iter(steps(&[0, 1, 2]).chunks(2).map(|steps| sealed(steps).commit));
    let verdicts = |commits, network| {
        Vec::from_iter(SignedCommit::check_all(commits, &network).into_iter().map(Result::err))
    };
    assert!(matches!(verdicts(commits.clone(), genesis().id())[..], [None, None]));
    let for_another_network = verdicts(commits.clone(), Digest::ZERO);
    assert!(matches!(for_another_network[..], [Some(Unsound::BadSubmission), Some(Unsound::BadSubmission)]));
    let mut broken = commits;
    broken[1].steps[0].batches.clear();
    assert!(matches!(verdicts(broken, genesis().id())[..], [None, Some(Unsound::BrokenChain)]));
}

#[test]
fn only_the_block_that_a_recovery_has_built_on_needs_no_certificate() {
    let (mut auditor, steps) = (auditor(&[]), steps(&[1, 2]));
    let unsigned = |steps: &[Step]| {
        let mut counted = sealed(steps);
        counted.commit.certificate.signatures.clear();
        counted
    };
    auditor.bases = vec![steps[1].execution.headers[0].hash()];
    assert!(matches!(auditor.apply(unsigned(&steps[..1])), Err(Flaw::Certificate(_))));
    auditor.apply(unsigned(&steps)).unwrap();
    assert_eq!(auditor.newest().height, Height(2));
}
