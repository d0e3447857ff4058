//! Switches, rejoins and new validator keys: all that ends an epoch.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use crate::register::Stamp;

/// Rejoins and new keys wait until the epoch is this old in block time, so that they go in groups.
pub const EPOCH_SPAN_MIN: Duration = Duration::from_secs(3);
/// After a validator's rejoin or new key takes effect, its next is [`Outcome::TooSoon`] for this long.
pub const VALIDATOR_REST_MIN: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Seat {
    rejoin_nonce: Option<u128>,
    next_key: Option<PublicKey>,
    rests_until: Timestamp,
}

impl Seat {
    fn is_waiting(&self) -> bool {
        self.rejoin_nonce.is_some() || self.next_key.is_some()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Governance {
    /// The epoch of the next block.
    pub epoch: EpochConfig,
    epoch_began: Timestamp,
    pub motions: u64,
    pub pending_switch: Option<Switch>,
    seats: Vec<Seat>,
}

impl Governance {
    pub fn new(genesis: &Header) -> Self {
        let epoch = Epoch::after(genesis).expect("the genesis names the first epoch").config;
        let seats = vec![Seat::default(); epoch.validators.len()];
        Self { epoch, epoch_began: genesis.time, motions: 0, pending_switch: None, seats }
    }

    pub fn validators(&self) -> &[PublicKey] {
        &self.epoch.validators
    }

    /// Takes the place of the validator's waiting rejoin, which is that of an earlier start.
    pub fn rejoin(&mut self, rejoin: &Rejoin, now: Timestamp) -> Outcome {
        self.amend_seat(rejoin.validator, now, |seat| seat.rejoin_nonce = Some(rejoin.nonce))
    }

    pub fn rekey(&mut self, member: ValidatorId, key: PublicKey, now: Timestamp) -> Outcome {
        let taken =
            self.validators().contains(&key) || self.seats.iter().any(|seat| seat.next_key == Some(key));
        if taken || key.is_weak() {
            return Outcome::WeakKey;
        }
        self.amend_seat(member, now, |seat| seat.next_key = Some(key))
    }

    fn amend_seat(&mut self, validator: ValidatorId, now: Timestamp, change: impl Fn(&mut Seat)) -> Outcome {
        let seat = &mut self.seats[validator.index()];
        if now < seat.rests_until {
            return Outcome::TooSoon;
        }
        change(seat);
        Outcome::Settled
    }

    /// Applies a motion that a quorum has approved, in the block at `height`.
    pub fn carry(&mut self, motion: &Motion, height: Height, protocols: &[(String, FaultModel)]) -> Outcome {
        let Motion { number, switch, cancel } = motion;
        if *number != self.motions {
            return Outcome::Lapsed;
        }
        let known = protocols.iter().any(|(name, model)| *name == switch.protocol && *model == switch.model);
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
        self.seats.iter().any(Seat::is_waiting)
    }

    /// A switch may cut a proposal short. Rejoins and new keys can wait for its last block.
    pub fn ends_with(&self, block: Stamp, last_of_proposal: bool) -> bool {
        self.switches_after(block.height)
            || last_of_proposal && self.is_ending() && block.time >= self.epoch_began + EPOCH_SPAN_MIN
    }

    fn switches_after(&self, height: Height) -> bool {
        self.pending_switch.as_ref().is_some_and(|switch| switch.height == height.next())
    }

    pub fn begin_epoch(&mut self, last_block: Stamp, proposer: ValidatorId) {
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
        let rested = Seat { rests_until: last_block.time + VALIDATOR_REST_MIN, ..Seat::default() };
        for (validator, seat) in committee.validators().zip(&mut self.seats).filter(|(_, s)| s.is_waiting()) {
            let Seat { rejoin_nonce, next_key, .. } = std::mem::replace(seat, rested.clone());
            self.epoch.rejoined.extend(rejoin_nonce.map(|nonce| Rejoin { validator, nonce }));
            if let Some(key) = next_key {
                self.epoch.validators[validator.index()] = key;
            }
        }
    }
}
