//! The modules never ask the guard for a second statement in a slot, so only these tests show that it refuses.

use switchyard_types::*;

use super::guard::Guard;

const KEYS: TestNetwork = TestNetwork::new(1, 4, 1);
const ME: ValidatorId = ValidatorId(2);

struct Signer {
    epochs: EpochChain,
    guard: Guard,
}

impl Signer {
    fn new(high_water: &[Statement]) -> Self {
        let epochs =
            EpochChain::new(&KEYS.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0)));
        let guard = Guard::new(ME, KEYS.key(TestKey::Validator(ME)), *epochs.network(), high_water);
        Self { epochs, guard }
    }

    fn sign(&mut self, statement: Statement) -> Option<Vote> {
        self.guard.sign(self.epochs.current(), statement).map(Verified::into_inner)
    }
}

fn statement(kind: u8, round: u64, sequence: u64) -> Statement {
    let slot = Slot { kind, round: Round(round), sequence: Sequence(sequence) };
    Statement { slot, subject: Digest([1; 32]), claim: Claim::None }
}

fn rival_of(statement: Statement) -> Statement {
    Statement { subject: Digest([2; 32]), ..statement }
}

#[test]
fn asking_twice_gives_the_same_true_vote() {
    let mut signer = Signer::new(&[]);
    let vote = signer.sign(statement(1, 0, 1)).unwrap();
    assert_eq!(signer.sign(vote.statement), Some(vote));
    assert!(vote.signer == ME && signer.epochs.current().check_votes(vec![vote]).is_ok());
}

#[test]
fn a_slot_takes_no_other_subject_or_claim() {
    let (mut signer, first) = (Signer::new(&[]), statement(1, 0, 1));
    signer.sign(first).unwrap();
    let claim = Claim::Lock { round: Round(0), sequence: Sequence(0) };
    assert_eq!((signer.sign(rival_of(first)), signer.sign(Statement { claim, ..first })), (None, None));
    for other_slot in [statement(2, 0, 1), statement(1, 1, 1), statement(1, 0, 2)] {
        assert!(signer.sign(rival_of(other_slot)).is_some());
    }
}

#[test]
fn slots_that_it_no_longer_remembers_stay_closed() {
    let mut signer = Signer::new(&[]);
    let signed: Vec<_> = (1..=2000).map(|sequence| statement(1, 0, sequence)).collect();
    signed.iter().for_each(|&statement| assert!(signer.sign(statement).is_some()));
    signed.iter().for_each(|&statement| assert_eq!(signer.sign(rival_of(statement)), None));
}

#[test]
fn after_a_restart_it_signs_nothing_new_up_to_the_highest_slot_of_each_kind() {
    let mut before = Signer::new(&[]);
    let signed = [statement(1, 0, 9), statement(1, 1, 5), statement(1, 1, 4), statement(2, 0, 3)];
    signed.iter().for_each(|&statement| assert!(before.sign(statement).is_some()));

    let mut after = Signer::new(&before.guard.high_water());
    signed.iter().for_each(|&statement| assert_eq!(after.sign(rival_of(statement)), None));
    assert_eq!(after.sign(signed[1]), before.sign(signed[1]));
    assert!(after.sign(statement(1, 1, 6)).is_some() && after.sign(statement(2, 0, 4)).is_some());
}

#[test]
fn a_quorum_exposes_only_a_vote_of_its_own_from_beyond_all_that_it_remembers() {
    let signer = Signer::new(&[statement(1, 0, 5)]);
    let is_exposed = |sequence, signers: [u16; 3]| {
        let (epoch, statement) = (signer.epochs.current(), statement(1, 0, sequence));
        let sign = |id| (id, epoch.sign(id, &KEYS.key(TestKey::Validator(id)), statement).signature);
        let quorum = Quorum { statement, signatures: signers.map(ValidatorId).map(sign).into() };
        signer.guard.has_forgotten(&epoch.check_quorum(quorum).unwrap())
    };
    assert!(is_exposed(6, [0, 1, 2]));
    assert!(!is_exposed(5, [0, 1, 2]) && !is_exposed(6, [0, 1, 3]));
}
