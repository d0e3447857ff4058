//! The stream of commits, which serves audits.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use switchyard_api::{CommitReply, Refusal, Span};
use switchyard_store::{History, Passage, Point, ReadError};
use switchyard_types::{Commit, EpochNumber, Header, Height, Sequence, encode};

use super::follow::{follow, framed};
use super::freshness::Checker;
use crate::context::Context;
use crate::outlet::Replies;
use crate::room::Caller;
use crate::stored;

/// A stream holds about four of these at once, and the least room for all connections is 4 MiB.
const PIECE_BYTES: usize = 256 << 10;
/// An encoded commit begins with its epoch and the number of its steps.
const COMMIT_HEAD_BYTES: usize = size_of::<EpochNumber>() + size_of::<u32>();

/// How far a stream has come.
#[derive(Clone, Copy)]
struct Sent {
    point: Point,
    /// Of the step after `point`. That is read again for each piece, so that no more than a piece is held.
    step_bytes: usize,
    /// What is left of the message that has been begun, if commits are sent whole.
    owed_bytes: usize,
}

impl Sent {
    fn up_to(point: Point) -> Self {
        Self { point, step_bytes: 0, owed_bytes: 0 }
    }
}

/// Replies, and the last block whose commit they end.
type Read<T, E = Refusal> = Result<(T, Height), E>;

pub fn commits_in_pieces(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    span: Span,
) -> Result<Replies<Bytes>, Refusal> {
    commits(context, caller, checker, span, |history, heights, sent| {
        pieces(history, heights, sent, usize::MAX).map(framed).map_err(stored::refusal)
    })
}

/// The bytes of a gRPC message for each commit. A commit may outgrow the room, so it is never held whole.
pub fn whole_commits(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    span: Span,
) -> Result<Replies<Bytes>, Refusal> {
    commits(context, caller, checker, span, part_of_message)
}

fn commits(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    span: Span,
    read: fn(&History, RangeInclusive<Height>, &mut Sent) -> Read<Bytes>,
) -> Result<Replies<Bytes>, Refusal> {
    let (sent, in_pieces) = (Mutex::new(None), span.in_pieces);
    follow(context, caller, checker, span, move |context, heights| {
        let (history, mut kept) = (context.sources.reader.history(), sent.lock());
        let start = || point_before(history, *heights.start(), in_pieces).map(Sent::up_to);
        let mut sent = kept.map_or_else(start, Ok).map_err(stored::refusal)?;
        // A read that fails may be tried again.
        read(history, heights, &mut sent).inspect(|_| *kept = Some(sent))
    })
}

fn part_of_message(history: &History, heights: RangeInclusive<Height>, sent: &mut Sent) -> Read<Bytes> {
    let (mut bytes, first) = (Vec::new(), *heights.start());
    let owed_bytes = match sent.owed_bytes {
        0 => begin_message(history, sent.point, first, &mut bytes).map_err(stored::refusal)?,
        owed_bytes => owed_bytes,
    };
    let (replies, reached) = pieces(history, heights, sent, 1).map_err(stored::refusal)?;
    let CommitReply { steps, commit } = replies.into_iter().next().unwrap_or_default();
    let certificate = commit.get(COMMIT_HEAD_BYTES..).unwrap_or_default();
    // Mending may have replaced the commit by one with other steps since its length was announced.
    let left = owed_bytes.checked_sub(steps.len() + certificate.len());
    sent.owed_bytes =
        left.filter(|&left| (left == 0) != commit.is_empty()).ok_or_else(|| stored::at_odds(first))?;
    Ok(([&bytes, &steps[..], certificate].concat().into(), reached))
}

/// Writes all of the next commit's message that comes before its steps, and returns the length of the rest.
fn begin_message(
    history: &History,
    after: Point,
    first: Height,
    bytes: &mut Vec<u8>,
) -> Result<usize, ReadError> {
    const COMMIT_FIELD: u8 = 1 << 3 | 2;
    let mut rest_bytes = 0;
    for (passage, steps) in history.passages_after(after).zip(1u32..) {
        let Passage { step, end } = passage?;
        rest_bytes += borsh::object_length(&step).expect("counting cannot fail");
        if let Some((certificate, _)) = end {
            rest_bytes += encode(&certificate).len();
            let commit_bytes = COMMIT_HEAD_BYTES + rest_bytes;
            let message_bytes = 1 + prost::length_delimiter_len(commit_bytes) + commit_bytes;
            bytes.put_u8(0);
            bytes.put_u32(message_bytes as u32);
            bytes.put_u8(COMMIT_FIELD);
            prost::encode_length_delimiter(commit_bytes, bytes).expect("a vector grows");
            bytes.extend(encode(&(after.epoch, steps)));
            return Ok(rest_bytes);
        }
    }
    Err(ReadError::Behind { newest: Height(first.0 - 1) })
}

fn pieces(
    history: &History,
    heights: RangeInclusive<Height>,
    sent: &mut Sent,
    commits_max: usize,
) -> Read<Vec<CommitReply>, ReadError> {
    let (mut replies, mut steps, mut room) = (Vec::new(), Vec::new(), PIECE_BYTES);
    let mut reached = Height(heights.start().0 - 1);
    let mut passages = history.passages_after(sent.point);
    while room > 0 && reached < *heights.end() && replies.len() < commits_max {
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
        *sent = Sent::up_to(Point { epoch, sequence: step.proposal.sequence });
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
