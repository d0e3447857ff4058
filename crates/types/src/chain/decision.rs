//! The members' decision to go on in a new epoch, when too many validators have forgotten their votes for
//! the protocol to readmit them.
//!
//! A decision stands for one empty proposal, which ends the epoch. Validators seal that proposal, whether or
//! not they may vote, so the epoch ends in an ordinary handoff, and checkers of receipts need know no more.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{HashDomain, Purpose};

use crate::optional::{read_if, write_if};
use crate::{
    ACCOUNTS_MAX, Approvable, Digest, Electorate, EpochNumber, FormatVersion, GenerationMark, Height,
    Proposal, ProposalContent, ProposalId, PublicKey, RecoveryId, Rollback, Round, SUPERSEDED_MAX, Salvage,
    SealedBlocks, Sequence, Signers, Switch, Timestamp, ValidatorId, ValidatorSet, encode,
};

const DECISION: HashDomain = HashDomain::new("switchyard 2 decision");
const START: HashDomain = HashDomain::new("switchyard 2 start");
const SEAL_GIVEN_UP: HashDomain = HashDomain::new("switchyard 5 seal given up");
/// Each generation that a decision comes after counts as so many attempts.
const ATTEMPTS_PER_GENERATION: u32 = 1 << 12;

/// The furthest that a validator has come: its highest seal that may yet be certified, or else its newest
/// certified proposal. Among validators with one certified chain, the greatest extends what any has sealed
/// for a block that may have been certified.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Frontier {
    /// That of the seal, or 0 for a certified proposal.
    pub round: Round,
    pub sequence: Sequence,
    pub proposal: ProposalId,
    /// The newest block once the proposal is executed, and its hash.
    pub height: Height,
    pub block: Digest,
}

/// Stands for one start of one validator's process.
pub type StartId = Digest;

pub fn start_id(nonce: u128) -> StartId {
    START.hash_value(&nonce)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    /// The generations that the chain which it keeps [has passed](Handoffs::generations_passed).
    pub follows: Vec<GenerationMark>,
    /// The keys that are to seal it, and the epoch that it ends.
    pub validators: Vec<PublicKey>,
    pub epoch: EpochNumber,
    /// The chain keeps this and all before it.
    pub base: Frontier,
    /// These processes vote in the new epoch. They were running before it began, so none has voted in it. After them, a
    /// rollback names [the seals that it gives up](Self::give_up_seal).
    pub starts: Vec<(ValidatorId, StartId)>,
    /// The members go ahead although too few validators with their own disks answered to rule out a later block.
    pub accepts_loss: bool,
    /// The members go ahead although liars among those that answered from their own disks could have hidden one.
    pub trusts_answers: bool,
    /// Only if it accepts a rollback.
    pub undone: Undone,
}

/// What a rollback takes back beside payments, as far as the validators know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Undone {
    /// Lost blocks may have given out the account numbers below this, so those that are free are retired.
    pub next_account: u32,
    /// The same for members' numbers.
    pub next_member: u16,
    /// The generations of other chains that it gives up. The chain records the first [`SUPERSEDED_MAX`], and any others
    /// stay unrelated to it.
    pub generations: Vec<GenerationMark>,
    /// One of those chains has come to a crash epoch, in which a majority could go on. So it takes
    /// [an exit quorum](Committee::exit_quorum) to go back into a Byzantine epoch.
    pub crash_epoch: bool,
    /// The members whose keys lost blocks have replaced. The old keys seal the decision.
    pub validator_keys: Vec<ValidatorId>,
    pub operator_keys: Vec<ValidatorId>,
    /// A switch has left it, and it runs again.
    pub protocol: Option<String>,
    /// It is pending again, though a lost block may have cancelled it.
    pub switch: Option<Switch>,
    /// The new epoch has this version, since a motion has activated it. It is named if that block is lost, or for the salvage.
    pub version: Option<FormatVersion>,
    /// Every other set of members that a lost block has brought in. A quorum of each must approve too, or that set could go
    /// on with its own chain.
    pub member_sets: Vec<ValidatorSet>,
    /// The operator keys of the members that lost blocks have admitted, in the order of their numbers.
    pub newcomers: Vec<PublicKey>,
    /// What is not taken back. It counts, and has bytes, only with a `version` from 4 on.
    #[serde(default, skip_serializing_if = "Salvage::is_empty")]
    pub salvage: Salvage,
    /// The kept blocks whose rivals a lost chain may have certified. It counts, and has bytes, only with a `version` from 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sealed: Option<SealedBlocks>,
    /// Only replaced keys have certified the last kept blocks, and only these members hold them, who could all be lying. It
    /// counts as the list before does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sole_holders: Vec<ValidatorId>,
    /// These leavers have their seats again. It counts, and has bytes, only with a `version` from 5 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_seats: Vec<ValidatorId>,
}

