//! An author's word on who passes its shards to whom. A leader's plan routes the votes too.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{EpochNumber, Round, Sequence, ValidatorId, ValidatorSet};

use super::{Label, Shape, Tier};

/// A disperser passes its shards to so many other relay groups at most, for each disperser that there is.
const GROUPS_PER_DISPERSER_MAX: usize = 2;
const DISPERSERS_MIN: usize = 2;
const FEW_DISPERSERS: usize = 3;

/// Validators that are near each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayGroup {
    /// They take turns to serve each other and the rest.
    pub relays: Vec<ValidatorId>,
    pub rest: Vec<ValidatorId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// As in the [`super::Label`]s of its author's payloads.
    pub start: u64,
    pub epoch: EpochNumber,
    pub number: u32,
    /// The serial of the author's newest payload when it sent this.
    pub dispersed: u64,
    /// It holds for the votes on this round's proposals beyond this sequence.
    pub round: Round,
    pub after: Sequence,
    /// The first is at or near the author's site, and its relays are the *dispersers*. With none, everything goes directly.
    pub groups: Vec<RelayGroup>,
}

impl RelayGroup {
    pub fn members(&self) -> impl Iterator<Item = ValidatorId> {
        self.relays.iter().chain(&self.rest).copied()
    }

    /// Who collects the votes on a proposal, and hands the quorum to the others.
    pub fn vote_relay(&self, sequence: Sequence) -> ValidatorId {
        self.relays[(sequence.0 % self.relays.len() as u64) as usize]
    }

    /// Whether its relays are enough to be the dispersers for so many other `groups`.
    pub fn can_disperse_to(&self, groups: usize) -> bool {
        self.relays.len() >= DISPERSERS_MIN && groups <= self.relays.len() * GROUPS_PER_DISPERSER_MAX
    }

    /// Who is asked first for the shards of a payload. Under wire version 8, it shares what the author sends it.
    pub fn mender(&self, serial: u64) -> ValidatorId {
        self.vote_relay(Sequence(serial))
    }
}

impl Plan {
    /// The `after` of a plan whose author does not lead, so that it holds for no votes.
    pub const NO_VOTES: Sequence = Sequence(u64::MAX);

    pub fn routes_votes(&self) -> bool {
        self.after != Self::NO_VOTES
    }

    /// Whether it names each validator once at most, and has at least half of each relay group serve. A lying author
    /// thus cannot load one validator with more than a few copies of its payloads.
    pub(super) fn is_sound(&self) -> bool {
        let mut named = ValidatorSet::default();
        self.members().all(|member| named.insert(member))
            && self.groups.iter().all(|its| its.relays.len() >= its.rest.len().max(1))
    }

    /// Whether the author can disperse payloads. With few neighbours that would be too much for them.
    pub fn carries(&self) -> bool {
        self.groups.split_first().is_some_and(|(home, abroad)| home.can_disperse_to(abroad.len()))
    }

    /// Whether the dispersers are so few that parity covers none of them, and each payload waits for the slowest. They then send more
    /// than the author does, even if it sends the leader a copy too.
    pub fn needs_every_disperser(&self) -> bool {
        self.groups.first().is_some_and(|home| home.relays.len() <= FEW_DISPERSERS)
    }

    pub fn group_of(&self, member: ValidatorId) -> Option<usize> {
        self.groups.iter().position(|group| group.members().any(|its| its == member))
    }

    /// Who passes shard `index` to the members of a relay group.
    ///
    /// Within a group, each relay has one run of each tier, so that they can share a system call. The runs fall differently for each tier and
    /// payload, so that no relay depends on one disperser, and blame can tell them apart.
    pub fn shard_relay(&self, group: usize, label: &Label, index: usize, shape: &Shape) -> ValidatorId {
        let tier = shape.tier_of(index);
        let (shards, salt) = (shape.shards_of(tier), if tier == Tier::Flat { 0 } else { group });
        let mixed = ((label.serial << 12) + ((tier as usize) << 10 | salt) as u64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let offset = ((mixed ^ (mixed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) as usize;
        if tier == Tier::Flat {
            return self.flat_relay(label.author, offset, index - shards.start);
        }
        let relays = &self.groups[group].relays;
        relays[((index - shards.start) * relays.len() / shards.len() + offset) % relays.len()]
    }

    /// All members but the author take turns, in an order that `offset` picks. So no choice of liars gets much over its share.
    fn flat_relay(&self, author: ValidatorId, offset: usize, turn: usize) -> ValidatorId {
        const PRIMES: [usize; 8] = [1031, 1033, 1039, 1049, 1051, 1061, 1063, 1069];
        let lists = || self.groups.iter().flat_map(|group| [&group.relays, &group.rest]);
        let others = lists().map(|list| list.len() - usize::from(list.contains(&author))).sum::<usize>();
        let place = (turn * PRIMES[(offset >> 16) % PRIMES.len()] + offset) % others.max(1);
        lists().flatten().copied().filter(|&member| member != author).nth(place).unwrap_or(author)
    }

    /// The only two that give `asker` the shards that it lacks of a payload: a neighbour, and a disperser or a disperser's relay.
    pub fn menders(&self, asker: ValidatorId, serial: u64) -> Option<[ValidatorId; 2]> {
        let home = self.group_of(asker)?;
        let abroad = self.groups.get(usize::from(home == 0))?;
        Some([self.groups[home].mender(serial), abroad.mender(serial.wrapping_add(asker.0.into()))])
    }

    /// Whom `member`, of this `group`, gives the covers for the groups' tiers. A relay has them from its dispersers, and
    /// anybody else from three who pass it shards.
    pub fn cover_recipients(
        &self,
        (member, group): (ValidatorId, usize),
        label: &Label,
        shape: &Shape,
    ) -> ValidatorSet {
        let mut recipients = ValidatorSet::default();
        for index in (0..shape.first).filter(|&index| self.shard_relay(group, label, index, shape) == member)
        {
            let is_bearer = [0, shape.first / 2, shape.first - 1].contains(&index);
            let rest = self.groups[group].rest.iter().copied().filter(|_| is_bearer);
            let abroad = (1..self.groups.len())
                .filter(|&its| group == 0 && (is_bearer || self.groups[its].relays.len() > 1));
            rest.chain(abroad.map(|its| self.shard_relay(its, label, index, shape)))
                .for_each(|to| _ = recipients.insert(to));
        }
        recipients.remove(label.author);
        recipients
    }

    /// What the author sends to disperse the flat tier, or else the other two: to whom, and the index of a cover or a shard.
    pub fn first_hops(
        &self,
        label: Label,
        shape: Shape,
        is_flat: bool,
    ) -> impl Iterator<Item = (ValidatorId, usize)> {
        let (shards, groups) =
            if is_flat { (self.flat_shards(&shape), usize::MAX) } else { (0..shape.circling, 1) };
        let takers = self
            .groups
            .iter()
            .take(groups)
            .flat_map(move |group| group.relays.iter().chain(group.rest.iter().filter(move |_| is_flat)));
        let covers = takers
            .filter(move |&&to| to != label.author)
            .flat_map(move |&to| shape.covers()[usize::from(is_flat)].clone().map(move |index| (to, index)));
        covers.chain(shards.map(move |index| (self.shard_relay(0, &label, index, &shape), index)))
    }

    pub fn flat_shards(&self, shape: &Shape) -> Range<usize> {
        shape.flat_shards(self.members().count().saturating_sub(1))
    }

    pub fn members(&self) -> impl Iterator<Item = ValidatorId> {
        self.groups.iter().flat_map(RelayGroup::members)
    }
}
