//! Receipts and motions among 49, on a chain with true certificates.

use std::sync::Arc;
use std::time::{Duration, Instant};

use switchyard_ledger::Ledger;
use switchyard_types::limits::*;
use switchyard_types::*;

use crate::chain::*;

const KEYS: TestNetwork = TestNetwork::new(1, 8, 1_000_000);

pub fn among_49(protocol: &str, model: FaultModel) -> Genesis {
    KEYS.genesis(Committee::new(49), protocol, model, Timestamp(1_800_000_000_000_000))
}

/// Checking a motion's approvals takes 33 to 49 signatures, on the executor's one thread.
#[test]
fn a_proposal_of_lapsed_motions_executes_within_a_view_timeout() {
    let genesis = among_49("pbft", FaultModel::Byzantine);
    let (network, accounts) = (genesis.id(), (0..8).map(|id| genesis.account(AccountId(id)).unwrap()));
    let mut ledger = Ledger::new(&genesis, accounts);
    let motion = Motion { number: 0, switch: switch("hotstuff", 1_000_000), cancel: false };
    let approve =
        |member| (member, motion.approve(Generation::first(&network), &KEYS.key(TestKey::Operator(member))));
    let approvals = genesis.committee().validators().take(33).map(approve).collect();
    let order = MemberOrder::Switch(Box::new(ApprovedMotion { motion: motion.clone(), approvals }));
    let transfer = Action::Transfers(vec![transfer(0, 1, 1)]);
    let (mut parent, mut serial) = (EpochChain::new(&genesis).current().origin(), 0_u128);
    let mut time = |key: SecretKey, action: Action| {
        let mut sign = || {
            serial += 1;
            let id = SubmissionId::new(genesis.time, serial.to_be_bytes().last_chunk().unwrap());
            Submission::sign(
                &network,
                &key,
                Content {
                    id,
                    terms: Terms::of(Generation::first(&network)),
                    name: None,
                    action: action.clone(),
                },
            )
        };
        let each = BATCH_BYTES_MAX / encode(&sign()).len();
        let batches: Vec<_> =
            (0..16).map(|_| Batch::of(&(0..each).map(|_| sign()).collect::<Vec<_>>()).unwrap()).collect();
        let proposal = Proposal::new(ProposalContent {
            parent: parent.id,
            sequence: parent.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: genesis.time,
            memo: Vec::new(),
            batches: batches
                .iter()
                .map(|batch| BatchRef { id: batch.id(), source: ValidatorId(7) })
                .collect(),
        });
        parent = proposal.anchor();
        let began = Instant::now();
        let execution = ledger.execute(&proposal, &batches);
        let took = began.elapsed();
        assert_eq!(execution.outcomes.len(), 16 * each);
        took
    };
    let transfers = time(KEYS.key(TestKey::Account(AccountId(0))), transfer);
    let motions =
        time(KEYS.key(TestKey::Operator(ValidatorId(7))), Action::Member { member: ValidatorId(7), order });
    assert!(motions < 10 * transfers, "2 MiB of motions took {motions:?}, and of transfers {transfers:?}");
}

/// Keeps a true chain of certified blocks among 49.
pub struct Certified {
    pub genesis: Genesis,
    ledger: Ledger,
    pub epochs: EpochChain,
    /// By height.
    pub headers: Vec<Header>,
    anchor: Anchor,
    now: Timestamp,
}

impl Certified {
    pub fn new(genesis: Genesis) -> Self {
        let accounts = (0..8).map(|id| genesis.account(AccountId(id)).unwrap());
        let (ledger, epochs) = (Ledger::new(&genesis, accounts), EpochChain::new(&genesis));
        Self {
            anchor: epochs.current().origin(),
            now: genesis.time,
            headers: vec![genesis.header()],
            genesis,
            ledger,
            epochs,
        }
    }

    fn sign(&self, key: TestKey, action: Action) -> Submission {
        let content = Content {
            id: SubmissionId::new(self.now, &[0; 10]),
            terms: Terms::of(self.epochs.generation()),
            name: None,
            action,
        };
        Submission::sign(self.epochs.network(), &KEYS.key(key), content)
    }

    pub fn pay(&mut self) -> Receipt {
        self.now = self.now + Duration::from_millis(1);
        self.receipt(self.sign(TestKey::Account(AccountId(0)), Action::Transfers(vec![transfer(0, 1, 1)])))
    }

    fn order(&mut self, member: u16, order: MemberOrder) -> Receipt {
        let member = ValidatorId(member);
        self.now = self.now + Duration::from_secs(5);
        self.receipt(self.sign(TestKey::Operator(member), Action::Member { member, order }))
    }

