//! An author's word on who passes its pieces to whom. A leader's plan routes the votes too.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use super::{Label, Shape, Tier};

/// A dealer passes its pieces to so many other circles at most, for each dealer that there is.
const CIRCLES_PER_DEALER_MAX: usize = 2;
const DEALERS_MIN: usize = 2;
const FEW_DEALERS: usize = 3;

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
    /// The first is at or near the author's site, and its relays are the *dealers*. With none, everything goes directly.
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

    /// Who is asked first for the pieces of a parcel. Under wire version 8, it shares what the author sends it.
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
        self.members().all(|member| named.insert(member))
            && self.circles.iter().all(|its| its.relays.len() >= its.rest.len().max(1))
    }

    /// Whether the author can deal parcels. With few neighbours that would be too much for them.
    pub fn carries(&self) -> bool {
        self.circles.split_first().is_some_and(|(home, abroad)| home.can_deal_to(abroad.len()))
    }

    /// Whether the dealers are so few that parity covers none of them, and each parcel waits for the slowest. They then send more
    /// than the author does, even if it sends the leader a copy too.
    pub fn needs_every_dealer(&self) -> bool {
        self.circles.first().is_some_and(|home| home.relays.len() <= FEW_DEALERS)
    }

    pub fn circle_of(&self, member: ValidatorId) -> Option<usize> {
        self.circles.iter().position(|circle| circle.members().any(|its| its == member))
    }

    /// Who passes piece `index` to the members of a circle.
    ///
    /// Within a circle, each relay has one run of each tier, so that they can share a system call. The runs fall differently for each tier and
    /// parcel, so that no relay depends on one dealer, and blame can tell them apart.
    pub fn piece_relay(&self, circle: usize, label: &Label, index: usize, shape: &Shape) -> ValidatorId {
        let tier = shape.tier_of(index);
        let (pieces, salt) = (shape.pieces_of(tier), if tier == Tier::Flat { 0 } else { circle });
        let mixed = ((label.serial << 12) + ((tier as usize) << 10 | salt) as u64)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let offset = ((mixed ^ (mixed >> 31)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) as usize;
        if tier == Tier::Flat {
            return self.flat_relay(label.author, offset, index - pieces.start);
        }
        let relays = &self.circles[circle].relays;
        relays[((index - pieces.start) * relays.len() / pieces.len() + offset) % relays.len()]
    }

    /// All members but the author take turns, in an order that `offset` picks. So no choice of liars gets much over its share.
    fn flat_relay(&self, author: ValidatorId, offset: usize, turn: usize) -> ValidatorId {
        const PRIMES: [usize; 8] = [1031, 1033, 1039, 1049, 1051, 1061, 1063, 1069];
        let lists = || self.circles.iter().flat_map(|circle| [&circle.relays, &circle.rest]);
        let others = lists().map(|list| list.len() - usize::from(list.contains(&author))).sum::<usize>();
        let place = (turn * PRIMES[(offset >> 16) % PRIMES.len()] + offset) % others.max(1);
        lists().flatten().copied().filter(|&member| member != author).nth(place).unwrap_or(author)
    }

    /// The only two that give `asker` the pieces that it lacks of a parcel: a neighbour, and a dealer or a dealer's relay.
    pub fn menders(&self, asker: ValidatorId, serial: u64) -> Option<[ValidatorId; 2]> {
        let home = self.circle_of(asker)?;
        let abroad = self.circles.get(usize::from(home == 0))?;
        Some([self.circles[home].mender(serial), abroad.mender(serial.wrapping_add(asker.0.into()))])
    }

    /// Whom `member`, of this `circle`, gives the covers for the circles' tiers. A relay has them from its dealers, and
    /// anybody else from three who pass it pieces.
    pub fn cover_recipients(
        &self,
        (member, circle): (ValidatorId, usize),
        label: &Label,
        shape: &Shape,
    ) -> ValidatorSet {
        let mut recipients = ValidatorSet::default();
        for index in (0..shape.first).filter(|&index| self.piece_relay(circle, label, index, shape) == member)
        {
            let is_bearer = [0, shape.first / 2, shape.first - 1].contains(&index);
            let rest = self.circles[circle].rest.iter().copied().filter(|_| is_bearer);
            let abroad = (1..self.circles.len())
                .filter(|&its| circle == 0 && (is_bearer || self.circles[its].relays.len() > 1));
            rest.chain(abroad.map(|its| self.piece_relay(its, label, index, shape)))
                .for_each(|to| _ = recipients.insert(to));
        }
        recipients.remove(label.author);
        recipients
    }

    /// What the author sends to deal the flat tier, or else the other two: to whom, and the index of a cover or a piece.
    pub fn dealings(
        &self,
        label: Label,
        shape: Shape,
        is_flat: bool,
    ) -> impl Iterator<Item = (ValidatorId, usize)> {
        let (pieces, circles) =
            if is_flat { (self.flat_pieces(&shape), usize::MAX) } else { (0..shape.circling, 1) };
        let takers =
            self.circles.iter().take(circles).flat_map(move |circle| {
                circle.relays.iter().chain(circle.rest.iter().filter(move |_| is_flat))
            });
        let covers = takers
            .filter(move |&&to| to != label.author)
            .flat_map(move |&to| shape.covers()[usize::from(is_flat)].clone().map(move |index| (to, index)));
        covers.chain(pieces.map(move |index| (self.piece_relay(0, &label, index, &shape), index)))
    }

    pub fn flat_pieces(&self, shape: &Shape) -> Range<usize> {
        shape.flat_pieces(self.members().count().saturating_sub(1))
    }

    pub fn members(&self) -> impl Iterator<Item = ValidatorId> {
        self.circles.iter().flat_map(Circle::members)
    }
}
