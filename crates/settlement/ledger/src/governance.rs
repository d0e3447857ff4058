//! Switches, activations, rejoins, new keys and changes of members: all that ends an epoch.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::limits::PROTOCOL_NAME_BYTES_MAX;
use switchyard_types::{
    Activation, Committee, Digest, Epoch, EpochConfig, FaultModel, FormatVersion, Header, Height, Leaver,
    MembershipChange, MembershipMotion, Motion, OperatorChange, Outcome, Proposal, PublicKey, Rejoin,
    Rollback, Rollout, Switch, Timestamp, ValidatorId, limits,
};

use crate::register::Stamp;
use crate::seats::{Debts, POSTS, REJOINS, REKEYS, Seat, VALIDATOR_REST_MIN};
use crate::suspension::Suspension;

/// Rejoins and new keys wait until the epoch is this old in block time, so that they go in groups.
pub const EPOCH_SPAN_MIN: Duration = Duration::from_secs(3);

/// The protocols whose fault models are fixed.
const MODELS: [(&str, FaultModel); 4] = [
    ("raft", FaultModel::Crash),
    ("pbft", FaultModel::Byzantine),
    ("panel", FaultModel::Byzantine),
    ("hotstuff", FaultModel::Byzantine),
];

#[derive(Clone, Debug)]
pub struct Governance {
    /// The epoch of the next block.
    pub epoch: EpochConfig,
    epoch_began: Timestamp,
    pub motions: u64,
    pub pending_switch: Option<Switch>,
    pub rollout: Rollout,
    seats: Vec<Seat>,
    /// The operator keys that hold from the next epoch on.
    operators_waiting: BTreeMap<ValidatorId, PublicKey>,
    rejoins: Debts,
    rekeys: Debts,
    posts: Debts,
    membership_waiting: Option<MembershipMotion>,
    /// It has bytes only once a rollback has suspended the members, so earlier states keep their roots.
    pub suspension: Suspension,
}

impl BorshSerialize for Governance {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.epoch, self.epoch_began, self.motions, &self.pending_switch, self.rollout)
            .serialize(writer)?;
        (&self.seats, &self.operators_waiting, &self.rejoins, &self.rekeys, &self.posts).serialize(writer)?;
        self.membership_waiting.serialize(writer)?;
        self.epoch.last_suspension().map_or(Ok(()), |_| self.suspension.serialize(writer))
    }
}

impl BorshDeserialize for Governance {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let epoch = EpochConfig::deserialize_reader(reader)?;
        Ok(Self {
            epoch_began: BorshDeserialize::deserialize_reader(reader)?,
            motions: BorshDeserialize::deserialize_reader(reader)?,
            pending_switch: BorshDeserialize::deserialize_reader(reader)?,
            rollout: BorshDeserialize::deserialize_reader(reader)?,
            seats: BorshDeserialize::deserialize_reader(reader)?,
            operators_waiting: BorshDeserialize::deserialize_reader(reader)?,
            rejoins: BorshDeserialize::deserialize_reader(reader)?,
            rekeys: BorshDeserialize::deserialize_reader(reader)?,
            posts: BorshDeserialize::deserialize_reader(reader)?,
            membership_waiting: BorshDeserialize::deserialize_reader(reader)?,
            suspension: match epoch.last_suspension() {
                Some(_) => Suspension::deserialize_reader(reader)?,
                None => Suspension::default(),
            },
            epoch,
        })
    }
}

impl Governance {
    pub fn new(genesis: &Header) -> Self {
        let epoch = Epoch::after(genesis).expect("the genesis names the first epoch").config;
        let seats = vec![Seat::IDLE; epoch.validators.len()];
        let mut suspension = Suspension::default();
        suspension.begin(&epoch, genesis.height);
        Self {
            epoch,
            epoch_began: genesis.time,
            motions: genesis.motions,
            pending_switch: genesis.pending_switch.clone(),
            rollout: Rollout::default(),
            seats,
            operators_waiting: BTreeMap::new(),
            rejoins: Debts::default(),
            rekeys: Debts::default(),
            posts: Debts::default(),
            membership_waiting: None,
            suspension,
        }
    }

