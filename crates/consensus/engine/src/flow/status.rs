//! The view for operators.

use super::*;

impl Core {
    /// The height that this validator must reach to make a quorum with the voters that it hears. Too few may claim it for
    /// one to be honest, but it can commit nothing without them either.
    fn quorum_height(&self, now: Time) -> Height {
        let voters = self.peers.others().filter(|&peer| self.peers.is_voter(now, peer));
        let mut heights =
            Vec::from_iter(voters.map(|peer| self.peers[peer].position.height).chain([Height(0)]));
        heights.sort_unstable();
        heights
            .get(self.chain.epochs.current().quorum() - 1)
            .copied()
            .unwrap_or_default()
            .max(self.chain.tip.height)
    }

    pub fn status(&self, now: Time, module: Option<switchyard_protocol::Status>) -> EngineStatus {
        let (epoch, tree) = (self.chain.epochs.current(), &self.chain.tree);
        let work = tree
            .ready()
            .map(|node| node.since)
            .chain(self.mempool.oldest_available())
            .chain(self.own_batches.oldest())
            .min();
        let buffers = [
            ("pool", self.mempool.pool.loose_bytes()),
            ("manifests", self.mempool.manifests().bytes()),
            ("pinned", tree.pinned_bytes()),
            ("proposals", tree.proposal_bytes()),
            ("votes", self.epoch.tally.bytes() + self.stagger.bytes()),
            ("next_epoch", self.early.iter().map(|(_, bytes)| bytes).sum()),
            ("pieces", self.router.bytes()),
            ("serving", self.server.bytes()),
        ];
        let mut peers: Vec<_> =
            self.peers.committee().validators().map(|v| self.peers.status(now, v)).collect();
        if let Some(own) = peers.iter_mut().find(|peer| peer.validator == self.me()) {
            (own.height, own.version, own.protocols) =
                (self.chain.tip.height, env!("CARGO_PKG_VERSION").into(), self.protocol_names());
        }
        let rollout = self.chain.tip.rollout();
        EngineStatus {
            phase: self.phase(),
            height: self.chain.tip.height,
            epoch: epoch.config.number,
            protocol: epoch.config.protocol.clone(),
            model: epoch.config.model,
            leader: self.leader,
            round: module.map(|module| module.round).unwrap_or_default(),
            panel: module.and_then(|module| module.panel).map(|panel| panel.iter().collect()),
            pending_switch: self.chain.tip.pending_switch.clone(),
            motions: self.chain.tip.motions,
            quorum: epoch.quorum(),
            voters: self.peers.voters_heard(now),
            network_height: self.peers.network_height().max(self.quorum_height(now)),
            waiting_us: work.map_or(0, |since| (now - since.max(self.chain.last_commit)).as_micros() as u64),
            network_time: self.peers.network_time(now),
            wall_time: self.peers.clock.wall_time(now),
            awaits_clocks: self.peers.clock.awaits_clocks(now),
            holds_await_clocks: self.clock_wait().is_any(),
            doubts_time: self.peers.clock.doubts(now, self.peers.clock.block_time(now)),
            buffered_bytes: buffers.into_iter().map(|(owner, bytes)| (owner.into(), bytes)).collect(),
            peers,
            evidence: self.evidence.clone(),
            frontier: self.frontier(),
            certified: Some(self.chain.frontier(None)),
            sealed_headers: self.sealed_headers(),
            follows_intact: self.recovery.follows_intact && self.recovery.amnesia().is_some(),
            sealed_members: self.sealed_members(),
            turn: self.chain.turn_at(self.frontier()),
            start: self.recovery.id,
            uptime_us: self.recovery.uptime(now).as_micros() as u64,
            age_us: 0,
            attests: self.attests(),
            stands_still: self.recovery.stands_still(),
            is_before_upgrade: self.chain.tip.is_before_upgrade(),
            versions: Versions {
                active: epoch.version,
                runs: self.config.release.version,
                ready: rollout.ready.iter().collect(),
                needed: rollout.threshold.map(|threshold| threshold.among(epoch.committee())),
            },
            key: Some(self.guard.public_key),
            awaits_key: self.awaits_key(),
            counters: Counters {
                parcels_missed: self.router.parcels_missed,
                wasted_bytes: self.mempool.pool.wasted.clone(),
                ..self.counters.clone()
            },
        }
    }
}
