//! What a liar knows, and what it writes with.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::wire::{Lane, Message, SignedMark};
use switchyard_node::Config;
use switchyard_types::*;

use crate::LiarError;

/// Who is who.
pub struct Cast {
    pub me: ValidatorId,
    pub key_seed: [u8; 32],
    pub committee: Committee,
    /// Never empty.
    pub honest: ValidatorSet,
}

impl Cast {
    pub fn new(
        config: &Config,
        committee: Committee,
        accomplices: &[ValidatorId],
    ) -> Result<Self, LiarError> {
        let (me, members) = (config.validator, committee.size());
        if let Some(&validator) = accomplices.iter().chain([&me]).find(|liar| liar.index() >= members) {
            return Err(LiarError::UnknownValidator { validator, members });
        }
        let honest: ValidatorSet =
            committee.validators().filter(|&v| v != me && !accomplices.contains(&v)).collect();
        if honest.is_empty() {
            return Err(LiarError::NobodyHonest);
        }
        Ok(Self { me, key_seed: switchyard_client::key_file::read_seed(&config.key)?, committee, honest })
    }
}

pub struct Letter {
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
    pub now: Time,
    pub network: NetworkId,
    pub epoch: Epoch,
    pub leader: Option<ValidatorId>,
    /// Within which a quorum answers.
    pub round_trip: Duration,
    pub ballot: Option<Ballot>,
    /// By when they leave, and then in the order written.
    letters: BTreeMap<(Time, u64), Letter>,
    written: u64,
}

impl Pen {
    pub fn new(cast: Cast, epochs: &EpochChain) -> Self {
        Self {
            key: SecretKey::from_seed(&cast.key_seed),
            cast,
            now: Time(0),
            network: *epochs.network(),
            epoch: epochs.current().clone(),
            leader: None,
            round_trip: Duration::ZERO,
            ballot: None,
            letters: BTreeMap::new(),
            written: 0,
        }
    }

    pub fn honest(&self) -> Vec<ValidatorId> {
        self.cast.honest.iter().collect()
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
        self.post(delay, Letter { to: to.to_vec(), lane: message.lane(), frame: message.encode() });
    }

    pub fn post(&mut self, delay: Duration, letter: Letter) {
        self.written += 1;
        self.letters.insert((self.now + delay, self.written), letter);
    }

    pub fn next_due(&self) -> Option<Time> {
        self.letters.keys().next().map(|(due, _)| *due)
    }

    pub fn take_due(&mut self) -> Option<Letter> {
        self.letters.first_entry().filter(|first| first.key().0 <= self.now).map(|first| first.remove())
    }
}

pub fn random_digest() -> Digest {
    Digest(rand::random())
}
