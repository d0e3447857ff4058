//! Finds a place within a hole from which a peer can fill it, when the hole's start is of no use: no peer holds it, or it
//! is older than this validator keeps history for.

use std::ops::Range;

use switchyard_engine::wire::Request;
use switchyard_store::{Point, Reach};
use switchyard_types::{Certificate, EpochChain, Header, Height, Sequence, Time, Timestamp, ValidatorId};

/// In one lead a peer may name so many places in a row within a hole, and send nothing from them.
pub(super) const PLACES_MAX: u32 = 8;

/// A request with this time asks for an edge.
pub(crate) const FOR_THE_EDGE: Timestamp = Timestamp(u64::MAX);

/// A question to one peer.
#[derive(Clone)]
pub(super) struct Seek {
    pub hole: Range<Point>,
    /// The end of damage is not known, so `hole` then reaches to the end of the log.
    pub is_gap: bool,
    /// Older blocks are not wanted.
    pub since: Timestamp,
    pub peer: ValidatorId,
    /// The hole's start, or the last place that the peer has named.
    pub after: Point,
    /// The peer has no certified place to name, so it is asked for the *edge* at which its history goes on after a hole of
    /// its own. Only the commit that follows can prove that.
    pub is_for_edge: bool,
    /// Within damage, the certified place that it named before it was asked for the edge.
    pub named: Option<Reach>,
    /// How many more it may name. Damage may follow one.
    pub places_left: u32,
    pub asked: Option<Time>,
}

impl Seek {
    pub fn in_gap(peer: ValidatorId, hole: Range<Point>, since: Timestamp) -> Self {
        Self {
            after: hole.start,
            hole,
            since,
            peer,
            is_gap: true,
            is_for_edge: false,
            named: None,
            places_left: PLACES_MAX,
            asked: None,
        }
    }

    pub fn in_damage(peer: ValidatorId, hole: Range<Point>) -> Self {
        Self { is_gap: false, ..Self::in_gap(peer, hole, Timestamp(0)) }
    }

    pub fn request(&self) -> Request {
        let Point { epoch, sequence: after } = self.after;
        Request::Resumption { epoch, after, since: if self.is_for_edge { FOR_THE_EDGE } else { self.since } }
    }

    /// A proof must be able to count on from it. Nobody may know its time.
    pub fn check_edge(&self, point: Point, height: Height) -> Option<Reach> {
        let is_within = self.after < point && point < self.hole.end;
        let is_countable = point.sequence.0.max(height.0) < u64::MAX / 2;
        (is_within && is_countable).then_some(Reach { point, height, time: Timestamp(u64::MAX) })
    }

    /// The end of the commit that the peer has named, if that is certified and lies within the hole.
    pub fn check(&self, epochs: &EpochChain, (certificate, header): &(Certificate, Header)) -> Option<Reach> {
        epochs.check_commit(header.epoch, header, certificate).ok()?;
        let point = match &header.next_epoch {
            Some(next) => Point { epoch: next.number, sequence: Sequence(0) },
            None => Point { epoch: header.epoch, sequence: certificate.statement.slot.sequence },
        };
        let is_within = self.after < point && point < self.hole.end;
        is_within.then_some(Reach { point, height: header.height, time: header.time })
    }
}