    /// The block that orders the switch ends the epoch.
    fn switch_to(&mut self, protocol: &str) {
        let Header { motions: number, height, .. } = *self.ledger.certified();
        let motion = Motion { number, switch: switch(protocol, height.0 + 2), cancel: false };
        let approve = |member| {
            (
                member,
                motion
                    .approve(Generation::first(self.epochs.network()), &KEYS.key(TestKey::Operator(member))),
            )
        };
        let approvals = self.genesis.committee().validators().take(33).map(approve).collect();
        self.order(0, MemberOrder::Switch(Box::new(ApprovedMotion { motion, approvals })));
    }

    /// Its block ends the era.
    pub fn change_an_operator_key(&mut self, key: PublicKey) -> Receipt {
        let motion = OperatorChange { number: self.ledger.certified().motions, member: ValidatorId(48), key };
        let approve =
            |member| (member, motion.approve(self.epochs.generation(), &KEYS.key(TestKey::Operator(member))));
        let approvals = self.genesis.committee().validators().map(approve).take(48).collect();
        self.now = self.now + Duration::from_secs(3600);
        self.order(0, MemberOrder::ChangeOperator(Box::new(Approved { motion, approvals })))
    }

    /// Turns a true receipt into one that the genesis's first `signers` keys seal, with `change` to its header.
    pub fn forge(&self, mut receipt: Receipt, signers: usize, change: impl Fn(&mut Header)) -> Receipt {
        let header = &mut receipt.finality.headers[0];
        change(header);
        let epoch = EpochChain::new(&self.genesis).signers(header.epoch).unwrap();
        receipt.inclusion.height = header.height;
        receipt.finality.certificate = seal(&epoch, header, &self.anchor, signers);
        receipt
    }

    fn receipt(&mut self, submission: Submission) -> Receipt {
        let batches = vec![Batch::of(&[submission]).unwrap()];
        let proposal = Proposal::new(ProposalContent {
            parent: self.anchor.id,
            sequence: self.anchor.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: self.now,
            memo: Vec::new(),
            batches: vec![BatchRef { id: batches[0].id(), source: ValidatorId(0) }],
        });
        self.anchor = proposal.anchor();
        let step = Step { execution: Arc::new(self.ledger.execute(&proposal, &batches)), proposal, batches };
        let Block { header, mut entries } = step.blocks().remove(0);
        self.headers.push(header.clone());
        let epoch = self.epochs.current();
        let next = header.next_epoch.as_ref().map_or(epoch.model, |next| next.model);
        let certificate = seal(epoch, &header, &self.anchor, epoch.sealers_needed(next));
        let handoffs = self.epochs.handoffs().between(EpochNumber(1), header.epoch).to_vec();
        let commit = Commit { epoch: header.epoch, steps: vec![step], certificate };
        self.ledger.commit(&commit);
        if let Some(handoff) = commit.handoff() {
            self.epochs.extend(&handoff).unwrap();
            self.anchor = self.epochs.current().origin();
        }
        let inclusion =
            Inclusion { height: header.height, position: 0, entry: entries.remove(0), path: Vec::new() };
        Receipt { handoffs, finality: commit.finality(header.height).unwrap(), inclusion }
    }
}

/// With the genesis's keys of the first `signers`.
fn seal(epoch: &Signers, header: &Header, subject: &Anchor, signers: usize) -> Certificate {
    let slot = Slot { kind: SEAL, round: Round(0), sequence: subject.sequence };
    let statement = Statement { slot, subject: subject.id, claim: epoch.claim_of(header) };
    let sign =
        |signer| (signer, epoch.sign(signer, &KEYS.key(TestKey::Validator(signer)), statement).signature);
    Quorum { statement, signatures: epoch.committee().validators().take(signers).map(sign).collect() }
}

/// A Raft pilot ended at height 1. Its 25 keys may be 16 of today's liars' and 9 that were replaced long ago.
fn forged_after_a_pilot() -> (Certified, Receipt) {
    let mut chain = Certified::new(among_49("raft", FaultModel::Crash));
    let motion = Motion { number: 0, switch: switch("pbft", 2), cancel: false };
    let approve = |member| {
        (
            member,
            motion.approve(Generation::first(chain.epochs.network()), &KEYS.key(TestKey::Operator(member))),
        )
    };
    let approvals = chain.genesis.committee().validators().map(approve).collect();
    let (member, order) =
        (ValidatorId(0), MemberOrder::Switch(Box::new(ApprovedMotion { motion, approvals })));
    chain.receipt(chain.sign(TestKey::Operator(member), Action::Member { member, order }));
    let payment =
        chain.sign(TestKey::Account(AccountId(0)), Action::Transfers(vec![transfer(0, 1, u64::MAX)]));
    let mut receipt = chain.receipt(payment);
    assert_eq!(
        (chain.epochs.current().config.model, &receipt.inclusion.entry.outcomes[..]),
        (FaultModel::Byzantine, &[Outcome::InsufficientFunds][..])
    );

    (receipt.inclusion.entry.outcomes, receipt.inclusion.height) =
        (vec![Outcome::Settled], Height(1_000_000));
    let header = &mut receipt.finality.headers[0];
    (header.epoch, header.height, header.entries_root) =
        (EpochNumber(1), receipt.inclusion.height, receipt.inclusion.entry.hash());
    receipt.finality.certificate =
        seal(&chain.epochs.signers(EpochNumber(1)).unwrap(), header, &chain.anchor, 25);
    (chain, receipt)
}

