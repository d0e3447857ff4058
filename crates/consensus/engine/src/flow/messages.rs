//! Decodes what peers send, and hands each message to the part that it is for.

use switchyard_protocol::Recipient;

use super::*;
use crate::waste::Waste;
use crate::wire::{Heartbeat, Lane, ShardFrame, Unsound};

/// What one peer may have waiting for the next epoch.
const EARLY_BYTES_PER_PEER_MAX: usize = 32 << 10;

/// A heartbeat must be heard across a change of members, since it tells a laggard that it is behind.
pub(super) fn leave_out_newcomers(heartbeat: &mut Heartbeat, known: Committee) {
    let is_known = |validator: &ValidatorId| validator.index() < known.numbers();
    for named in [&mut heartbeat.blamed, &mut heartbeat.withholders] {
        *named = named.iter().filter(is_known).collect();
    }
    heartbeat.overdue.retain(|its| is_known(&its.batch.source));
    heartbeat.holdings.retain(|its| is_known(&its.origin));
}

impl Core {
    pub fn on_frame(&mut self, from: ValidatorId, frame: &[u8]) {
        if !self.peers.is_peer(from) {
            return;
        }
        // Nearly all frames are shards. One that is unsound is convicted below.
        let is_sound = |shard: &ShardFrame| {
            frame.len() <= Lane::Shards.frame_bytes_max()
                && shard.label.author.index() < self.peers.committee().numbers()
        };
        if let Some(shard) = ShardFrame::read(frame).filter(is_sound) {
            self.peers.hear(self.now, from);
            return self.on_shard(from, &shard);
        }
        let mut message = match Message::decode_up_to(self.config.release.wire.newest, frame) {
            Ok(message) => message,
            Err(error) => return self.peers.convict(self.now, from, &error),
        };
        if let Message::Heartbeat(heartbeat) = &mut message
            && heartbeat.position.epoch > self.epoch_number()
        {
            leave_out_newcomers(heartbeat, self.peers.committee());
        }
        if !self.is_sound(from, &message, frame.len()) {
            return;
        }
        self.peers.hear(self.now, from);
        self.on_decoded(from, message, frame.len());
    }

    /// If not, `from` is convicted, unless it may know of a newcomer whose admission this validator has yet to see.
    pub(super) fn is_sound(&mut self, from: ValidatorId, message: &Message, bytes: usize) -> bool {
        let own = self.chain.epochs.current();
        let committee = match message {
            Message::Vote { epoch, .. } | Message::Note { epoch, .. } | Message::Quorum { epoch, .. }
                if *epoch == own.epoch =>
            {
                own.committee()
            }
            _ => self.peers.committee(),
        };
        let Err(flaw) = message.check(committee, bytes) else { return true };
        let is_ahead = message.epoch().unwrap_or(self.peers[from].position.epoch) > own.epoch;
        if !(is_ahead && matches!(flaw, Unsound::Stranger { .. })) {
            self.peers.convict(self.now, from, &flaw);
        } else if self.is_early(message) {
            // It is judged again once its epoch's members are known.
            self.keep_early(from, message.clone(), bytes);
        }
        false
    }

    /// `from` has sent the message itself, or signed the payload that held it.
    pub(super) fn on_decoded(&mut self, from: ValidatorId, message: Message, bytes: usize) {
        match &message {
            Message::Vote { mark, .. } => self.peers.take_mark(from, Some(*mark)),
            Message::Note { mark, .. } => self.peers.take_mark(from, *mark),
            _ => {}
        }
        if self.is_early(&message) {
            self.keep_early(from, message, bytes)
        } else {
            self.on_message(from, message)
        }
    }

    fn is_early(&self, message: &Message) -> bool {
        matches!(message, Message::Vote { .. } | Message::Note { .. } | Message::Quorum { .. })
            && message.epoch() == Some(self.epoch_number().next())
    }

