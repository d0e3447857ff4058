//! Recent real messages, from which lies are made and by which faults are timed.

use std::collections::VecDeque;

use switchyard_engine::wire::{Message, Payload};
use switchyard_protocol::backstop::DEMAND;
use switchyard_types::{Claim, EpochNumber, Height, Proposal, Quorum, Record, Round, Time, ValidatorId};

use crate::{Dice, Topic};

const KEPT_OF_EACH_TOPIC: usize = 24;

#[derive(Default)]
pub struct Overheard {
    /// By topic, oldest first, with no repeats.
    messages: [VecDeque<Message>; Topic::Other as usize + 1],
    /// The highest epoch and round in which a proposal has been sent, and who sent the first.
    pub leader: (EpochNumber, Round, ValidatorId),
    /// The highest last block of an epoch that any validator has saved, final or not.
    pub closing: Height,
    /// When a vote or a seal was last sent.
    pub last_vote: Time,
    /// Frames so far, by which a test shows that panels and relays were really used.
    pub narrow_votes: u64,
    pub shards_relayed: u64,
    pub quorums_relayed: u64,
    /// In payloads of their origins, and of leaders.
    pub batches_dispersed: u64,
    pub batches_carried: u64,
    /// Notes that call on the backstop.
    pub demands: u64,
    pub manifests: u64,
}

impl Overheard {
    pub(crate) fn saw_sent(&mut self, now: Time, sender: ValidatorId, message: &Message) {
        match message {
            Message::Vote { statement, .. } => {
                self.last_vote = now;
                self.narrow_votes += u64::from(matches!(statement.claim, Claim::Panel(_)));
            }
            Message::Shard(shard) => self.shards_relayed += u64::from(shard.label.author != sender),
            Message::Note { note, .. } => {
                self.demands += u64::from(note.votes.iter().any(|vote| vote.statement.slot.kind == DEMAND))
            }
            Message::Manifest(_) => self.manifests += 1,
            Message::Quorum { .. } => self.quorums_relayed += 1,
            _ => {}
        }
        if matches!(message, Message::Shard(_) | Message::Quorum { .. }) {
            return self.keep(Topic::Other, message);
        }
        if let Message::Note { epoch, note, .. } = message
            && let Some(proposal) = note.proposals.first().filter(|proposal| proposal.proposer == sender)
            && (*epoch, proposal.round) > (self.leader.0, self.leader.1)
        {
            self.leader = (*epoch, proposal.round, sender);
        }
        self.keep(Topic::of(message), message);
    }

    pub(crate) fn saw_dispersed(&mut self, payload: &Payload) {
        match payload {
            Payload::Note(laden) => self.batches_carried += laden.batches.len() as u64,
            Payload::Batch(..) => self.batches_dispersed += 1,
        }
    }

    fn keep(&mut self, topic: Topic, message: &Message) {
        let kept = &mut self.messages[topic as usize];
        if kept.back() != Some(message) {
            if kept.len() == KEPT_OF_EACH_TOPIC {
                kept.pop_front();
            }
            kept.push_back(message.clone());
        }
    }

    pub(crate) fn saw_durable(&mut self, record: &Record) {
        if let Record::Execution(execution) = record
            && let Some(last) = execution.headers.last().filter(|last| last.next_epoch.is_some())
        {
            self.closing = self.closing.max(last.height);
        }
    }

    /// Oldest first.
    pub fn about(&self, topic: Topic) -> impl DoubleEndedIterator<Item = &Message> {
        self.messages[topic as usize].iter()
    }

    pub fn any_message(&self, dice: &mut Dice) -> Option<Message> {
        dice.pick_any(&self.messages.iter().flatten().collect::<Vec<_>>()).cloned()
    }

    pub fn any_proposal(&self, dice: &mut Dice) -> Option<Proposal> {
        dice.pick_any(&self.notes().flat_map(|note| &note.proposals).collect::<Vec<_>>()).cloned()
    }

    pub fn any_quorum(&self, dice: &mut Dice) -> Option<Quorum> {
        dice.pick_any(&self.notes().flat_map(|note| &note.quorums).collect::<Vec<_>>()).cloned()
    }

    fn notes(&self) -> impl Iterator<Item = &switchyard_engine::wire::WireNote> {
        self.about(Topic::Proposal).chain(self.about(Topic::Note)).filter_map(|message| match message {
            Message::Note { note, .. } => Some(note),
            _ => None,
        })
    }
}