impl Undone {
    /// The salvage, if approvals sign it.
    pub fn signed_salvage(&self) -> Option<&Salvage> {
        (self.version >= Some(FormatVersion::V4)).then_some(&self.salvage)
    }

    /// The list of sealed blocks, if approvals sign it.
    pub fn signed_sealed(&self) -> Option<&SealedBlocks> {
        self.sealed.as_ref().filter(|_| self.version >= Some(FormatVersion::V5))
    }

    /// The kept seats, if approvals sign them.
    pub fn signed_seats(&self) -> Option<&Vec<ValidatorId>> {
        (self.version >= Some(FormatVersion::V5)).then_some(&self.kept_seats)
    }
}

impl BorshSerialize for Undone {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let numbers = (self.next_account, self.next_member, &self.generations, self.crash_epoch);
        let epoch = (&self.validator_keys, &self.operator_keys, &self.protocol, &self.switch, self.version);
        BorshSerialize::serialize(&(numbers, epoch, &self.member_sets, &self.newcomers), writer)?;
        write_if(&self.signed_salvage(), writer)?;
        write_if(
            &(self.version >= Some(FormatVersion::V5)).then_some((&self.sealed, &self.sole_holders)),
            writer,
        )?;
        write_if(&self.signed_seats(), writer)
    }
}

impl BorshDeserialize for Undone {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (next_account, next_member, generations, crash_epoch) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (validator_keys, operator_keys, protocol, switch, version) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (member_sets, newcomers) = BorshDeserialize::deserialize_reader(reader)?;
        let salvage: Salvage = read_if(version >= Some(FormatVersion::V4), reader)?.unwrap_or_default();
        if !salvage.suits(version) {
            return Err(io::Error::other("the rollback keeps an order that its version cannot keep"));
        }
        let (sealed, sole_holders) = read_if(version >= Some(FormatVersion::V5), reader)?.unwrap_or_default();
        let kept_seats = read_if(version >= Some(FormatVersion::V5), reader)?.unwrap_or_default();
        Ok(Self {
            next_account,
            next_member,
            generations,
            crash_epoch,
            validator_keys,
            operator_keys,
            protocol,
            switch,
            version,
            member_sets,
            newcomers,
            salvage,
            sealed,
            sole_holders,
            kept_seats,
        })
    }
}

/// Its base's hash fixes its generation. Validators on empty disks do not know that generation, and must check the
/// approvals, so those are signed in [the first](Generation::first).
impl Approvable for Decision {
    const PURPOSE: Purpose = Purpose::Decision;

    fn electorate(&self, members: &Electorate) -> Electorate {
        let Undone { member_sets, newcomers, .. } = &self.undone;
        Electorate {
            keys: [&members.keys[..], newcomers].concat(),
            sets: [&members.sets[..], member_sets].concat(),
        }
    }
}

