//! Switches, rejoins and new keys: all that ends an epoch.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::formats::*;
use crate::register::Stamp;
use crate::rollbacks;
use crate::seats::{Debts, REJOINS, REKEYS, Seat, VALIDATOR_REST_MIN};

/// Rejoins and new keys wait until the epoch is this old in block time, so that they go in groups.
pub const EPOCH_SPAN_MIN: Duration = Duration::from_secs(3);

/// The protocols whose fault models version 2 fixes.
const MODELS: [(&str, FaultModel); 4] = [
    ("raft", FaultModel::Crash),
    ("pbft", FaultModel::Byzantine),
    ("panel", FaultModel::Byzantine),
    ("hotstuff", FaultModel::Byzantine),
];

/// The part of the governance that version 2 added. It has its default value throughout version 1.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Additions {
    /// The operator keys that hold from the next epoch on.
    operators_waiting: BTreeMap<ValidatorId, PublicKey>,
    rejoins: Debts,
    rekeys: Debts,
}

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
        if !self.added.rejoins.allows(REJOINS, rejoin.validator, now) {
            return Outcome::TooSoon;
        }
        self.seats[rejoin.validator.index()].rejoin.make(rejoin.nonce, now)
    }

    pub fn rekey(&mut self, member: ValidatorId, key: PublicKey, now: Timestamp) -> Outcome {
        let taken =
            self.validators().contains(&key) || self.seats.iter().any(|seat| seat.key.waiting == Some(key));
        if taken || key.is_weak() {
            return Outcome::WeakKey;
        }
        if !self.added.rekeys.allows(REKEYS, member, now) {
            return Outcome::TooSoon;
        }
        self.seats[member.index()].key.make(key, now)
    }

    /// Whether another validator's new key waits, or still rests at `time`. A rest is as long as an id may be early,
    /// so once this holds for the time in an id, it does for good.
    pub fn is_rekeying_other_than(&self, member: ValidatorId, time: Timestamp) -> bool {
        const _: () = assert!(VALIDATOR_REST_MIN.as_micros() >= ID_EARLY_MAX.as_micros());
        let mut seats = self.seats.iter().enumerate();
        seats.any(|(other, seat)| other != member.index() && seat.key.is_under_way(time))
    }

    /// The outcome that the motion would have with enough approvals, in the block at `height`.
    pub fn weigh(&self, motion: &Motion, height: Height, protocols: &[(String, FaultModel)]) -> Outcome {
        let Motion { number, switch, cancel } = motion;
        if *number != self.motions {
            return Outcome::Lapsed;
        }
        let known = self.may_run(switch, protocols);
        match (cancel, &self.pending_switch) {
            (true, Some(pending)) if pending == switch => Outcome::Settled,
            (true, _) => Outcome::NoSuchSwitch,
            (false, Some(_)) => Outcome::SwitchPending,
            _ if !known || switch.protocol == self.epoch.protocol => Outcome::UnsuitableProtocol,
            _ if switch.height <= height => Outcome::HeightPassed,
            _ => Outcome::Settled,
        }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh`] has passed.
    pub fn carry(&mut self, motion: &Motion) {
        self.pending_switch = (!motion.cancel).then(|| motion.switch.clone());
        self.motions += 1;
    }

    /// From version 2 on the answer does not depend on the `protocols` that this build has, or a validator
    /// that lacks one would compute another block than its peers.
    fn may_run(&self, Switch { protocol, model, .. }: &Switch, protocols: &[(String, FaultModel)]) -> bool {
        match self.epoch.version {
            version @ FormatVersion::V1 => {
                version.admits(protocol) && protocols.contains(&(protocol.clone(), *model))
            }
            _ => {
                (1..=PROTOCOL_NAME_BYTES_MAX).contains(&protocol.len())
                    && MODELS.iter().all(|(name, its)| name != protocol || its == model)
            }
        }
    }

    /// The outcome that the motion would have with enough approvals.
    pub fn weigh_operator_change(&self, change: &OperatorChange) -> Outcome {
        let keys = [&self.epoch.operators, &self.epoch.validators].into_iter().flatten();
        let is_taken = keys.chain(self.added.operators_waiting.values()).any(|key| *key == change.key);
        match () {
            // Version 1 lists no operators, so nobody can approve a change there.
            _ if change.member.index() >= self.epoch.operators.len() => Outcome::NotApproved,
            _ if change.number != self.motions => Outcome::Lapsed,
            _ if is_taken || change.key.is_weak() => Outcome::WeakKey,
            _ => Outcome::Settled,
        }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_operator_change`] has passed.
    pub fn change_operator(&mut self, change: &OperatorChange) {
        self.added.operators_waiting.insert(change.member, change.key);
        self.motions += 1;
    }

    /// Whether a rejoin or a new key waits for the epoch to end.
    pub fn is_ending(&self) -> bool {
        !self.added.operators_waiting.is_empty()
            || self.seats.iter().any(|seat| seat.rejoin.waiting.is_some() || seat.key.waiting.is_some())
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
    /// So it does after a decision, since lost disks may have signed under the epoch numbers that follow.
    pub fn begin_epoch(
        &mut self,
        ended: &EpochConfig,
        last_block: Stamp,
        parent: &Digest,
        proposal: &Proposal,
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
        self.epoch.first_leader = ValidatorId(proposal.proposer.0 % committee.size() as u16);
        self.epoch.rejoined.clear();
        self.epoch_began = last_block.time;
        let is_rationed = ended.version >= FormatVersion::V2;
        for (validator, seat) in committee.validators().zip(&mut self.seats) {
            let nonce = seat.rejoin.grant(last_block.time);
            self.epoch.rejoined.extend(nonce.map(|nonce| Rejoin { validator, nonce }));
            if nonce.is_some() && is_rationed {
                self.added.rejoins.draw(REJOINS, validator, last_block.time);
            }
            if let Some(key) = seat.key.grant(last_block.time) {
                self.epoch.validators[validator.index()] = key;
                self.added.rejoins.forgive(validator);
                if is_rationed {
                    self.added.rekeys.draw(REKEYS, validator, last_block.time);
                }
            }
        }
        for (member, key) in std::mem::take(&mut self.added.operators_waiting) {
            self.epoch.operators[member.index()] = key;
            self.added.rekeys.forgive(member);
        }
        if !self.epoch.has_signers_of(ended) || proposal.round.is_decided() {
            self.epoch.begin_era(&rollbacks::era_seed(proposal, parent));
        }
    }
}
