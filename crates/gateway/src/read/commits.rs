//! The stream of commits, which serves audits.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_api::{CommitReply, Refusal, Span};
use switchyard_store::{History, Passage, Point, ReadError};
use switchyard_types::*;

use super::follow::follow;
use crate::context::Context;
use crate::outlet::Replies;
use crate::room::Caller;
use crate::stored;

/// A stream holds about four of these at once, and the least room for all connections is 4 MiB.
const PIECE_BYTES: usize = 256 << 10;

/// How far a stream has come.
#[derive(Clone, Copy)]
struct Sent {
    point: Point,
    /// Of the step after `point`. That is read again for each piece, so that no more than a piece is held.
    step_bytes: usize,
}

/// Replies, and the last block whose commit they end.
type Read = Result<(Vec<CommitReply>, Height), ReadError>;

pub fn commits(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    span: Span,
) -> Result<Replies<CommitReply>, Refusal> {
    let (sent, in_pieces) = (Mutex::new(None), span.in_pieces);
    let read = if in_pieces { pieces } else { whole };
    follow(context, caller, span, move |context, heights| {
        let (history, mut sent) = (context.sources.reader.history(), sent.lock());
        let start =
            || point_before(history, *heights.start(), in_pieces).map(|point| Sent { point, step_bytes: 0 });
        let so_far = sent.map_or_else(start, Ok).map_err(stored::refusal)?;
        read(history, heights, sent.insert(so_far)).map_err(stored::refusal)
    })
}

fn whole(history: &History, heights: RangeInclusive<Height>, sent: &mut Sent) -> Read {
    let mut replies = Vec::new();
    for commit in history.commits_after(sent.point) {
        let commit = commit?;
        replies.push(CommitReply { commit: encode(&commit).into(), ..CommitReply::default() });
        if let Some(last) = commit.headers().next_back() {
            sent.point = end_of(&commit);
            return Ok((replies, last.height));
        }
    }
    Err(ReadError::Behind { newest: Height(heights.start().0 - 1) })
}

fn pieces(history: &History, heights: RangeInclusive<Height>, sent: &mut Sent) -> Read {
    let (mut replies, mut steps, mut room) = (Vec::new(), Vec::new(), PIECE_BYTES);
    let mut reached = Height(heights.start().0 - 1);
    let mut passages = history.passages_after(sent.point);
    while room > 0 && reached < *heights.end() {
        let Passage { step, end } =
            match passages.next().unwrap_or(Err(ReadError::Behind { newest: reached })) {
                Ok(passage) => passage,
                Err(error) if room == PIECE_BYTES => return Err(error),
                // What lies before a gap is sent first.
                Err(_) => break,
            };
        let encoded = encode(&step);
        let piece = &encoded[sent.step_bytes..encoded.len().min(sent.step_bytes + room)];
        steps.extend_from_slice(piece);
        (sent.step_bytes, room) = (sent.step_bytes + piece.len(), room - piece.len());
        if sent.step_bytes < encoded.len() {
            break;
        }
        let epoch = sent.point.epoch;
        *sent = Sent { point: Point { epoch, sequence: step.proposal.sequence }, step_bytes: 0 };
        if let Some((certificate, tip)) = end {
            let commit = encode(&Commit { epoch, steps: Vec::new(), certificate });
            (reached, room) = (reached.max(tip.height), room.saturating_sub(commit.len()));
            replies.push(CommitReply { commit: commit.into(), steps: std::mem::take(&mut steps).into() });
            if tip.epoch == epoch && tip.next_epoch.is_some() {
                sent.point = start_of(epoch.next());
            }
        }
    }
    replies
        .extend((!steps.is_empty()).then(|| CommitReply { steps: steps.into(), ..CommitReply::default() }));
    Ok((replies, reached))
}

/// Commits without blocks may lie between the block before and the first one wanted.
fn point_before(history: &History, height: Height, in_pieces: bool) -> Result<Point, ReadError> {
    if height == Height(1) {
        return Ok(start_of(EpochNumber(1)));
    }
    let commit = match history.commit(Height(height.0 - 1)) {
        Err(ReadError::Pruned { .. }) => history.commit(height),
        before => before,
    }?;
    // Another validator's commit may have ended with the block before, where this one has further steps.
    let ends_before = |last: &Header| last.height.next() == height && last.next_epoch.is_none();
    let before = commit.steps.iter().find(|step| step.execution.headers.last().is_some_and(ends_before));
    if let Some(step) = before.filter(|_| in_pieces) {
        return Ok(Point { epoch: commit.epoch, sequence: step.proposal.sequence });
    }
    if commit.headers().all(|header| header.height < height) {
        return Ok(end_of(&commit));
    }
    Ok(Point { epoch: commit.epoch, sequence: Sequence(commit.steps[0].proposal.sequence.0 - 1) })
}

fn start_of(epoch: EpochNumber) -> Point {
    Point { epoch, sequence: Sequence(0) }
}

fn end_of(commit: &Commit) -> Point {
    match commit.handoff() {
        Some(_) => start_of(commit.epoch.next()),
        None => {
            Point { epoch: commit.epoch, sequence: commit.steps[commit.steps.len() - 1].proposal.sequence }
        }
    }
}
