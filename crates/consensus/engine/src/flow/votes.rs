//! Votes and notes, in and out.

use switchyard_protocol::{Note, Recipient};

use super::*;
use crate::peers::heartbeat_interval;
use crate::tuning::{VOTE_REPEAT_SLACK, VOTE_REPEAT_STALL_MAX};
use crate::uplink::Share;
use crate::voting::outbox::Outgoing;
use crate::voting::tally::Counted;
use crate::wire::Lane;

const OWN_VOTES_MAX: usize = 160;
/// About what a vote takes on the uplink.
const VOTE_BYTES: usize = 256;
/// A vote goes with so many heartbeats, any of which may be lost.
const HEARTBEATS_PER_VOTE: u32 = 3;
/// One proof convicts a validator; a few more are kept for the record.
const EVIDENCE_PER_SIGNER_MAX: usize = 2;

pub fn to_wire(note: Note) -> WireNote {
    WireNote {
        body: note.body,
        votes: note.votes.into_iter().map(Verified::into_inner).collect(),
        quorums: note.quorums.into_iter().map(Verified::into_inner).collect(),
        proposals: note.proposals,
    }
}

pub fn check_quorum(
    epoch: &Epoch,
    tally: &mut Tally,
    quorum: Quorum,
) -> Result<Verified<Quorum>, ProofError> {
    match tally.known(&quorum.statement) {
        Some(known) => Ok(known.clone()),
        None => epoch.check_quorum(quorum).inspect(|quorum| tally.remember(quorum)),
    }
}

pub fn check_note(epoch: &Epoch, tally: &mut Tally, note: WireNote) -> Result<Note, ProofError> {
    let quorums = note.quorums.into_iter().map(|quorum| check_quorum(epoch, tally, quorum));
    let quorums = quorums.collect::<Result<_, _>>()?;
    Ok(Note {
        body: note.body,
        votes: tally.check_votes(epoch, note.votes)?,
        quorums,
        proposals: note.proposals,
    })
}

impl Core {
    pub(super) fn on_vote(&mut self, vote: Vote) {
        let Vote { signer, statement: Statement { slot, .. }, .. } = vote;
        self.epoch.attendance.record(signer, slot.sequence);
        if !self.is_open(slot) || !self.is_tallied(&vote.statement) {
            self.counters.frames_dropped += u64::from(slot.sequence > self.chain.tree.anchor.sequence);
            return;
        }
        let earlier = self.epoch.tally.vote_of(signer, slot);
        if earlier == Some(vote) {
            return;
        }
        // Checking these alone keeps a forger from spoiling batch after batch.
        if (earlier.is_some() || self.peers.is_convicted(self.now, signer)) && !self.is_genuine(vote) {
            return;
        }
        if let Some(earlier) = earlier {
            if self.chain.epochs.current().check_votes(vec![earlier]).is_ok() {
                return self.keep_evidence(earlier, vote);
            }
            self.epoch.tally.remove(signer, slot);
        }
        match self.epoch.tally.count(self.chain.epochs.current(), vote) {
            Counted::Nothing => {}
            Counted::Quorum(quorum) => self.on_quorum(quorum),
            Counted::Split if slot.kind == SEAL => {}
            Counted::Split => {
                self.epoch.events.push_back(Event::Split(slot.round));
            }
            Counted::Forged(forgers) => {
                forgers
                    .into_iter()
                    .for_each(|forger| self.peers.convict(self.now, forger, &ProofError::BadSignature));
            }
        }
    }

    fn is_open(&self, slot: Slot) -> bool {
        let tree = &self.chain.tree;
        slot.sequence == tree.anchor.sequence || tree.is_ahead_in_window(slot.sequence)
    }

