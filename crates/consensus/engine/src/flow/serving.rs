//! Asks peers for what the chain lacks, and answers their requests.

use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::Recipient;

use super::*;
use crate::budget::serving_time;
use crate::sync::fetcher::Fetching;
use crate::sync::lineage::is_on_another_chain;
use crate::sync::server::answer_from_memory;
use crate::wire::{Lane, Offer, Position, Request};

/// Any more askers share the rate of so many, which among 49 is 32 MB a second. It is 8 for one that passes on a heavy load,
/// since its uplink is nearly full already, and after a mass restart the quorum needs every validator that stayed up.
const ASKERS_SERVED_IN_FULL: usize = 8;
const ASKERS_SERVED_IN_FULL_UNDER_LOAD: usize = 2;
/// However many ask, a quorum together sends each this many times the load, so that all gain.
const GAIN_MIN: f64 = 1.5;

impl Core {
    pub(super) fn fetch_missing(&mut self) {
        let (is_behind, has_just_started) = (self.is_behind(), self.recovery.is_asking());
        let guides = self.guides();
        // A laggard's shards have come and gone. If it waited for them once for each pipeline that it gathers, it would
        // gain nothing on a busy network.
        let (is_off_stream, busy) = (self.is_off_stream(), self.router.busy);
        let may_be_in_shards =
            self.router.awaits_shards() && !is_behind && !is_off_stream && self.lag() < tuning::SHARDS_FIRST;
        let patience = if may_be_in_shards { tuning::SHARDS_FIRST } else { ms(0) };
        let patience = patience.max(self.peers.uplink.delay() - self.peers.uplink.bygone_delay());
        let load = self.mempool.load.bytes_per_second(self.now) as usize;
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
            is_off_stream,
            busy,
            load,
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
            .is_some_and(|canonical| is_on_another_chain(canonical, offered))
    }

    fn is_logged(&self, proposal: &Proposal) -> bool {
        let tree = &self.chain.tree;
        proposal.id() != tree.anchor.id && tree.is_ready(proposal.id())
    }

    pub(super) fn on_request(&mut self, from: ValidatorId, request: Request) {
        self.redisperse_wanted_batches(from, &request);
        self.counters.frames_dropped += u64::from(!self.server.enqueue(from, request));
    }

    pub(super) fn serve(&mut self) {
        while let Some((peer, mut request)) = self.server.start(self.now) {
            self.omit_redispersed_batches(&mut request);
            match answer_from_memory(&request, &self.chain, &self.mempool) {
                Some(messages) => self.on_served(peer, messages.iter().map(Message::encode).collect(), 0),
                None => self.outbox.push(Output::Serve { peer, request }),
            }
        }
    }

    /// How long an answer of so many `bytes` holds up the next, if so many `askers` share what the live traffic leaves.
    fn share_time(&self, bytes: usize, askers: usize) -> Duration {
        let (load, committee) = (&self.mempool.load, self.peers.committee());
        let me = self.me();
        let passes_on = self.router.is_relay() || self.router.busy.contains(me) || self.leader == Some(me);
        let is_heavy = load.weight(self.now) > 1.0 && passes_on;
        let in_full = if is_heavy { ASKERS_SERVED_IN_FULL_UNDER_LOAD } else { ASKERS_SERVED_IN_FULL };
        let servers = committee.quorum(FaultModel::Byzantine).saturating_sub(1).max(1);
        let least_rate = (GAIN_MIN * load.bytes_per_second(self.now) / servers as f64).max(1.0);
        serving_time(committee, bytes * askers / in_full)
            .min(Duration::from_secs_f64(bytes as f64 / least_rate))
    }

    pub fn on_served(&mut self, peer: ValidatorId, frames: Vec<Bytes>, read_bytes: usize) {
        let (bytes, askers) = (frames.iter().map(Bytes::len).sum(), self.server.sharers_with(self.now, peer));
        let uplink_time = self.peers.uplink.copy_time(bytes * askers).max(self.share_time(bytes, askers));
        self.server.finish(self.now, peer, read_bytes.max(bytes), uplink_time);
        for frame in frames {
            self.outbox.push(Output::Send { to: Recipient::One(peer), lane: Lane::Bulk, frame });
        }
    }
}