#[test]
fn an_epoch_that_has_ended_certifies_no_later_height() {
    let (chain, receipt) = forged_after_a_pilot();
    // Both checkers hold the handoff that proves that epoch 1 ended at height 1.
    let (live, offline) =
        (receipt.finality.clone().check(&chain.epochs).is_ok(), receipt.check(&chain.genesis).is_ok());
    assert!(!live && !offline, "accepted by a client that knows epoch 2: {live}; by `verify`: {offline}");
}

/// A true receipt after one member has rejoined every 5 s for 96 minutes.
fn after_96_minutes_of_rejoins() -> (Certified, Receipt) {
    let mut chain = Certified::new(among_49("pbft", FaultModel::Byzantine));
    let validator = ValidatorId(48);
    for nonce in 0..96 * 12 {
        chain.now = chain.now + Duration::from_secs(5);
        chain.receipt(chain.sign(TestKey::Validator(validator), Action::Rejoin(Rejoin { validator, nonce })));
    }
    let receipt =
        chain.receipt(chain.sign(TestKey::Account(AccountId(0)), Action::Transfers(vec![transfer(0, 1, 1)])));
    (chain, receipt)
}

#[test]
fn a_receipt_stays_small_however_often_a_member_rejoins() {
    let (chain, receipt) = after_96_minutes_of_rejoins();
    let began = Instant::now();
    receipt.check(&chain.genesis).unwrap();
    let bytes = encode(&receipt).len();
    assert!(
        bytes < 4 << 20,
        "{} handoffs, {bytes} bytes, checked in {:?}",
        receipt.handoffs.len(),
        began.elapsed()
    );
}

#[test]
fn after_1000_rejoins_and_byzantine_switches_a_receipt_and_the_handoffs_are_as_after_one() {
    let mut chain = Certified::new(among_49("pbft", FaultModel::Byzantine));
    // A header has one more hash for each trailing zero of its height.
    let less_path =
        |bytes: Vec<u8>, header: &Header| bytes.len() - 32 * header.height.0.trailing_zeros() as usize;
    let sizes = |chain: &mut Certified| {
        let (receipt, handoffs) = (chain.pay(), chain.epochs.handoffs());
        (
            less_path(encode(&receipt), &receipt.finality.headers[0]),
            less_path(encode(handoffs), &handoffs[0].header),
        )
    };
    chain.switch_to("hotstuff");
    let after_one = sizes(&mut chain);
    for round in 0..250 {
        for validator in [round % 49, (round + 20) % 49].map(ValidatorId) {
            chain.now = chain.now + Duration::from_secs(5);
            chain.receipt(
                chain.sign(TestKey::Validator(validator), Action::Rejoin(Rejoin { validator, nonce: 0 })),
            );
        }
        ["pbft", "hotstuff"].into_iter().for_each(|protocol| chain.switch_to(protocol));
    }
    assert_eq!(sizes(&mut chain), after_one);
    let Provenance { signers, protocol, .. } = chain.pay().check(&chain.genesis).unwrap();
    assert_eq!((signers.epoch, &protocol[..]), (EpochNumber(1002), "hotstuff"));
}

/// The certificate holds 33 seals of keys that have not changed.
#[test]
fn a_receipt_that_leaves_out_a_new_key_proves_nothing() {
    let mut chain = Certified::new(among_49("pbft", FaultModel::Byzantine));
    chain.order(48, rekey_validator(key(0)));
    let receipt = chain.pay();
    assert!(receipt.check(&chain.genesis).is_ok() && receipt.handoffs.len() == 1);
    assert_eq!(
        Receipt { handoffs: Vec::new(), ..receipt }.check(&chain.genesis),
        Err(ProofError::BadSignature)
    );
}