    /// Whether it is a seal, or a vote of a kind that the protocol declares. Others, such as timeouts, can
    /// make valid quorums too, which the module must never take for quorums of its votes.
    pub(super) fn is_tallied(&self, statement: &Statement) -> bool {
        let kind = statement.slot.kind;
        match statement.claim {
            Claim::Block { .. } => kind == SEAL,
            Claim::None => self.protocol().is_some_and(|protocol| protocol.votes.contains(&kind)),
            Claim::Panel(_) => self.protocol().is_some_and(|protocol| protocol.panel_votes.contains(&kind)),
            Claim::Lock { .. } => false,
        }
    }

    fn names_stray_panel(&self, statement: &Statement) -> bool {
        matches!(statement.claim, Claim::Panel(_)) && !self.is_tallied(statement)
    }

    /// Takes a quorum from a relay. Its check is not rationed: each slot is checked once, and the sender of a false quorum is no longer heard.
    pub(super) fn on_relayed_quorum(&mut self, from: ValidatorId, quorum: Quorum) {
        let slot = quorum.statement.slot;
        if !self.is_tallied(&quorum.statement) {
            return self.peers.convict(self.now, from, &"it relayed a quorum of a kind that is not tallied");
        }
        let is_heard =
            !self.peers.is_convicted(self.now, from) && self.is_guided_by(from) && !self.have_keys_lapsed();
        if !is_heard || !self.is_open(slot) || self.epoch.tally.is_decided(slot) {
            return;
        }
        match check_quorum(self.chain.epochs.current(), &mut self.epoch.tally, quorum) {
            Ok(quorum) => {
                self.counters.quorums_relayed += 1;
                self.epoch.tally.decide(slot);
                self.cross_check(&quorum);
                self.on_quorum(quorum);
            }
            Err(error) => self.peers.convict(self.now, from, &error),
        }
    }

    fn on_quorum(&mut self, quorum: Verified<Quorum>) {
        if matches!(quorum.statement.claim, Claim::Panel(_)) {
            self.counters.narrow_quorums += 1;
            self.epoch.panel_heard = self.now;
        }
        let served = self.router.served(self.epoch_number(), quorum.statement.slot);
        if !served.is_empty() {
            let message = Message::Quorum { epoch: self.epoch_number(), quorum: (*quorum).clone() };
            self.outbox.send_frame(served, message.lane(), &message.encode());
        }
        match quorum.statement.slot.kind {
            SEAL => self.on_certificate(quorum),
            _ => self.epoch.events.push_back(Event::Quorum(quorum)),
        }
    }

    fn is_genuine(&mut self, vote: Vote) -> bool {
        if !self.peers.afford_checks(self.now, vote.signer, 2) {
            return false;
        }
        let checked = self.chain.epochs.current().check_votes(vec![vote]);
        checked.inspect_err(|error| self.peers.convict(self.now, vote.signer, error)).is_ok()
    }

    /// Both votes are genuine, by one signer and for one slot.
    pub(super) fn keep_evidence(&mut self, first: Vote, second: Vote) {
        if first.statement == second.statement {
            return;
        }
        let evidence = Box::new(Equivocation { epoch: self.epoch_number(), first, second });
        if self.peers.expose(self.now, first.signer) {
            self.outbox.send(Recipient::Others, &Message::Evidence(evidence.clone()));
        }
        let against = || self.evidence.iter().filter(|known| known.first.signer == first.signer);
        let is_new = against().all(|known| known.first.statement.slot != first.statement.slot);
        if is_new && against().count() < EVIDENCE_PER_SIGNER_MAX {
            self.outbox.log(Record::Evidence(evidence.clone()));
            self.outbox.write_unsynced();
            self.evidence.push(*evidence);
        }
    }

    pub(super) fn on_evidence(&mut self, from: ValidatorId, evidence: &Equivocation) {
        let signer = evidence.first.signer;
        let is_news = evidence.epoch == self.epoch_number()
            && self.peers.is_peer(signer)
            && !self.peers.is_exposed(self.now, signer);
        if is_news && self.peers.afford_checks(self.now, from, 2) {
            match self.chain.epochs.current().check_equivocation(evidence) {
                Ok(()) => {
                    // Whoever found it has told everybody.
                    self.peers.expose(self.now, signer);
                    self.keep_evidence(evidence.first, evidence.second);
                }
                Err(error) => self.peers.convict(self.now, from, &error),
            }
        }
    }