    pub fn validators(&self) -> &[PublicKey] {
        &self.epoch.validators
    }

    pub fn rejoin(&mut self, rejoin: &Rejoin, now: Timestamp) -> Outcome {
        if !self.rejoins.allows(REJOINS, rejoin.validator, now) {
            return Outcome::TooSoon;
        }
        self.seats[rejoin.validator.index()].rejoin.make(rejoin.nonce, now)
    }

    pub fn rekey(&mut self, member: ValidatorId, key: PublicKey, now: Timestamp) -> Outcome {
        let taken = self.validators().contains(&key)
            || self.seats.iter().any(|seat| seat.key.waiting == Some(key))
            || self.is_a_newcomers(&key);
        if taken || key.is_weak() {
            return Outcome::WeakKey;
        }
        if !self.rekeys.allows(REKEYS, member, now) {
            return Outcome::TooSoon;
        }
        self.seats[member.index()].key.make(key, now)
    }

    /// Neither a newcomer nor a validator with a new key votes at first, and a leaver votes no more. A member that has
    /// counted the voters for its new key has not reckoned with such a change.
    pub fn rekey_alone(&mut self, member: ValidatorId, key: PublicKey, now: Timestamp) -> Outcome {
        if self.epoch.version >= FormatVersion::V4 && self.is_changing_members() {
            return Outcome::TooSoon;
        }
        self.rekey(member, key, now)
    }

    fn is_changing_members(&self) -> bool {
        self.membership_waiting.is_some() || self.epoch.is_completing_a_rollback()
    }

    /// Whether another validator's new key waits, or still rests at `time`. A rest is as long as an id may be early,
    /// so once this holds for the time in an id, it does for good.
    pub fn is_rekeying_other_than(&self, member: ValidatorId, time: Timestamp) -> bool {
        const _: () = assert!(VALIDATOR_REST_MIN.as_micros() >= limits::ID_EARLY_MAX.as_micros());
        let mut seats = self.seats.iter().enumerate();
        seats.any(|(other, seat)| other != member.index() && seat.key.is_under_way(time))
    }

    /// The outcome that the motion would have with enough approvals, in the block at `height`.
    pub fn weigh(&self, motion: &Motion, height: Height) -> Outcome {
        let Motion { number, switch, cancel } = motion;
        if *number != self.motions {
            return Outcome::Lapsed;
        }
        let known = may_run(switch);
        match (cancel, &self.pending_switch) {
            (true, Some(pending)) if pending == switch => Outcome::Settled,
            (true, _) => Outcome::NoSuchSwitch,
            (false, Some(_)) => Outcome::SwitchPending,
            _ if !known || switch.protocol == self.epoch.protocol => Outcome::UnsuitableProtocol,
            _ if switch.model > self.epoch.model && self.is_changing_members() => Outcome::TooSoon,
            _ if switch.height <= height => Outcome::HeightPassed,
            _ => Outcome::Settled,
        }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh`] has passed.
    pub fn carry(&mut self, motion: &Motion) {
        self.pending_switch = (!motion.cancel).then(|| motion.switch.clone());
        self.motions += 1;
    }

    /// The outcome that the motion would have with enough approvals.
    pub fn weigh_operator_change(&self, change: &OperatorChange) -> Outcome {
        let keys = [&self.epoch.operators, &self.epoch.validators].into_iter().flatten();
        let is_taken = keys.chain(self.operators_waiting.values()).any(|key| *key == change.key);
        match () {
            _ if !self.committee().has(change.member) => Outcome::NotApproved,
            _ if change.number != self.motions => Outcome::Lapsed,
            _ if is_taken || self.is_a_newcomers(&change.key) || change.key.is_weak() => Outcome::WeakKey,
            _ => Outcome::Settled,
        }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_operator_change`] has passed.
    pub fn change_operator(&mut self, change: &OperatorChange) {
        self.operators_waiting.insert(change.member, change.key);
        self.motions += 1;
    }

    /// Takes a validator's word that it `runs` the versions up to this one. It has lapsed if that changes nothing.
    pub fn announce(&mut self, validator: ValidatorId, runs: FormatVersion, now: Timestamp) -> Outcome {
        let mut rollout = self.rollout;
        let is_news = rollout.hear(validator, runs > self.epoch.version, now);
        self.set_rollout(rollout, now);
        if is_news { Outcome::Settled } else { Outcome::Lapsed }
    }