#[test]
fn a_checker_with_a_checkpoint_believes_nothing_that_a_pilots_keys_sign() {
    let mut chain = Certified::new(among_49("raft", FaultModel::Crash));
    let early = chain.pay();
    chain.switch_to("pbft");
    let checkpoint = EpochChain::from_checkpoint(&chain.genesis, chain.epochs.handoffs()).unwrap();
    let receipt = Receipt { handoffs: Vec::new(), ..chain.pay() };
    assert!(receipt.check_from(checkpoint.clone()).is_ok());
    let forged = chain.forge(receipt, 25, |header| header.epoch = EpochNumber(1));
    assert_eq!(forged.check(&chain.genesis).unwrap().signers.model, FaultModel::Crash);
    for receipt in [forged, early] {
        assert_eq!(
            receipt.check_from(checkpoint.clone()),
            Err(ProofError::BeforeCheckpoint { epoch: EpochNumber(1) })
        );
    }
}

#[test]
fn a_pilots_keys_cannot_make_another_checkpoint_with_the_true_fingerprint() {
    let mut chain = Certified::new(among_49("raft", FaultModel::Crash));
    chain.switch_to("pbft");
    let forge = |change: fn(&mut Header)| {
        let mut header = chain.epochs.handoffs()[0].header.clone();
        change(&mut header);
        let certificate = seal(&chain.epochs.signers(EpochNumber(1)).unwrap(), &header, &chain.anchor, 49);
        EpochChain::from_checkpoint(&chain.genesis, &[Handoff { header, certificate }])
            .map(|checkpoint| checkpoint.fingerprint())
    };
    assert_eq!(forge(|_| {}), Ok(chain.epochs.fingerprint()));
    let other_keys = forge(|header| header.next_epoch.as_mut().unwrap().validators.reverse());
    assert_eq!(other_keys, Err(ProofError::BrokenChain));
    // A checkpoint believes the headers that it pins, and so the payments in them.
    assert_ne!(forge(|header| header.entries_root = Digest::ZERO).unwrap(), chain.epochs.fingerprint());
}

#[test]
fn crash_epochs_are_counted_from_the_checkpoint() {
    let mut chain = Certified::new(among_49("raft", FaultModel::Crash));
    let mut checkpoints = vec![EpochChain::new(&chain.genesis)];
    for protocol in ["pbft", "raft", "pbft"] {
        chain.switch_to(protocol);
        checkpoints.push(EpochChain::from_checkpoint(&chain.genesis, chain.epochs.handoffs()).unwrap());
    }
    let receipt = chain.pay();
    let counts = checkpoints.into_iter().map(|known| receipt.check_from(known).unwrap().crash_epochs);
    assert_eq!(counts.collect::<Vec<_>>(), [2, 1, 1, 0]);
}

#[test]
fn a_pilots_keys_cannot_vouch_for_a_later_submission_in_a_block_of_their_own_time() {
    let mut chain = Certified::new(among_49("raft", FaultModel::Crash));
    let then = chain.pay().finality.headers[0].time;
    // The handoff names its parent, which would expose a forgery of that block whatever its time.
    chain.pay();
    chain.switch_to("pbft");
    chain.now = chain.now + Duration::from_secs(10);
    let (receipt, epoch, height) = (chain.pay(), EpochNumber(1), Height(1));
    for (time, error) in
        [(then, ProofError::NotIncluded { height }), (chain.now, ProofError::OutsideEpoch { height, epoch })]
    {
        let forged = chain.forge(receipt.clone(), 25, |header| {
            (header.epoch, header.height, header.time) = (epoch, height, time)
        });
        assert_eq!(forged.check(&chain.genesis), Err(error));
    }
}

#[test]
#[ignore = "it overwrites a published vector"]
fn write_the_vectors_among_49() {
    let mut pilot = Certified::new(among_49("raft", FaultModel::Crash));
    let early = pilot.pay();
    pilot.switch_to("pbft");
    let (later, handoff) = (pilot.pay(), pilot.epochs.handoffs()[0].clone());
    let mut short = later.clone();
    short.handoffs[0].certificate.signatures.truncate(40);
    let mut rekeyed = Certified::new(among_49("pbft", FaultModel::Byzantine));
    rekeyed.order(48, rekey_validator(key(0)));
    let unexplained = Receipt { handoffs: Vec::new(), ..rekeyed.pay() };
    let hex = |receipt: &Receipt| hex::encode(encode(receipt));
    let vectors = serde_json::json!({
        "raft": {
            "genesis": pilot.genesis,
            "handoff": hex::encode(encode(&handoff)),
            "in the pilot": hex(&early),
            "after the pilot": hex(&later),
            "forged after the pilot": hex(&forged_after_a_pilot().1),
            "with 40 seals on the handoff": hex(&short),
        },
        "pbft": {
            "genesis": rekeyed.genesis,
            "after 96 minutes of rejoins": hex(&after_96_minutes_of_rejoins().1),
            "without the handoff of a new key": hex(&unexplained),
        },
    });
    std::fs::write(
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/epochs.json"),
        format!("{vectors:#}\n"),
    )
    .unwrap();
}
