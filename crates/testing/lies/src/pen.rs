//! What a liar knows, and what it writes with.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::wire::{BatchNumber, Lane, Message, SignedMark};
use switchyard_types::limits::REFERENCE_BYTES_MAX;
use switchyard_types::{
    AccountId, Action, Batch, Committee, Content, Digest, Epoch, EpochChain, NetworkId, Round, SecretKey,
    Signature, Statement, Submission, SubmissionId, TestKey, TestNetwork, Time, Timestamp, Transfer,
    ValidatorId, ValidatorSet, Vote,
};

use crate::Dice;

/// Who is who.
#[derive(Clone)]
pub struct Cast {
    pub me: ValidatorId,
    pub key_seed: [u8; 32],
    pub committee: Committee,
    /// Never empty.
    pub honest: ValidatorSet,
    /// A liar takes from these only the liars' keys.
    pub keys: TestNetwork,
    /// A seed that all the liars share, for the choices that they make together.
    pub plot: u64,
}

pub struct Draft {
    pub delay: Duration,
    pub to: Vec<ValidatorId>,
    pub message: Message,
}

pub struct Envelope {
    pub to: Vec<ValidatorId>,
    pub lane: Lane,
    pub frame: Bytes,
}

/// The liar's latest true vote, from which others are made.
#[derive(Clone, Copy)]
pub struct Ballot {
    pub statement: Statement,
    pub mark: SignedMark,
}

pub struct Pen {
    pub cast: Cast,
    pub key: SecretKey,
    pub dice: Dice,
    pub now: Time,
    pub network_time: Timestamp,
    pub network: NetworkId,
    pub epoch: Epoch,
    pub leader: Option<ValidatorId>,
    pub round: Round,
    /// Within which a quorum answers.
    pub round_trip: Duration,
    pub ballot: Option<Ballot>,
    /// The batch that it offered last.
    pub offered: Option<Batch>,
    /// Written, and still open to change by the next lie of a medley.
    pub drafts: Vec<Draft>,
    /// By when they leave, and then in the order written.
    envelopes: BTreeMap<(Time, u64), Envelope>,
    written: u64,
}

impl Pen {
    pub fn new(cast: Cast, epochs: &EpochChain, dice: Dice) -> Self {
        Self {
            key: SecretKey::from_seed(&cast.key_seed),
            cast,
            dice,
            now: Time(0),
            network_time: Timestamp(0),
            drafts: Vec::new(),
            network: *epochs.network(),
            epoch: epochs.current().clone(),
            leader: None,
            round: Round(0),
            round_trip: Duration::ZERO,
            ballot: None,
            offered: None,
            envelopes: BTreeMap::new(),
            written: 0,
        }
    }

    pub fn honest(&self) -> Vec<ValidatorId> {
        self.cast.honest.iter().collect()
    }

    pub fn others(&self) -> Vec<ValidatorId> {
        self.cast.committee.validators().filter(|&peer| peer != self.cast.me).collect()
    }

    pub fn accomplices(&self) -> Vec<ValidatorId> {
        self.others().into_iter().filter(|&peer| !self.cast.honest.contains(peer)).collect()
    }

    pub fn liars(&self) -> Vec<ValidatorId> {
        self.cast.committee.validators().filter(|&validator| !self.cast.honest.contains(validator)).collect()
    }

    /// The signature of each liar that may sign `statement`.
    pub fn sign_by_all(&self, statement: Statement) -> Vec<(ValidatorId, Signature)> {
        let sign = |liar| {
            (liar, self.epoch.sign(liar, &self.cast.keys.key(TestKey::Validator(liar)), statement).signature)
        };
        self.liars().into_iter().filter(|&liar| statement.may_be_signed_by(liar)).map(sign).collect()
    }

    pub fn random_digest(&mut self) -> Digest {
        Digest(self.dice.bytes())
    }

    /// A batch of one truly signed submission.
    pub fn batch(&mut self, key: &SecretKey, action: Action) -> Batch {
        let id = SubmissionId::new(self.network_time, &self.dice.bytes());
        let submission = Submission::sign(
            &self.network,
            key,
            Content { id, terms: self.epoch.config.terms(), name: None, action },
        );
        Batch::of(&[submission]).expect("a batch holds the largest submission")
    }

    /// Transfers that move nothing: the liar's own account sends zero, or a key that owns nothing signs.
    pub fn junk(&mut self, transfers: usize) -> Batch {
        let (from, reference) = (AccountId(self.cast.me.0.into()), "x".repeat(REFERENCE_BYTES_MAX));
        let key =
            if self.dice.percent(50) { self.key.clone() } else { self.cast.keys.key(TestKey::Account(from)) };
        let transfer = Transfer { from, to: AccountId(1), amount: 0, reference };
        self.batch(&key, Action::Transfers(vec![transfer; transfers]))
    }

    /// Offers a batch as the liar's own.
    pub fn offer(&mut self, to: &[ValidatorId], batch: Batch) {
        self.send(to, &Message::Batch(batch.clone(), BatchNumber::default()));
        self.offered = Some(batch);
    }

    pub fn sign(&self, statement: Statement) -> Vote {
        self.epoch.sign(self.cast.me, &self.key, statement).into_inner()
    }

    /// A truly signed vote, as the tally takes it.
    pub fn vote(&self, Ballot { statement, mark }: Ballot) -> Message {
        let signature = self.sign(statement).signature;
        Message::Vote { epoch: self.epoch.config.number, statement, signature, mark }
    }

    pub fn send(&mut self, to: &[ValidatorId], message: &Message) {
        self.send_after(Duration::ZERO, to, message);
    }

    pub fn send_after(&mut self, delay: Duration, to: &[ValidatorId], message: &Message) {
        self.drafts.push(Draft { delay, to: to.to_vec(), message: message.clone() });
    }

    pub fn post(&mut self, delay: Duration, envelope: Envelope) {
        self.written += 1;
        self.envelopes.insert((self.now + delay, self.written), envelope);
    }

    pub fn next_due(&self) -> Option<Time> {
        self.envelopes.keys().next().map(|(due, _)| *due)
    }

    pub fn take_due(&mut self) -> Option<Envelope> {
        for Draft { delay, to, message } in std::mem::take(&mut self.drafts) {
            self.post(delay, Envelope { to, lane: message.lane(), frame: message.encode() });
        }
        self.envelopes.first_entry().filter(|first| first.key().0 <= self.now).map(|first| first.remove())
    }
}