    /// An activation stops all who are not ready, so it falls due only on the word of validators that are running.
    fn set_rollout(&mut self, mut rollout: Rollout, now: Timestamp) {
        if rollout.is_due(self.committee()) && !self.rollout.is_due(self.committee()) {
            rollout.call_roll(now);
        }
        self.rollout = rollout;
    }

    /// The outcome that the motion would have with enough approvals.
    pub fn weigh_activation(&self, activation: &Activation) -> Outcome {
        activation
            .flaw(self.motions, self.epoch.version, &self.rollout)
            .map_or(Outcome::Settled, |_| Outcome::Lapsed)
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_activation`] has passed.
    pub fn carry_activation(&mut self, activation: &Activation, now: Timestamp) {
        let mut rollout = self.rollout;
        rollout.threshold = activation.threshold;
        self.set_rollout(rollout, now);
        self.motions += 1;
    }

    /// The outcome of a motion without a [flaw](MembershipMotion::flaw), given what already waits for the epoch to end.
    pub fn weigh_membership(&self, motion: &MembershipMotion) -> Outcome {
        let mut waiting = self
            .seats
            .iter()
            .filter_map(|seat| seat.key.waiting.as_ref())
            .chain(self.operators_waiting.values());
        let mut seats = self.seats.iter().enumerate();
        let is_rekeying =
            seats.any(|(other, seat)| other != motion.member.index() && seat.key.waiting.is_some());
        match motion.application() {
            _ if self.is_changing_members() => Outcome::TooSoon,
            Some(application) if waiting.any(|key| application.keys().contains(key)) => Outcome::WeakKey,
            _ if is_rekeying && self.epoch.version >= FormatVersion::V4 => Outcome::TooSoon,
            _ => Outcome::Settled,
        }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_membership`] has passed.
    pub fn carry_membership(&mut self, motion: &MembershipMotion) {
        self.membership_waiting = Some(motion.clone());
        self.motions += 1;
    }

    fn is_a_newcomers(&self, key: &PublicKey) -> bool {
        let application = self.membership_waiting.as_ref().and_then(MembershipMotion::application);
        application.is_some_and(|application| application.keys().contains(key))
    }

    /// Whether `member` may post its record now. If so, that is counted.
    pub fn draw_post(&mut self, member: ValidatorId, now: Timestamp) -> bool {
        let is_allowed = self.posts.allows(POSTS, member, now);
        if is_allowed {
            self.posts.draw(POSTS, member, now);
        }
        is_allowed
    }

    fn committee(&self) -> Committee {
        self.epoch.committee()
    }

    /// Whether a rejoin, a new key, a change of members or a version waits for the epoch to end.
    pub fn is_ending(&self) -> bool {
        !self.operators_waiting.is_empty()
            || self.is_changing_members()
            || self.rollout.is_due(self.committee())
            || self.seats.iter().any(|seat| seat.rejoin.waiting.is_some() || seat.key.waiting.is_some())
    }

    /// A switch may cut a proposal short. All else can wait for its last block.
    pub fn ends_with(&self, block: Stamp, last_of_proposal: bool) -> bool {
        self.switches_after(block.height)
            || last_of_proposal && self.is_ending() && block.time >= self.epoch_began + EPOCH_SPAN_MIN
    }

    fn switches_after(&self, height: Height) -> bool {
        self.pending_switch.as_ref().is_some_and(|switch| switch.height == height.next())
    }

