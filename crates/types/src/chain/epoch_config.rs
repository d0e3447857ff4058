//! What an epoch's last header says of the next epoch.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::optional::{read_if, write_if};
use crate::{
    Account, Committee, Digest, EpochNumber, Extensions, FaultModel, FormatVersion, Generation, Proposal,
    PublicKey, Recovery, Rejoin, Terms, ValidatorId, ValidatorSet, encode, limits,
};

const ERA: HashDomain = HashDomain::new("switchyard 1 era");
const RECOVERY_SEED: HashDomain = HashDomain::new("switchyard 1 recovery");
/// The extension that holds the retired members, once there are any.
pub(crate) const RETIRED: u16 = 1;
/// The extension that holds a [`Recovery`].
const RECOVERY: u16 = 2;
/// No epoch has this number, so where version 1 has the number, it announces a later version.
const VERSION_FOLLOWS: EpochNumber = EpochNumber(0);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochConfig {
    pub version: FormatVersion,
    pub number: EpochNumber,
    pub protocol: String,
    pub model: FaultModel,
    /// By member's number, those of retired members too.
    pub validators: Vec<PublicKey>,
    /// Whoever proposed the last block before it.
    pub first_leader: ValidatorId,
    /// Validators that vote again from this epoch on.
    pub rejoined: Vec<Rejoin>,
    /// Empty in version 1, where they are those of the genesis.
    pub operators: Vec<PublicKey>,
    /// None in version 1, where each epoch is an era of its own.
    pub era: Option<Era>,
    /// None before version 3.
    pub generation: Option<Generation>,
    /// Empty before version 3.
    pub extensions: Extensions,
}

/// A run of epochs with the same version, members, keys and fault model, and no recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Era {
    pub first: EpochNumber,
    pub id: Digest,
}

impl EpochConfig {
    /// The members of an epoch that the ledger has made or a handoff has proved.
    pub fn committee(&self) -> Committee {
        self.possible_committee().expect("a network can have the epoch's members")
    }

    pub(crate) fn possible_committee(&self) -> Option<Committee> {
        let retired = match self.extensions.get(RETIRED) {
            Some(bytes) => borsh::from_slice(bytes).ok().filter(|set: &ValidatorSet| !set.is_empty())?,
            None => ValidatorSet::default(),
        };
        Committee::without(self.validators.len(), retired)
    }

    /// Gives the next number to a new member.
    pub fn admit(&mut self, validator: PublicKey, operator: PublicKey) -> ValidatorId {
        self.validators.push(validator);
        self.operators.push(operator);
        ValidatorId(self.validators.len() as u16 - 1)
    }

    /// Uses up the free numbers below `next`, so that no member gets them.
    pub fn retire_numbers_below(&mut self, next: u16) {
        while self.validators.len() < usize::from(next).min(limits::VALIDATORS_MAX) {
            let nobody = self.admit(Account::RETIRED.key, Account::RETIRED.key);
            self.retire(nobody);
        }
    }

    /// Takes the seat of a member that is not the last. If it was to lead first, the next by number does.
    pub fn retire(&mut self, member: ValidatorId) {
        let mut retired = self.committee().retired();
        retired.insert(member);
        self.extensions.set(RETIRED, encode(&retired));
        let committee = self.committee();
        self.first_leader = committee.in_turn(committee.place_of(self.first_leader) as u64);
    }

    /// Whether the same signatures count in both.
    pub fn has_signers_of(&self, other: &Self) -> bool {
        (self.version, self.model, &self.validators, &self.operators)
            == (other.version, other.model, &other.validators, &other.operators)
            && self.extensions.get(RETIRED) == other.extensions.get(RETIRED)
    }

    /// Gives this epoch its era and its generation, once all else is set. `proposal` made the last block of `ended`, and
    /// `parent` is that block's parent.
    pub fn follow(&mut self, ended: &Self, parent: &Digest, proposal: &Proposal) {
        self.follow_by(ended, parent, proposal.recovery());
    }

