//! Finds a place within a gap from which a peer can fill it, when the gap's start is of no use: no peer holds it, or it
//! is older than this validator keeps history for.

use std::ops::Range;

use switchyard_engine::wire::Request;
use switchyard_store::{Point, Reach};
use switchyard_types::*;

/// A question to one peer.
pub(super) struct Seek {
    pub gap: Range<Reach>,
    /// Older blocks are not wanted.
    pub since: Timestamp,
    pub peer: ValidatorId,
    /// The gap's start, or the last place that the peer has named.
    pub after: Point,
    /// How many it has named. Damage may follow one.
    pub named: u32,
    pub asked: Option<Time>,
}

impl Seek {
    pub fn request(&self) -> Request {
        let Point { epoch, sequence: after } = self.after;
        Request::Resumption { epoch, after, since: self.since }
    }

    /// The end of the commit that the peer has named, if that is certified and lies within the gap.
    pub fn check(&self, epochs: &EpochChain, (certificate, header): &(Certificate, Header)) -> Option<Reach> {
        epochs.check_commit(header.epoch, header, certificate).ok()?;
        let point = match &header.next_epoch {
            Some(next) => Point { epoch: next.number, sequence: Sequence(0) },
            None => Point { epoch: header.epoch, sequence: certificate.statement.slot.sequence },
        };
        let is_within = self.after < point && point < self.gap.end.point;
        is_within.then_some(Reach { point, height: header.height, time: header.time })
    }
}
