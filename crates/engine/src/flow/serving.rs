//! Answers peers' requests and probes, and clients' reads.

use bytes::Bytes;
use switchyard_protocol::Recipient;

use super::*;
use crate::sync::server::Ask;
use crate::wire::{FETCH_BYTES_MAX, Lane, Request, take_newest};

impl Core {
    pub(super) fn on_ask(&mut self, from: ValidatorId, ask: Ask) {
        if let Ask::Request(Request::Batches { batches, .. }) = &ask
            && batches.iter().map(|id| id.bytes as usize).sum::<usize>() > FETCH_BYTES_MAX
        {
            return self.peers.convict(self.now, from, &"it asked for too much at once");
        }
        self.counters.frames_dropped += u64::from(!self.server.enqueue(from, ask));
    }

    pub(super) fn serve(&mut self) {
        while let Some((peer, ask)) = self.server.start(self.now) {
            match self.answer_from_memory(ask) {
                Ok(messages) => self.on_served(peer, messages.iter().map(Message::encode).collect()),
                Err(request) => self.outbox.push(Output::Serve { peer, request }),
            }
        }
    }

    /// The error is what to ask of the disk instead.
    fn answer_from_memory(&self, ask: Ask) -> Result<Vec<Message>, Request> {
        let position = self.chain.position();
        match ask {
            Ask::Proposal { proposal, after } => {
                let ancestry = self.chain.tree.ancestry(proposal).map(|node| node.proposal.clone());
                let mut chain: Vec<_> = ancestry.take_while(|proposal| proposal.sequence > after).collect();
                chain.reverse();
                let proposals = Some(take_newest(&mut chain)).filter(|proposals| !proposals.is_empty());
                let message =
                    |proposals| Message::Proposals { epoch: position.epoch, proposals, certificate: None };
                Ok(proposals.map(message).into_iter().collect())
            }
            Ask::Request(Request::Batches { epoch, sequence, batches })
                if (epoch, sequence) > (position.epoch, position.sequence) =>
            {
                Ok(batches
                    .iter()
                    .filter_map(|&id| self.pool.checked(id))
                    .cloned()
                    .map(Message::Fetched)
                    .collect())
            }
            Ask::Request(Request::Stretch { epoch, after })
                if (epoch, after) >= (position.epoch, position.sequence) =>
            {
                Ok(Vec::new())
            }
            Ask::Request(request) => Err(request),
        }
    }

    pub fn on_served(&mut self, peer: ValidatorId, frames: Vec<Bytes>) {
        self.server.finish(self.now, peer, frames.iter().map(Bytes::len).sum());
        for frame in frames {
            self.outbox.push(Output::Send { to: Recipient::One(peer), lane: Lane::Bulk, frame });
        }
    }

    /// Only a validator that remembers all its seals may say how far they go.
    pub(super) fn on_probe(&mut self, from: ValidatorId, nonce: u128) {
        if self.may_sign() {
            self.outbox.send_to(from, &Message::Sealed { nonce, height: self.chain.sealed_height() });
        }
    }

    pub fn on_read(&mut self, token: u64) {
        if self.recovery.is_asking() || self.is_behind() {
            self.reads.clear();
            self.outbox.push(Output::ReadSettled { token, height: None });
        } else {
            self.reads.add(token);
        }
    }

    pub(super) fn settle_reads(&mut self) {
        if let Some(nonce) = self.reads.start_probe(self.now) {
            self.outbox.send(Recipient::Others, &Message::Probe { nonce });
            if self.may_sign() {
                self.reads.take_claim(self.me(), nonce, self.chain.sealed_height());
            }
        }
        if let Some(token) =
            self.reads.take_fresh(self.chain.tip.height, self.chain.epochs.current().quorum())
        {
            self.outbox.push(Output::ReadSettled { token, height: Some(self.chain.tip.height) });
        }
        while let Some(token) = self.reads.take_overdue(self.now) {
            self.outbox.push(Output::ReadSettled { token, height: None });
        }
    }
}