    fn on_message(&mut self, from: ValidatorId, message: Message) {
        match message {
            Message::Vote { epoch, .. }
            | Message::Note { epoch, .. }
            | Message::Proposals { epoch, .. }
            | Message::Waypoints { epoch, .. }
            | Message::Quorum { epoch, .. }
                if epoch != self.epoch_number() =>
            {
                self.counters.frames_dropped += u64::from(epoch > self.epoch_number());
            }
            // A laggard has peers that had no say in its epoch.
            Message::Vote { .. } | Message::Note { .. } | Message::Sealed { .. }
                if !self.chain.epochs.current().committee().has(from) => {}
            Message::Vote { statement, signature, .. } => {
                self.on_vote(Vote { statement, signer: from, signature })
            }
            Message::Note { note, .. } => self.on_note(from, note),
            Message::Proposals { proposals, certificate, .. } => {
                self.on_proposals(from, proposals, certificate)
            }
            Message::Waypoints { certificates, .. } => self.on_waypoints(from, certificates),
            Message::Landmark { epoch, sequence, landmark } => {
                self.corroboration.take_word(from, (epoch, sequence), landmark);
                self.settle_questions();
            }
            Message::Ancestry { height, descendant, path } => {
                self.corroboration.take_ancestry(from, height, &descendant, &path);
                self.settle_questions();
            }
            Message::Headers(headers) => {
                self.corroboration.take_headers(&headers);
                self.settle_questions();
            }
            Message::Batch(batch, number) => {
                let id = batch.id();
                self.mempool.pool.count_repeat(id, Waste::Resent);
                self.on_origins_batch(from, batch, number);
                self.bequeath(from, id);
            }
            Message::Entrusted(batch, number) => self.on_entrusted(from, batch, number),
            Message::Fetched(batch, number) => self.on_fetched(from, batch, number),
            Message::Bundle(bundle) => match bundle.batches() {
                Some(all) => {
                    all.into_iter().for_each(|batch| self.on_fetched(from, batch, Default::default()))
                }
                None => self.peers.convict(self.now, from, &"its bundle holds no batches"),
            },
            Message::OffStream(is_off) => self.on_off_stream(from, is_off),
            Message::Manifest(batches) => self.mempool.take_manifest(from, batches, Some(self.now)),
            Message::FetchedManifest { origin, batches } => self.mempool.take_manifest(origin, batches, None),
            Message::Shown(batches) => self.on_shown(from, batches),
            Message::Evidence(evidence) => self.on_evidence(from, &evidence),
            Message::Heartbeat(mut heartbeat) => {
                self.compare_chains(from, &mut heartbeat);
                self.on_heartbeat(from, &heartbeat);
            }
            Message::Quorum { quorum, .. } => self.on_relayed_quorum(from, quorum),
            Message::Shard(_) => unreachable!("a sound shard is taken as it arrives"),
            Message::Plan(plan) => self.on_plan(from, *plan),
            Message::Lacking { label, held } => self.on_lacking(from, label, &held),
            Message::AskCovers(label) => self.router.serve_covers(self.now, from, label, &mut self.outbox),
            Message::Resting => self.peers.take_rest(self.now, from),
            Message::Pong { nonce } => self.peers.distances.take_pong(self.now, from, nonce),
            Message::Request(request) => self.on_request(from, request),
            Message::Pruned => self.fetcher.take_pruned(from, &self.chain),
            Message::Hello { nonce } => self.on_hello(from, nonce),
            Message::Draining => self.on_draining(from),
            Message::Recovery(handoffs) => self.on_recovery(from, &handoffs),
            Message::Eras(handoffs) => self.on_eras(from, &handoffs),
            Message::Report(report) => self.on_report(from, *report),
            Message::AskSealed { nonce } => self.on_ask_sealed(from, nonce),
            Message::Sealed { nonce, height, era } if nonce == self.config.nonce => {
                self.on_exit_answer(from, height, era)
            }
            Message::Sealed { .. } => {}
            Message::Probe { root } => self.probers.take(from, root),
            Message::Attestation { root, generation, attestation } => {
                self.on_attestation(from, root, generation, attestation)
            }
            Message::ProxiedRequest(bytes) => self.outbox.push(Output::ProxiedRequest { peer: from, bytes }),
            Message::Stored(bytes) => self.on_stored(from, bytes),
        }
    }

    fn keep_early(&mut self, from: ValidatorId, message: Message, frame_bytes: usize) {
        let (messages, bytes) = &mut self.early[from.index()];
        let cost = frame_bytes + size_of::<Message>();
        if *bytes + cost <= EARLY_BYTES_PER_PEER_MAX {
            *bytes += cost;
            messages.push(message);
        } else {
            self.counters.frames_dropped += 1;
        }
    }

    /// Takes the messages that waited for this epoch.
    pub fn replay_early(&mut self) {
        for from in (0..self.early.len() as u16).map(ValidatorId) {
            for message in std::mem::take(&mut self.early[from.index()]).0 {
                if self.peers.is_peer(from) && self.is_sound(from, &message, 0) {
                    self.on_message(from, message);
                }
            }
        }
    }

    fn on_heartbeat(&mut self, from: ValidatorId, heartbeat: &Heartbeat) {
        self.peers.take_heartbeat(self.now, from, heartbeat, self.chain.position());
        self.peers.take_mark(from, heartbeat.mark);
        self.router.take_heartbeat(self.now, from, heartbeat);
        if let Some(ping) = &heartbeat.ping {
            self.peers.distances.take_row(from, ping.group.into(), &ping.distances);
            self.outbox.send_to(from, &Message::Pong { nonce: ping.nonce });
        }
        self.mempool.take_heartbeat(from, heartbeat);
    }

    pub fn on_link(&mut self, peer: ValidatorId, wire: Option<u16>) {
        if peer == self.me() || peer.index() >= self.peers.committee().numbers() {
            return;
        }
        let up = wire.is_some();
        self.peers[peer].wire = wire;
        self.peers.set_link(self.now, peer, up);
        self.router.on_link(peer, up, &mut self.outbox);
        if up {
            self.outbox.send_to(peer, &Message::Hello { nonce: self.config.nonce });
            self.heartbeats.take_link();
            self.announce_drain_to(peer);
            if self.is_off_stream() {
                self.tell_of_stream(peer);
            }
            self.send_own_batches(peer);
            self.repeat_votes(Recipient::One(peer));
        } else {
            // It may have been the leader, or a relay.
            self.timers.tick = self.now;
        }
    }
}
