//! Switches, rejoins and new validator keys: all that ends an epoch.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use crate::register::Stamp;
use crate::seats::Seat;

/// Rejoins and new keys wait until the epoch is this old in block time, so that they go in groups.
pub const EPOCH_SPAN_MIN: Duration = Duration::from_secs(3);

/// The part of the governance that version 2 added. It has its default value throughout version 1.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Additions {}

#[derive(Clone, Debug)]
pub struct Governance {
    /// The epoch of the next block.
    pub epoch: EpochConfig,
    epoch_began: Timestamp,
    pub motions: u64,
    pub pending_switch: Option<Switch>,
    seats: Vec<Seat>,
    pub added: Additions,
}

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, epoch_began, motions, pending_switch, seats, added } = self;
        (epoch, epoch_began, motions, pending_switch, seats).serialize(writer)?;
        epoch.version.write_added(added, writer)
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let epoch = EpochConfig::deserialize_reader(reader)?;
        let (epoch_began, motions, pending_switch, seats) = BorshDeserialize::deserialize_reader(reader)?;
        let added = epoch.version.read_added(reader)?;
        Ok(Self { epoch, epoch_began, motions, pending_switch, seats, added })
    }
}

impl Governance {
    pub fn new(genesis: &Header) -> Self {
        let epoch = Epoch::after(genesis).expect("the genesis names the first epoch").config;
        let seats = vec![Seat::IDLE; epoch.validators.len()];
        Self {
            epoch,
            epoch_began: genesis.time,
            motions: 0,
            pending_switch: None,
            seats,
            added: Additions::default(),
        }
    }

    pub fn validators(&self) -> &[PublicKey] {
        &self.epoch.validators
    }

    pub fn rejoin(&mut self, rejoin: &Rejoin, now: Timestamp) -> Outcome {
        self.seats[rejoin.validator.index()].rejoin.make(rejoin.nonce, now)
    }

    pub fn rekey(&mut self, member: ValidatorId, key: PublicKey, now: Timestamp) -> Outcome {
        let taken =
            self.validators().contains(&key) || self.seats.iter().any(|seat| seat.key.waiting == Some(key));
        if taken || key.is_weak() {
            return Outcome::WeakKey;
        }
        self.seats[member.index()].key.make(key, now)
    }

    /// Applies a motion that a quorum has approved, in the block at `height`.
    pub fn carry(&mut self, motion: &Motion, height: Height, protocols: &[(String, FaultModel)]) -> Outcome {
        let Motion { number, switch, cancel } = motion;
        if *number != self.motions {
            return Outcome::Lapsed;
        }
        let known = protocols.iter().any(|(name, model)| *name == switch.protocol && *model == switch.model)
            && self.epoch.version.admits(&switch.protocol);
        self.pending_switch = match (cancel, &self.pending_switch) {
            (true, Some(pending)) if pending == switch => None,
            (true, _) => return Outcome::NoSuchSwitch,
            (false, Some(_)) => return Outcome::SwitchPending,
            _ if !known || switch.protocol == self.epoch.protocol => return Outcome::UnsuitableProtocol,
            _ if switch.height <= height => return Outcome::HeightPassed,
            _ => Some(switch.clone()),
        };
        self.motions += 1;
        Outcome::Settled
    }

    /// Whether a rejoin or a new key waits for the epoch to end.
    pub fn is_ending(&self) -> bool {
        self.seats.iter().any(|seat| seat.rejoin.waiting.is_some() || seat.key.waiting.is_some())
    }

    /// A switch may cut a proposal short. Rejoins and new keys can wait for its last block.
    pub fn ends_with(&self, block: Stamp, last_of_proposal: bool) -> bool {
        self.switches_after(block.height)
            || last_of_proposal && self.is_ending() && block.time >= self.epoch_began + EPOCH_SPAN_MIN
    }

    fn switches_after(&self, height: Height) -> bool {
        self.pending_switch.as_ref().is_some_and(|switch| switch.height == height.next())
    }

    /// `parent` is that of the last block. The new epoch begins an era unless it has the signers of `ended`.
    pub fn begin_epoch(
        &mut self,
        ended: &EpochConfig,
        last_block: Stamp,
        parent: &Digest,
        proposer: ValidatorId,
    ) {
        if self.switches_after(last_block.height)
            && let Some(switch) = self.pending_switch.take()
        {
            (self.epoch.protocol, self.epoch.model) = (switch.protocol, switch.model);
            self.motions += 1;
        }
        let committee = Committee::new(self.seats.len());
        self.epoch.number = self.epoch.number.next();
        // The proposer is the proposal's own word, which a liar can make anything.
        self.epoch.first_leader = ValidatorId(proposer.0 % committee.size() as u16);
        self.epoch.rejoined.clear();
        self.epoch_began = last_block.time;
        for (validator, seat) in committee.validators().zip(&mut self.seats) {
            let nonce = seat.rejoin.grant(last_block.time);
            self.epoch.rejoined.extend(nonce.map(|nonce| Rejoin { validator, nonce }));
            if let Some(key) = seat.key.grant(last_block.time) {
                self.epoch.validators[validator.index()] = key;
            }
        }
        if !self.epoch.has_signers_of(ended) {
            self.epoch.begin_era(parent);
        }
    }
}