    /// `parent` is that of the last block. The new epoch begins an era unless it has the signers of `ended`.
    /// So it does after a decision, since lost disks may have signed under the epoch numbers that follow.
    ///
    /// It returns the change of members that has taken effect, if any.
    pub fn begin_epoch(
        &mut self,
        ended: &EpochConfig,
        last_block: Stamp,
        parent: &Digest,
        proposal: &Proposal,
    ) -> Option<MembershipMotion> {
        if self.switches_after(last_block.height)
            && let Some(switch) = self.pending_switch.take()
        {
            (self.epoch.protocol, self.epoch.model) = (switch.protocol, switch.model);
            self.motions += 1;
        }
        let committee = self.committee();
        let activated = self.rollout.is_due(committee).then(|| ended.version.next());
        let regained = proposal.rollback().and_then(|rollback| rollback.version);
        if let Some(version) = activated.max(regained).filter(|version| *version > ended.version) {
            (self.epoch.version, self.rollout) = (version, Rollout::default());
        }
        self.epoch.number = self.epoch.number.next();
        // The proposer is the proposal's own word, which a liar can make anything.
        self.epoch.first_leader = committee.in_turn(committee.place_of(proposal.proposer) as u64);
        self.epoch.rejoined.clear();
        self.epoch_began = last_block.time;
        // A motion was weighed for a Byzantine epoch, and one that outlasted it would change the members under `raft`.
        let is_late = proposal.round.is_decided() || ended.model == FaultModel::Crash;
        if ended.version >= FormatVersion::V6 && self.epoch.model == FaultModel::Crash && is_late {
            self.membership_waiting = None;
        }
        let change = self.change_members(proposal, last_block.time);
        for (validator, seat) in (0..).map(ValidatorId).zip(&mut self.seats) {
            let nonce = seat.rejoin.grant(last_block.time);
            self.epoch.rejoined.extend(nonce.map(|nonce| Rejoin { validator, nonce }));
            if nonce.is_some() {
                self.rejoins.draw(REJOINS, validator, last_block.time);
            }
            if let Some(key) = seat.key.grant(last_block.time) {
                self.epoch.validators[validator.index()] = key;
                self.rejoins.forgive(validator);
                self.rekeys.draw(REKEYS, validator, last_block.time);
            }
        }
        for (member, key) in std::mem::take(&mut self.operators_waiting) {
            self.epoch.operators[member.index()] = key;
            self.rekeys.forgive(member);
            self.posts.forgive(member);
        }
        if let Some(rollback) = proposal.rollback() {
            self.take_rollback(&rollback, last_block.height);
            self.epoch.suspend_for(&rollback, ended.version, last_block.height);
            self.suspension.begin(&self.epoch, last_block.height);
        }
        self.epoch.follow(ended, parent, proposal);
        if !proposal.round.is_decided() {
            self.epoch.confirm_rollback(ended, parent);
        }
        change
    }

    /// A recovery readmits a quorum of the members that it finds, so a motion waits for the epoch after it.
    fn change_members(&mut self, proposal: &Proposal, now: Timestamp) -> Option<MembershipMotion> {
        if proposal.round.is_decided() {
            return None;
        }
        let retirement = self.epoch.take_leaver().map(|Leaver { member, successor }| MembershipMotion {
            number: self.motions,
            member,
            change: MembershipChange::Retire { successor },
        });
        let motion = retirement.or_else(|| self.membership_waiting.take())?;
        motion.apply_to(&mut self.epoch);
        self.seats.resize(self.epoch.validators.len(), Seat::IDLE);
        self.seats[motion.member.index()] = Seat::IDLE;
        self.operators_waiting.remove(&motion.member);
        self.rollout.hear(motion.member, false, now);
        if self.rollout.is_due(self.committee()) {
            self.rollout.call_roll(now);
        }
        Some(motion)
    }

    /// An admission lapses if lost blocks may have given its number out. Any motion lapses if members are to leave again,
    /// since it was weighed without that.
    fn take_rollback(&mut self, rollback: &Rollback, height: Height) {
        self.epoch.take_rollback(rollback, height);
        let (retired, has_leavers) =
            (self.seats.len()..self.epoch.validators.len(), !self.epoch.leavers().is_empty());
        self.membership_waiting.take_if(|motion| has_leavers || retired.contains(&motion.member.index()));
        self.seats.resize(retired.end, Seat::IDLE);
    }
}

/// The answer does not depend on the protocols that this build has, or a validator that lacks one would compute
/// another block than its peers.
fn may_run(Switch { protocol, model, .. }: &Switch) -> bool {
    (1..=PROTOCOL_NAME_BYTES_MAX).contains(&protocol.len())
        && MODELS.iter().all(|(name, its)| name != protocol || its == model)
}
