//! Collects outputs, and holds each message back until the write that it depends on is durable.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::{Note, Recipient};
use switchyard_types::{Checkpoint, EpochNumber, Record, Time, ValidatorId, ValidatorSet, Vote};

use crate::Output;
use crate::tuning::{STEADY_SYNC_TIME_MAX, SYNC_TIME_MAX};
use crate::wire::{Lane, Message, SignedMark};

/// A validator that signs nothing still syncs after so many bytes, so that it notices a hung disk.
const UNSYNCED_BYTES_MAX: usize = 4 << 20;

pub enum Outgoing {
    Vote(Vote),
    Note(Recipient, Note),
}

/// A synced write, and what waits for it.
pub struct Write {
    ticket: u64,
    started: Time,
    pub epoch: EpochNumber,
    /// Present if it holds a checkpoint.
    pub mark: Option<SignedMark>,
    pub held: Vec<Outgoing>,
}

#[derive(Default)]
pub struct Outbox {
    outputs: Vec<Output>,
    records: Vec<Record>,
    /// Waits for the next checkpoint.
    held: Vec<Outgoing>,
    checkpoint_wanted: bool,
    /// Whether a proposal has been logged since the last synced write.
    proposal_unsynced: bool,
    unsynced_bytes: usize,
    writes: VecDeque<Write>,
    last_ticket: u64,
    /// When the last synced write ended, and how long it took, with its wait for the one before.
    last_durable: Time,
    last_wait: Duration,
    /// How long each of the last few syncs took by itself.
    last_syncs: [Duration; 4],
    /// The newest mark that is on disk.
    pub mark: Option<SignedMark>,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send(&mut self, to: Recipient, message: &Message) {
        self.send_on(to, message.lane(), message);
    }

    pub fn send_on(&mut self, to: Recipient, lane: Lane, message: &Message) {
        self.push(Output::Send { to, lane, frame: message.encode() });
    }

    pub fn send_to(&mut self, peer: ValidatorId, message: &Message) {
        self.send(Recipient::One(peer), message);
    }

    pub fn send_frame(&mut self, peers: ValidatorSet, lane: Lane, frame: &Bytes) {
        let send = |peer| Output::Send { to: Recipient::One(peer), lane, frame: frame.clone() };
        self.outputs.extend(peers.iter().map(send));
    }

    /// Queues `record` for the next write.
    pub fn log(&mut self, record: Record) {
        if let Record::Proposal { proposal, .. } = &record {
            self.proposal_unsynced = true;
            self.unsynced_bytes += proposal.batch_bytes() + (4 << 10);
        }
        self.records.push(record);
    }

    /// Writes the queued records without waiting for the disk.
    pub fn write_unsynced(&mut self) {
        let records = std::mem::take(&mut self.records);
        self.push(Output::Write { records, ticket: None });
    }

    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn forgo_checkpoint(&mut self) {
        self.checkpoint_wanted = false;
    }

    /// Whether all that has been signed or asked to be saved is on disk.
    pub fn is_durable(&self) -> bool {
        !self.checkpoint_wanted && self.writes.is_empty()
    }

    pub fn hold(&mut self, held: Outgoing) {
        self.held.push(held);
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.checkpoint_wanted || (self.proposal_unsynced && !self.held.is_empty())
    }

    /// Returns the messages that need wait for no write. If a checkpoint is needed they wait for that, and if a
    /// write is under way they join it.
    pub fn take_unblocked(&mut self, epoch: EpochNumber) -> Vec<Outgoing> {
        if self.needs_checkpoint() {
            return Vec::new();
        }
        if let Some(write) = self.writes.back_mut().filter(|write| write.epoch == epoch) {
            write.held.append(&mut self.held);
        }
        std::mem::take(&mut self.held)
    }

    /// Has all that is written synced at once, though no vote waits for it. Returns that write's ticket.
    pub fn want_sync(&mut self) -> u64 {
        self.unsynced_bytes += UNSYNCED_BYTES_MAX + 1;
        self.last_ticket + 1
    }

    pub fn has_synced(&self, ticket: u64) -> bool {
        ticket < self.writes.front().map_or(self.last_ticket + 1, |oldest| oldest.ticket)
    }

    pub fn is_sync_overdue(&self) -> bool {
        self.unsynced_bytes > UNSYNCED_BYTES_MAX
    }

    /// Writes and syncs the queued records, and `checkpoint` after them.
    pub fn write_synced(&mut self, now: Time, epoch: EpochNumber, checkpoint: Option<(SignedMark, Vec<u8>)>) {
        let mark = checkpoint.as_ref().map(|(mark, _)| *mark);
        if let Some((signed, state)) = checkpoint {
            self.records.push(Record::Checkpoint(Checkpoint { mark: signed.mark, state }));
            (self.checkpoint_wanted, self.proposal_unsynced) = (false, false);
        }
        self.unsynced_bytes = 0;
        self.last_ticket += 1;
        let (ticket, records) = (self.last_ticket, std::mem::take(&mut self.records));
        self.writes.push_back(Write {
            ticket,
            started: now,
            epoch,
            mark,
            held: std::mem::take(&mut self.held),
        });
        self.push(Output::Write { records, ticket: Some(ticket) });
    }

    /// The next write that `ticket` makes durable.
    pub fn pop_durable(&mut self, now: Time, ticket: u64) -> Option<Write> {
        let write = self.writes.pop_front_if(|write| write.ticket <= ticket)?;
        self.mark = write.mark.or(self.mark);
        if now > self.last_durable {
            self.last_syncs.rotate_right(1);
            self.last_syncs[0] = now - write.started.max(self.last_durable);
        }
        (self.last_durable, self.last_wait) = (now, now - write.started);
        Some(write)
    }

    /// How long the oldest unfinished write has taken.
    pub fn disk_wait(&self, now: Time) -> Duration {
        self.writes.front().map_or(Duration::ZERO, |write| now - write.started)
    }

    /// How long a write should be expected to take. One long sync may be a hang, but two show a slow disk.
    pub fn sync_time(&self, now: Time) -> Duration {
        let mut syncs = self.last_syncs;
        syncs.sort();
        let [.., repeated, _] = syncs;
        let most =
            if repeated > SYNC_TIME_MAX { STEADY_SYNC_TIME_MAX.min(2 * repeated) } else { SYNC_TIME_MAX };
        self.last_wait.max(self.disk_wait(now)).min(most)
    }

    /// How long writes have waited with none ending.
    pub fn disk_silence(&self, now: Time) -> Duration {
        self.disk_wait(now).min(now - self.last_durable)
    }

    /// What was signed for an epoch that has ended never leaves.
    pub fn start_epoch(&mut self) {
        self.held.clear();
    }

    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs);
    }
}