    /// Compares a checked quorum with the tally: a liar that voted one way here may have signed another there.
    pub(super) fn cross_check(&mut self, quorum: &Quorum) {
        for &(signer, signature) in &quorum.signatures {
            let other = self.epoch.tally.vote_of(signer, quorum.statement.slot);
            if let Some(other) = other.filter(|other| other.statement != quorum.statement)
                && self.is_genuine(other)
            {
                self.keep_evidence(other, Vote { statement: quorum.statement, signer, signature });
            }
        }
    }

    /// Charges `from` for checking so many votes and these quorums. False if it cannot afford that now.
    pub(super) fn afford(&mut self, from: ValidatorId, votes: usize, quorums: &[Quorum]) -> bool {
        let unknown = quorums.iter().filter(|quorum| self.epoch.tally.known(&quorum.statement).is_none());
        let checks = votes + unknown.map(|quorum| quorum.signatures.len()).sum::<usize>();
        let affordable = self.peers.afford_checks(self.now, from, checks);
        self.counters.frames_dropped += u64::from(!affordable);
        affordable
    }

    pub(super) fn on_note(&mut self, from: ValidatorId, note: WireNote) {
        if note.quorums.iter().any(|quorum| self.names_stray_panel(&quorum.statement)) {
            return self.peers.convict(self.now, from, &"its quorum names a panel where none may");
        }
        if !self.may_sign() {
            return self.on_proposals(from, note.proposals, None);
        }
        if !self.afford(from, note.votes.len(), &note.quorums) {
            return;
        }
        let fresh: Vec<_> =
            note.quorums.iter().map(|quorum| self.epoch.tally.known(&quorum.statement).is_none()).collect();
        match check_note(self.chain.epochs.current(), &mut self.epoch.tally, note) {
            Ok(note) => {
                note.quorums
                    .iter()
                    .zip(fresh)
                    .filter(|(_, fresh)| *fresh)
                    .for_each(|(quorum, _)| self.cross_check(quorum));
                self.epoch.events.push_back(Event::Note(from, note));
            }
            Err(error) => self.peers.convict(self.now, from, &error),
        }
    }

    /// Signs `statement`, and holds the vote until that is on disk.
    pub(super) fn cast(&mut self, statement: Statement) -> bool {
        let Some(vote) = self.guard.sign(self.chain.epochs.current(), statement) else { return false };
        self.epoch.opened_by = None;
        self.outbox.want_checkpoint();
        self.outbox.hold(Outgoing::Vote(vote.into_inner()));
        true
    }

    pub fn on_durable(&mut self, ticket: u64) {
        while let Some(write) = self.outbox.pop_durable(self.now, ticket) {
            if write.epoch == self.epoch_number() {
                write.held.into_iter().for_each(|held| self.release(held));
            }
        }
        self.chain.stirred = true;
    }

    /// Releases what turns out to wait for no write. True if there was any.
    pub fn release_unblocked(&mut self) -> bool {
        let unblocked = self.outbox.take_unblocked(self.epoch_number());
        let any = !unblocked.is_empty();
        unblocked.into_iter().for_each(|held| self.release(held));
        any
    }

    pub(super) fn release(&mut self, held: Outgoing) {
        match held {
            Outgoing::Vote(vote) => {
                self.send_fresh_vote(vote);
                if self.epoch.own_votes.is_empty() {
                    self.postpone_vote_repeat();
                }
                let is_open = self.chain.tree.get(vote.statement.subject).is_some();
                if is_open && !self.epoch.own_votes.contains(&vote) {
                    self.epoch.own_votes.push_back(vote);
                }
                if self.epoch.own_votes.len() > OWN_VOTES_MAX {
                    self.epoch.own_votes.pop_front();
                }
                self.on_vote(vote);
            }
            Outgoing::Note(Recipient::One(to), note) if to == self.me() => {
                self.epoch.events.push_back(Event::Note(to, note))
            }
            Outgoing::Note(Recipient::Others, note) => self.broadcast_note(to_wire(note)),
            Outgoing::Note(to, note) => {
                let (epoch, mark) = (self.epoch_number(), self.outbox.mark);
                self.outbox.send(to, &Message::Note { epoch, note: to_wire(note), mark });
            }
        }
    }