impl Decision {
    /// One that keeps `base`, knows of no earlier recovery, risks nothing and readmits nobody.
    pub fn on(signers: &Signers, base: Frontier) -> Self {
        Self {
            follows: Vec::new(),
            validators: signers.keys.to_vec(),
            epoch: signers.epoch,
            base,
            starts: Vec::new(),
            accepts_loss: false,
            trusts_answers: false,
            undone: Undone::default(),
        }
    }

    /// It lies above the base's, which may be that of a decision that too few have sealed. It also lies above those of the
    /// recoveries that it supersedes, so that a laggard which is shown both certificates follows this one.
    pub fn round(&self) -> Round {
        let Self { follows, base, starts, accepts_loss, trusts_answers, undone, .. } = self;
        let least = ATTEMPTS_PER_GENERATION.saturating_mul((follows.len() + undone.generations.len()) as u32);
        let attempt = base.round.attempt().map_or(0, |sealed| sealed + 1).max(least);
        // The lot leaves out what changes when the decision goes on to end a second epoch.
        let lot = DECISION.hash_value(&(base.block, starts, accepts_loss, trusts_answers, undone));
        let lot = u32::from_le_bytes(*lot.0.first_chunk().expect("a digest has 32 bytes"));
        Round::of_decision(attempt, lot, undone.crash_epoch)
    }

    /// Whether the members knew of `recovery` when they decided. Every recovery of an earlier release came before.
    pub fn comes_after(&self, recovery: RecoveryId) -> bool {
        match recovery {
            RecoveryId::Ranked(_) => true,
            RecoveryId::Named(mark) => {
                self.follows.contains(&mark) || self.undone.generations.contains(&mark)
            }
        }
    }

    /// The validators whose processes it names.
    pub fn named(&self) -> BTreeSet<ValidatorId> {
        self.starts.iter().map(|(validator, _)| *validator).collect()
    }

    /// Lets a `process` seal this rollback although that leaves out its highest `seal`. The approvals then sign that the
    /// members knew of that very seal. If the chain goes on after the draft, its sealers have higher ones, and still refuse.
    pub fn give_up_seal(&mut self, process: (ValidatorId, StartId), seal: &Frontier) {
        self.starts.push(Self::name_of_seal(process, seal));
    }

    /// The seal of an earlier decision always binds.
    pub fn gives_up_seal(&self, process: (ValidatorId, StartId), seal: &Frontier) -> bool {
        self.accepts_loss
            && !seal.round.is_decided()
            && self.starts.contains(&Self::name_of_seal(process, seal))
    }

    /// It has the form of a start, which release 0.9.0 passes over.
    fn name_of_seal((validator, start): (ValidatorId, StartId), seal: &Frontier) -> (ValidatorId, StartId) {
        (validator, SEAL_GIVEN_UP.hash_value(&(start, seal)))
    }

    pub fn rollback(&self) -> Option<Rollback> {
        self.accepts_loss.then(|| Rollback {
            decision: DECISION.hash_value(self),
            next_account: self.undone.next_account.min(ACCOUNTS_MAX),
            next_member: self.undone.next_member,
            supersedes: self.undone.generations.iter().copied().take(SUPERSEDED_MAX).collect(),
            version: self.undone.version,
            salvage: self.undone.signed_salvage().cloned().unwrap_or_default(),
            sealed: self.undone.signed_sealed().filter(|its| its.ends_with(&self.base)).cloned(),
        })
    }

    /// The proposal that ends the epoch. It has no time, so its block has its parent's.
    pub fn proposal(&self) -> Proposal {
        Proposal::new(ProposalContent {
            parent: self.base.proposal,
            sequence: self.base.sequence.next(),
            round: self.round(),
            proposer: ValidatorId(0),
            time: Timestamp(0),
            memo: self
                .rollback()
                .map_or_else(|| encode(&DECISION.hash_value(self)), |rollback| rollback.memo()),
            batches: Vec::new(),
        })
    }
}
