//! Appending, acknowledging and committing entries.

use switchyard_protocol::*;

use crate::notes::{ACKNOWLEDGE, Body};
use crate::rules;
use crate::server::{Role, Server};

const SEAL_ROUND: Round = Round(0);

impl Server {
    pub fn propose(&mut self, host: &mut dyn Host) {
        let awaits_seals = self.awaits_only_seals();
        let Role::Leader { proposed, release } = &mut self.role else { return };
        let (term, log) = (self.state.term, self.state.log);
        if proposed.is_some_and(|entry| entry.rank() > log.rank()) {
            return;
        }
        // Entries of older terms are committed only by way of one of this term.
        let opens_term = log.round < term && !awaits_seals;
        if (opens_term || host.is_due(log.id))
            && let Some(proposal) = host.propose(log.id, term, Vec::new())
        {
            *proposed = Some(Place::of(&proposal));
            host.send(
                Recipient::Others,
                Note { proposals: vec![proposal], ..Note::of(&Body::Append) },
                *release,
            );
        }
    }

    /// Sends the newest commit and this term's last entry, from which a follower can fetch the rest.
    pub fn resend_log(&self, host: &mut dyn Host) {
        let Role::Leader { release, .. } = self.role else { return };
        let term = self.state.term;
        let note = match host.proposal(self.state.log.id).filter(|last| last.round == term) {
            Some(last) => Note { proposals: vec![last.clone()], ..Note::of(&Body::Append) },
            None => Note::of(&Body::Leading { term }),
        };
        host.send(
            Recipient::Others,
            Note { quorums: self.commit.iter().cloned().collect(), ..note },
            release,
        );
    }

    pub fn on_append(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let [proposal] = &note.proposals[..] else { return Err(Misbehaviour::Malformed) };
        require(proposal.proposer == sender, "a leader appends only its own entries")?;
        let commit = note.quorum_of(ACKNOWLEDGE)?;
        let entry = Place::of(proposal);
        self.on_leader(now, sender, entry.round, host);
        if entry.round == self.state.term && entry.sequence > self.anchor.sequence {
            if host.is_ready(entry.id) {
                self.on_ready(entry, host);
            } else {
                host.accept(proposal.clone());
                // A leader is trusted, so its entries need not wait for the room that older terms' hold.
                host.fetch(entry.id, entry.sequence);
            }
        }
        if let Some(commit) = commit {
            self.on_committed(commit.clone(), host);
        }
        Ok(())
    }

    pub fn on_leader(&mut self, now: Time, leader: ValidatorId, term: Round, host: &mut dyn Host) {
        self.observe_term(term);
        if term < self.state.term {
            host.send(Recipient::One(leader), Note::of(&Body::Stale { term: self.state.term }), Release::Now);
        } else if self.state.leader.is_none() {
            self.state.leader = Some(leader);
            self.role = Role::Follower { stand_at: None };
            self.doubt_until = now;
            self.wait = None;
        }
    }

    pub fn on_ready(&mut self, entry: Place, host: &mut dyn Host) {
        if rules::may_adopt(&self.state, entry) {
            self.state.log = entry;
        }
        self.acknowledge(entry, host);
    }

    pub fn acknowledge(&self, entry: Place, host: &mut dyn Host) {
        if rules::may_acknowledge(&self.state, entry) && entry != self.anchor {
            host.vote(entry.vote(ACKNOWLEDGE));
        }
    }

    /// Whether a whole pipeline is committed and not certified, as at a switch that waits for more than a majority.
    /// If each new leader added an entry to that, a long wait would take the log beyond what the core will fetch.
    fn awaits_only_seals(&self) -> bool {
        let log = self.state.log;
        log.fills_pipeline(self.anchor.sequence)
            && self.commit.as_ref().is_some_and(|commit| Place::of_quorum(commit) == log)
    }

    pub fn on_committed(&mut self, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let entry = Place::of_quorum(&quorum);
        self.observe_term(entry.round);
        if let Role::Leader { release, .. } = &mut self.role {
            *release = Release::Now;
        }
        if entry.sequence > self.anchor.sequence {
            host.fetch(entry.id, entry.sequence);
            host.seal(entry.id, SEAL_ROUND);
        }
        if self.commit.as_ref().is_none_or(|known| Place::of_quorum(known).sequence < entry.sequence) {
            self.commit = Some(quorum);
        }
    }
}