    /// Sends a vote to the relays. The first after a quiet spell goes to everyone: packets are then cheap, and
    /// no further quorum may follow to make up for a relay that fails. In a large network they never are, and so much
    /// of such a burst would be lost that a panel could stall.
    fn send_fresh_vote(&mut self, vote: Vote) {
        let (slot, message) = (vote.statement.slot, self.vote_message(vote));
        let last = self.epoch.newest_votes[usize::from(slot.kind)].replace((vote, self.now));
        let is_busy = self.peers.committee().groups() > 1
            || last.is_some_and(|(_, sent)| self.now - sent < self.intervals.quiet)
                && !self.is_handover(vote.statement);
        match self.router.vote_relays(self.epoch_number(), slot).filter(|_| is_busy) {
            Some(relays) => self.outbox.send_frame(relays, message.lane(), &message.encode()),
            None => self.outbox.send(Recipient::Others, &message),
        }
    }

    /// Whether the vote is for the last proposal of its panel or its leader. The next one comes late, or waits for this quorum.
    fn is_handover(&self, Statement { slot, subject, claim }: Statement) -> bool {
        let panel = if let Claim::Panel(panel) = claim { Some(panel) } else { None };
        let is_last =
            || self.chain.tree.get(subject).is_some_and(|node| Some(node.proposal.proposer) != self.leader);
        slot.kind != SEAL && (panel != self.epoch.panel || is_last())
    }

    /// Sends the newest votes with a heartbeat. They show the peer who votes, and make up for a packet or a relay
    /// that failed on the last proposal before a pause.
    pub(super) fn send_newest_votes(&mut self, peer: ValidatorId) {
        let (interval, size) = (heartbeat_interval(self.peers.committee()), self.peers.committee().size());
        let is_dear = self.peers.uplink.time_for(Share::Repeats, 2 * size * VOTE_BYTES) > interval;
        let age_max = interval * if is_dear { 1 } else { HEARTBEATS_PER_VOTE };
        for &(vote, _) in
            self.epoch.newest_votes.iter().flatten().filter(|(_, sent)| self.now - *sent < age_max)
        {
            self.outbox.send_to(peer, &self.vote_message(vote));
        }
    }

    fn vote_message(&self, Vote { statement, signature, .. }: Vote) -> Message {
        let mark = self.outbox.mark.expect("a vote leaves only after a checkpoint");
        Message::Vote { epoch: self.epoch_number(), statement, signature, mark }
    }

    pub(super) fn postpone_vote_repeat(&mut self) {
        let stalled = (self.now - self.chain.last_commit).min(VOTE_REPEAT_STALL_MAX);
        let backoff = if self.epoch.own_votes.len() > 1 { stalled / 4 } else { ms(0) };
        let bytes = self.epoch.own_votes.len() * self.peers.committee().size() * VOTE_BYTES;
        let sending = self.peers.uplink.time_for(Share::Repeats, bytes).min(VOTE_REPEAT_STALL_MAX);
        self.timers.vote_repeat =
            self.now + VOTE_REPEAT_SLACK + self.peers.round_trip() * 2 + backoff.max(sending);
    }

    /// They go on a reliable lane, so that progress rests on no datagram and no relay.
    pub(super) fn repeat_votes(&mut self, to: Recipient) {
        for &vote in &self.epoch.own_votes {
            self.outbox.send_on(to, Lane::Votes, &self.vote_message(vote));
        }
    }
}
