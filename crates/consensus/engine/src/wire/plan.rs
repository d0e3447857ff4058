//! An author's word on who passes its pieces to whom. A leader's plan routes the votes too.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

/// A dealer passes its pieces to so many other circles at most, for each dealer that there is.
const CIRCLES_PER_DEALER_MAX: usize = 2;
const DEALERS_MIN: usize = 2;

/// Validators that are near each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Circle {
    /// They take turns to serve each other and the rest.
    pub relays: Vec<ValidatorId>,
    pub rest: Vec<ValidatorId>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// As in the [`super::Label`]s of its author's parcels.
    pub start: u64,
    pub epoch: EpochNumber,
    pub number: u32,
    /// The serial of the author's newest parcel when it sent this.
    pub dealt: u64,
    /// It holds for the votes on this round's proposals beyond this sequence.
    pub round: Round,
    pub after: Sequence,
    /// The first is the author's own, and its relays are the *dealers*. With none, everything goes directly.
    pub circles: Vec<Circle>,
}

impl Circle {
    pub fn members(&self) -> impl Iterator<Item = ValidatorId> {
        self.relays.iter().chain(&self.rest).copied()
    }

    /// Who collects the votes on a proposal, and hands the quorum to the others.
    pub fn vote_relay(&self, sequence: Sequence) -> ValidatorId {
        self.relays[(sequence.0 % self.relays.len() as u64) as usize]
    }

    /// Whether its relays are enough to be the dealers for so many other `circles`.
    pub fn can_deal_to(&self, circles: usize) -> bool {
        self.relays.len() >= DEALERS_MIN && circles <= self.relays.len() * CIRCLES_PER_DEALER_MAX
    }

    /// Who gets from the author the pieces of a parcel that the circle lacks.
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

    /// Whether it names each validator once at most, and has at least half of each circle serve. A lying author
    /// thus cannot load one validator with more than a few copies of its parcels.
    pub(super) fn is_sound(&self) -> bool {
        let mut named = ValidatorSet::default();
        let mut members = self.circles.iter().flat_map(Circle::members);
        members.all(|member| named.insert(member))
            && self.circles.iter().all(|its| its.relays.len() >= its.rest.len().max(1))
    }

    /// Whether the author can deal parcels. With few neighbours that would be too much for them.
    pub fn carries(&self) -> bool {
        self.circles.split_first().is_some_and(|(home, abroad)| home.can_deal_to(abroad.len()))
    }

    pub fn circle_of(&self, member: ValidatorId) -> Option<usize> {
        self.circles.iter().position(|circle| circle.members().any(|its| its == member))
    }

    /// Who passes on piece `index` of so many `pieces` within a circle. Each relay has one run of pieces, so that
    /// they can share a packet, and the runs fall differently for each parcel, so that blame can tell relays apart.
    pub fn piece_relay(&self, circle: usize, serial: u64, index: usize, pieces: usize) -> ValidatorId {
        let relays = &self.circles[circle].relays;
        let mixed = ((serial << 12) + circle as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let offset = (mixed ^ (mixed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40;
        relays[(index * relays.len() / pieces + offset as usize) % relays.len()]
    }
}
