//! Asks peers for what the chain lacks, and answers their requests.

use bytes::Bytes;
use switchyard_protocol::Recipient;

use super::*;
use crate::budget::serving_time;
use crate::sync::fetcher::Fetching;
use crate::sync::lineage::is_on_another_chain;
use crate::sync::server::answer_from_memory;
use crate::wire::{Lane, Offer, Position, Request};

/// If a third of 49 validators catch up at once, the others can give each about 40 MB a second, which is twice
/// the night's load (journal/bugs/laggards-waited-for-the-busiest.md).
const STRAINED_ASKERS_MAX: usize = 8;

impl Core {
    pub(super) fn fetch_missing(&mut self) {
        let (is_behind, has_just_started) = (self.is_behind(), self.recovery.is_asking());
        let guides = self.guides();
        // A laggard's pieces have come and gone. If it waited for them once for each pipeline that it gathers, it would
        // gain nothing on a busy network.
        let may_be_in_pieces = self.router.awaits_pieces() && !is_behind && self.lag() < tuning::PIECES_FIRST;
        let patience = if may_be_in_pieces { tuning::PIECES_FIRST } else { ms(0) };
        let patience = patience.max(self.peers.line.delay());
        let Self { now, chain, mempool: Mempool { pool, arrears, .. }, peers, outbox, .. } = self;
        self.fetcher.run(&mut Fetching {
            now: *now,
            chain,
            pool,
            peers,
            outbox,
            is_behind,
            is_urgent: arrears.overdue.is_some(),
            patience,
            has_just_started,
            guides,
        });
        self.await_waypoints();
    }

    pub fn on_downloading(&mut self) {
        self.fetcher.note_piece(self.now);
    }

    /// Passes on to the download no offer that would have this validator skip a block which may have no honest holder.
    /// If it holds the offered proposal, the certificate is all that it needs, unless it stands still and so can execute nothing.
    pub(super) fn on_stored(&mut self, from: ValidatorId, bytes: Vec<u8>) {
        match Offer::read(&bytes) {
            Some(offer) if self.is_logged(&offer.proposal) && !self.recovery.stands_still() => {
                self.on_proposals(from, Vec::new(), Some(offer.certificate))
            }
            Some(offer) if !self.fetcher.may_skip_to(&offer, &self.peers) || self.is_given_up(&offer) => {}
            offer if !self.may_download_by(from, offer.as_ref(), &bytes) => {}
            _ => self.outbox.push(Output::Stored { peer: from, bytes }),
        }
    }

    /// The download learns of recoveries only from the peers that answer it in time.
    fn is_given_up(&self, Offer { opening, header, .. }: &Offer) -> bool {
        let (own, opened) =
            (self.chain.position(), opening.as_ref().and_then(|its| Epoch::after(&its.header)));
        let era = opened.map_or(own.era, |epoch| epoch.era());
        let offered = Position { epoch: header.epoch, height: header.height, era, ..own };
        self.lineages
            .ahead(&self.chain.epochs, own)
            .is_some_and(|standing| is_on_another_chain(standing, offered))
    }

    fn is_logged(&self, proposal: &Proposal) -> bool {
        let tree = &self.chain.tree;
        proposal.id() != tree.anchor.id && tree.is_ready(proposal.id())
    }

    pub(super) fn on_request(&mut self, from: ValidatorId, request: Request) {
        self.counters.frames_dropped += u64::from(!self.server.enqueue(from, request));
    }

    pub(super) fn serve(&mut self) {
        while let Some((peer, request)) = self.server.start(self.now) {
            match answer_from_memory(&request, &self.chain, &self.mempool) {
                Some(messages) => self.on_served(peer, messages.iter().map(Message::encode).collect(), 0),
                None => self.outbox.push(Output::Serve { peer, request }),
            }
        }
    }

    /// Any more askers share the rate of so many. After a mass restart the network needs every validator that stayed up, so
    /// a strained one serves less. It must not dawdle, though, since a laggard commits nothing past the answer that it awaits.
    fn askers_served_in_full(&self) -> usize {
        if self.peers[self.me()].strain > tuning::STRAIN_IGNORED / 2 {
            STRAINED_ASKERS_MAX
        } else {
            usize::MAX
        }
    }

    pub fn on_served(&mut self, peer: ValidatorId, frames: Vec<Bytes>, read_bytes: usize) {
        let bytes = frames.iter().map(Bytes::len).sum();
        let (cost_bytes, askers_max) = (read_bytes.max(bytes), self.askers_served_in_full());
        self.server.finish(self.now, peer, cost_bytes, |sharers| {
            let processor_time = serving_time(self.peers.committee(), cost_bytes * sharers / askers_max);
            self.peers.line.copy_time(bytes * sharers).max(processor_time)
        });
        for frame in frames {
            self.outbox.push(Output::Send { to: Recipient::One(peer), lane: Lane::Bulk, frame });
        }
    }
}
