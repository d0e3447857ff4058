//! Answers peers' requests from disk.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_engine::wire::*;
use switchyard_store::{Meter, Point, ReadError};
use switchyard_types::{Batch, BatchId, Certificate, Height, Sequence, encode, limits};

use crate::Reader;
use crate::download::{Reply, newest_snapshot, snapshot_piece};
use crate::mend::{Anchor, FOR_THE_EDGE, Page, PageAsk};
use crate::snapshot::Catalog;

/// The answer to a request, for `Input::Served`.
pub struct Served {
    pub frames: Vec<Bytes>,
    /// What it took from the disk, which can be far more than the frames hold.
    pub read_bytes: usize,
}

impl Reader {
    /// What is damaged here is as good as pruned, so the peer asks another.
    pub fn serve(&self, request: &Request) -> Served {
        let meter = Meter::default();
        let catalog = Arc::new(Catalog { disk: meter.on(&self.catalog.disk), ..(*self.catalog).clone() });
        let frames =
            Self { history: self.history.metered(&meter), catalog, ..self.clone() }.frames(request, &meter);
        Served { frames, read_bytes: meter.read_bytes() }
    }

    fn ancestry(&self, height: Height, descendant: Height) -> Result<Vec<Message>, ReadError> {
        let tip = self.history.tip();
        let descendant = if descendant < tip.height { self.history.header(descendant)? } else { tip };
        let path = descendant.ancestry_of(height, |height| self.history.header(height))?;
        Ok(Vec::from_iter(path.map(|path| Message::Ancestry { height, descendant: descendant.into(), path })))
    }

    fn frames(&self, request: &Request, meter: &Meter) -> Vec<Bytes> {
        let stored = |reply: Reply| Ok(vec![Message::Stored(encode(&reply))]);
        let messages = match *request {
            Request::Stretch { epoch, after, gap } => self.stretch(Point { epoch, sequence: after }, gap),
            Request::Batches { epoch, sequence, ref batches } => {
                self.batches(Point { epoch, sequence }, batches).map(singly)
            }
            Request::Bundle { epoch, sequence, ref batches } => {
                let bundled = |all: Vec<_>| {
                    Bundle::of(&all).map_or_else(|| singly(all), |its| vec![Message::Bundle(its)])
                };
                self.batches(Point { epoch, sequence }, batches).map(bundled)
            }
            Request::Waypoints { epoch, after, before } => {
                let certificates = self.waypoints(Point { epoch, sequence: after }, before);
                Ok(vec![Message::Waypoints { epoch, certificates }])
            }
            Request::Landmark { epoch, sequence } => {
                self.history.landmark(Point { epoch, sequence }).map(|found| {
                    let landmark =
                        found.map(|(proposal, height, block)| Landmark { proposal, height, block });
                    vec![Message::Landmark { epoch, sequence, landmark }]
                })
            }
            Request::Ancestry { height, descendant } => self.ancestry(height, descendant),
            // These are answered from memory, or not at all.
            Request::Proposal { .. }
            | Request::Manifest { .. }
            | Request::Recovery { .. }
            | Request::Eras { .. }
            | Request::Headers { .. }
            | Request::Shown { .. } => Ok(Vec::new()),
            Request::NewestSnapshot { epoch } => {
                stored(newest_snapshot(&self.catalog, &self.history.handoffs(), epoch))
            }
            Request::SnapshotPiece { height, number } => {
                stored(snapshot_piece(&self.catalog, height, number))
            }
            Request::History { epoch, after, offset } => {
                let ask = PageAsk { after: Point { epoch, sequence: after }, offset };
                stored(Reply::History(Page::read(&self.history, ask)))
            }
            Request::Resumption { epoch, after, since: FOR_THE_EDGE } => {
                let edge = self.history.end_of_hole(Point { epoch, sequence: after }).ok().flatten();
                stored(edge.map_or(Reply::Resumption(None), |(point, height)| Reply::Edge(point, height)))
            }
            Request::Resumption { epoch, after, since } => {
                let end = self.history.resumption(Point { epoch, sequence: after }, since);
                stored(Reply::Resumption(end.ok().flatten().map(Box::new)))
            }
            Request::Anchor { since } => stored(Reply::Anchor(
                Anchor::read(&self.catalog, &self.history, since).unwrap_or(Anchor::None),
            )),
            Request::Names { number } => {
                stored(Reply::Names { number, bytes: self.archive.serve(number, meter).as_ref().map(encode) })
            }
        };
        let messages = messages.unwrap_or_else(|error| match error {
            ReadError::Behind { .. } => Vec::new(),
            ReadError::Pruned { .. } => vec![Message::Pruned],
            ReadError::Store(error) => {
                tracing::error!(%error, "cannot serve history to a peer");
                vec![Message::Pruned]
            }
        });
        messages.iter().map(Message::encode).collect()
    }

    fn stretch(&self, after: Point, gap: Option<Sequence>) -> Result<Vec<Message>, ReadError> {
        self.catalog.pins.lock().note_fetch(after);
        let (mut batch_bytes, mut own_bytes) = (0, 0);
        let stretch = self.history.stretch(after, |proposal| {
            batch_bytes += proposal.batch_bytes();
            own_bytes += proposal_bytes(proposal);
            // A peer commits none of a stretch unless it gets all of its batches.
            Some(proposal.id()) == self.last_before_hole
                || batch_bytes > STRETCH_BATCH_BYTES
                || own_bytes > STRETCH_PROPOSAL_BYTES
        })?;
        Ok(stretch.map(|stretch| Message::of_stretch(after.epoch, stretch, gap)).unwrap_or_default())
    }

    fn waypoints(&self, after: Point, before: Sequence) -> Vec<Certificate> {
        let (mut chosen, mut last, mut signers) = (Vec::new(), after.sequence, 0);
        for certificate in self.history.certificates_after(after) {
            let sequence = certificate.statement.slot.sequence;
            signers = signers.max(certificate.signatures.len());
            if sequence >= before || chosen.len() >= waypoints_max(signers) {
                break;
            }
            if sequence.0.saturating_sub(last.0) >= WAYPOINT_SPACING {
                last = sequence;
                chosen.push(certificate);
            }
        }
        chosen
    }

    fn batches(&self, point: Point, asked: &[BatchId]) -> Result<Vec<Batch>, ReadError> {
        let mut bytes = 0;
        let fits = |id: &&BatchId| {
            bytes += id.bytes as usize;
            bytes <= FETCH_BYTES_MAX
        };
        let count = asked.iter().take(limits::PROPOSAL_BATCHES_MAX).take_while(fits).count();
        self.history.batches(point, &asked[..count])
    }
}

fn singly(batches: Vec<Batch>) -> Vec<Message> {
    batches.into_iter().map(|batch| Message::Fetched(batch, BatchNumber::default())).collect()
}