    /// The same, for a proposal with this `recovery`. A recovery begins an era, since lost disks may have signed under
    /// the epoch numbers that follow.
    pub fn follow_by(&mut self, ended: &Self, parent: &Digest, recovery: Option<Recovery>) {
        assert!(self.version >= FormatVersion::V3, "earlier versions have no generations");
        match &recovery {
            Some(recovery) => self.extensions.set(RECOVERY, encode(recovery)),
            None => self.extensions.remove(RECOVERY),
        }
        self.set_sealed_blocks(recovery.as_ref().and_then(|its| its.rollback.as_ref()?.sealed.as_ref()));
        let goes_on = self.has_signers_of(ended) && recovery.is_none();
        self.era = if goes_on { ended.era } else { self.era_begun(parent) };
        self.generation = self.generation_after(ended);
    }

    /// Makes this epoch the first of an era. `parent` is that of the header that will hold it.
    pub fn begin_era(&mut self, parent: &Digest) {
        self.era = self.era_begun(parent);
    }

    pub(crate) fn era_begun(&self, parent: &Digest) -> Option<Era> {
        let seed = self.recovery().map_or(*parent, |recovery| RECOVERY_SEED.hash_value(&(parent, recovery)));
        let mut identity = encode(&(seed, self.number, self.model, &self.validators, &self.operators));
        identity.extend(self.extensions.get(RETIRED).unwrap_or_default());
        (self.version >= FormatVersion::V2).then(|| Era { first: self.number, id: ERA.hash(&identity) })
    }

    /// A recovery begins a generation, and so does the upgrade to version 3.
    pub(crate) fn generation_after(&self, ended: &Self) -> Option<Generation> {
        let begun = self.era.filter(|_| self.version >= FormatVersion::V3).map(|era| Generation(era.id));
        ended.generation.filter(|_| !self.follows_recovery()).or(begun)
    }

    pub(crate) fn follows_recovery(&self) -> bool {
        self.extensions.get(RECOVERY).is_some()
    }

    /// The recovery that began this very epoch, in version 3.
    pub fn recovery(&self) -> Option<Recovery> {
        borsh::from_slice(self.extensions.get(RECOVERY)?).ok()
    }

    /// The terms of a submission for this epoch that sets no condition of its own.
    pub fn terms(&self) -> Terms {
        self.generation.map_or(Terms::VERSION_2, Terms::of)
    }

    pub fn begins_era(&self) -> bool {
        self.era.is_none_or(|era| era.first == self.number)
    }
}

impl BorshSerialize for EpochConfig {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version, number, protocol, model, validators, first_leader, rejoined, operators, era, ..
        } = self;
        version.write_added(&(VERSION_FOLLOWS, version), writer)?;
        (number, protocol, model, validators, first_leader, rejoined).serialize(writer)?;
        version.write_added(operators, writer)?;
        write_if(era, writer)?;
        write_if(&self.generation.map(|generation| (generation, &self.extensions)), writer)
    }
}

impl BorshDeserialize for EpochConfig {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, number) = match EpochNumber::deserialize_reader(reader)? {
            VERSION_FOLLOWS => match u8::deserialize_reader(reader)? {
                0 | 1 => return Err(io::Error::other("version 1 does not announce itself")),
                later => (FormatVersion(later), EpochNumber::deserialize_reader(reader)?),
            },
            number => (FormatVersion::V1, number),
        };
        let (protocol, model, validators, first_leader, rejoined) =
            BorshDeserialize::deserialize_reader(reader)?;
        let operators = version.read_added(reader)?;
        let era = read_if(version >= FormatVersion::V2, reader)?;
        let (generation, extensions) =
            read_if::<(_, Extensions)>(version >= FormatVersion::V3, reader)?.unzip();
        let extensions = extensions.unwrap_or_default();
        Ok(Self {
            version,
            number,
            protocol,
            model,
            validators,
            first_leader,
            rejoined,
            operators,
            era,
            generation,
            extensions,
        })
    }
}
