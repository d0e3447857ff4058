//! Generations: the stretches of a chain between two recoveries.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, EpochChain, EpochNumber, Handoff, Handoffs, Header, NetworkId};

/// The id of the era that the newest recovery, or the upgrade to version 3, began. On a network that has had
/// neither, it is the network's id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Generation(pub Digest);

/// The first bytes of a [`Generation`], which is all of it that a submission carries.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct GenerationMark(pub [u8; 8]);

/// What a chain's handoffs show of a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenerationPlace<'a> {
    Current,
    /// It is of this chain, and `last` was its last block. What was signed for it may be in a block up to that one.
    Earlier {
        last: &'a Header,
    },
    /// A recovery of this chain has given it up whole. No block of this chain holds what was signed for it.
    Superseded,
    /// It may lie ahead of these handoffs. If they are known to be the newest, it is not of this chain.
    Unknown,
}

impl Generation {
    /// The one in which a network begins. Approvals of versions 1 and 2 were all signed as in this one.
    pub fn first(network: &NetworkId) -> Self {
        Self(*network)
    }

    pub fn mark(&self) -> GenerationMark {
        GenerationMark(*self.0.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl std::fmt::Display for Generation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl std::fmt::Display for GenerationMark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl From<GenerationMark> for String {
    fn from(mark: GenerationMark) -> Self {
        mark.to_string()
    }
}

impl TryFrom<String> for GenerationMark {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let mark = u64::from_str_radix(&text, 16).ok().map(|number| Self(number.to_be_bytes()));
        mark.filter(|mark| mark.to_string() == text).ok_or("a generation's mark has 16 hexadecimal digits")
    }
}

impl Handoff {
    /// The generation that begins after it, if one does. Versions 1 and 2 record none, so there it is worked out.
    pub fn generation_begun(&self) -> Option<Generation> {
        match self.header.next_epoch.as_ref()?.generation {
            Some(next) => (self.header.generation != Some(next)).then_some(next),
            None => {
                self.recovery().and_then(|_| Epoch::after(&self.header)).map(|next| Generation(next.era().id))
            }
        }
    }
}

impl Handoffs {
    /// The generation of the epoch that the newest begins.
    pub fn generation(&self, network: &NetworkId) -> Generation {
        self.generation_in(network, self.epoch())
    }

    /// The generation of the blocks of `epoch`. The block of a recovery is the last of the generation before.
    pub fn generation_in(&self, network: &NetworkId, epoch: EpochNumber) -> Generation {
        let before = &self[..self.len() - self.after(epoch).len()];
        before.iter().rev().find_map(Handoff::generation_begun).unwrap_or(Generation::first(network))
    }

    pub fn place_of(&self, network: &NetworkId, mark: GenerationMark) -> GenerationPlace<'_> {
        let mut running = Generation::first(network);
        for handoff in self.iter() {
            match handoff.generation_begun() {
                Some(_) if running.mark() == mark => {
                    return GenerationPlace::Earlier { last: &handoff.header };
                }
                begun => running = begun.unwrap_or(running),
            }
        }
        match () {
            _ if running.mark() == mark => GenerationPlace::Current,
            _ if self.generations_passed().any(|passed| passed == mark) => GenerationPlace::Superseded,
            _ => GenerationPlace::Unknown,
        }
    }

    /// The generations that these handoffs have begun or superseded, oldest first.
    pub fn generations_passed(&self) -> impl Iterator<Item = GenerationMark> {
        self.iter().flat_map(|handoff| {
            let superseded = handoff.rollback().map(|rollback| rollback.supersedes).unwrap_or_default();
            superseded.into_iter().chain(handoff.generation_begun().map(|begun| begun.mark()))
        })
    }

    /// The last header of the earlier versions, once a network that began in one has come to version 3.
    pub fn last_before_version_3(&self) -> Option<&Header> {
        let leads_on =
            |last: &&Header| last.next_epoch.as_ref().is_some_and(|next| next.generation.is_some());
        self.iter().map(|handoff| &handoff.header).find(leads_on).filter(|last| last.generation.is_none())
    }
}

impl EpochChain {
    /// The generation that a new submission or approval must sign.
    pub fn generation(&self) -> Generation {
        self.current().config.generation.unwrap_or_else(|| self.handoffs().generation(self.network()))
    }

    /// The generation of a header that has been checked, of any version, or of block 0.
    pub fn generation_of(&self, header: &Header) -> Generation {
        header.generation.unwrap_or_else(|| self.handoffs().generation_in(self.network(), header.epoch))
    }

    pub fn place_of(&self, mark: GenerationMark) -> GenerationPlace<'_> {
        self.handoffs().place_of(self.network(), mark)
    }
}
