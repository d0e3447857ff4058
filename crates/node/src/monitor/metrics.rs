//! `/metrics`, built afresh for each request from the newest snapshot.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use switchyard_engine::{ByCause, Counters, EngineStatus, PeerStatus, Phase, Versions};
use switchyard_gateway::ApiFigures;
use switchyard_types::{Committee, Switch};

use super::{ArchiveState, Monitor, Progress, Snapshot, Surroundings};

pub fn render(monitor: &Monitor) -> String {
    switchyard_server::metrics::render(|registry| fill(Page(registry), monitor))
}

fn fill(mut page: Page, monitor: &Monitor) {
    let snapshot = monitor.snapshot();
    let health = monitor.health();
    page.gauge("alive", "1 when /livez answers 200", u8::from(!health.hung));
    page.gauge("ready", "1 when /readyz answers 200", u8::from(health.problems.is_empty()));
    page.surroundings(&monitor.surroundings.lock().clone());
    page.gauge("blocks_owed", "Older blocks that it has yet to fetch", *monitor.blocks_owed.lock() as f64);
    page.api(&monitor.api);
    monitor.outcomes.register(page.0);
    page.archive(&monitor.archive.lock().clone(), monitor.observer.is_some());
    page.gauge("buffer_cap_bytes", "The cap on buffered messages", monitor.buffer_cap_bytes as f64);
    page.0.register("stage_seconds", "Time in each stage of a transfer's path", monitor.stages.clone());
    page.0.register("consensus_turn_seconds", "Time from waking to sleeping", monitor.turns.clone());
    page.0.register("allocations", "Heap allocations by thread", monitor.allocations.clone());
    if let Some(snapshot) = &snapshot {
        let labels = [
            ("validator", monitor.me.to_string()),
            ("network", monitor.network.to_string()),
            ("version", env!("CARGO_PKG_VERSION").into()),
            ("protocol", snapshot.engine.protocol.clone()),
        ];
        page.0.register("validator", "Who this is, and what it runs", Info::new(labels));
        page.chain(&snapshot.engine);
        page.versions(&snapshot.engine.versions);
        page.peers(&snapshot.engine.peers);
        page.hazards(snapshot);
        page.work(snapshot);
        page.links(snapshot);
    }
    if let Some(progress) = &monitor.observer {
        let labels =
            [("network", monitor.network.to_string()), ("version", env!("CARGO_PKG_VERSION").into())];
        page.0.register("observer", "What this observer runs", Info::new(labels));
        page.observer(progress);
    }
}

struct Page<'a>(&'a mut Registry);

impl Page<'_> {
    fn surroundings(&mut self, surroundings: &Surroundings) {
        let disks = surroundings.disks.iter();
        let free = disks.clone().map(|disk| (disk.folder.into(), disk.free_bytes as f64));
        self.gauges("disk_free_bytes", "Room left on a folder's disk", "folder", free);
        let size = disks.map(|disk| (disk.folder.into(), disk.size_bytes as f64));
        self.gauges("disk_size_bytes", "The size of a folder's disk", "folder", size);
        let left = surroundings.certificate_seconds().map_or(f64::INFINITY, |left| left as f64);
        self.gauge("certificate_valid_seconds", "How long the client API's certificate stays valid", left);
        let left = surroundings.listed_valid_seconds.map_or(f64::INFINITY, |left| left as f64);
        self.gauge(
            "client_authority_valid_seconds",
            "How long every listed client and authority, and every authority in its own chain, stays valid",
            left,
        );
        let trouble = u8::from(surroundings.file_trouble.is_some());
        self.gauge("files_not_in_force", "1 if a change to its files has not been taken", trouble);
    }

    fn api(&mut self, figures: &ApiFigures) {
        self.gauge(
            "oldest_height",
            "The oldest block that it holds",
            figures.oldest_height.load(Relaxed) as f64,
        );
        self.counter("api_calls", "Calls of clients", figures.calls.load(Relaxed));
        self.counter("read_panics", "Reads that a bug has ended", figures.panics.load(Relaxed));
        let refusals = Family::<[(&str, String); 1], Counter>::default();
        for (cause, count) in figures.refusals() {
            refusals.get_or_create(&[("cause", cause)]).inc_by(count);
        }
        self.0.register(
            "api_refusals",
            "Clients' calls, submissions and connections that were refused",
            refusals,
        );
    }

    fn archive(
        &mut self,
        ArchiveState { height, current_at, trouble, .. }: &ArchiveState,
        is_observer: bool,
    ) {
        let lag = current_at.map_or(0.0, |at| at.elapsed().as_secs_f64());
        // Operators wait until an observer's own height equals this one, and a new observer's is 0.
        let unread = if is_observer && current_at.is_some() { f64::NAN } else { 0.0 };
        self.gauge(
            "archive_height",
            "The newest block in the archive",
            height.map_or(unread, |its| its.0 as f64),
        );
        self.gauge(
            "archive_lag_seconds",
            "How long ago the archive was seen to have all of this history",
            lag,
        );
        self.gauge(
            "archive_failing",
            "1 if the archive cannot be read or written",
            u8::from(trouble.is_some()),
        );
    }

    fn observer(&mut self, progress: &Progress) {
        let figures = progress.figures();
        self.gauge("observer_height", "The newest block that it has executed", figures.height.0 as f64);
        self.gauge(
            "observer_network_height",
            "The block last proved to be the latest",
            figures.network_height.0 as f64,
        );
        self.gauge("observer_epoch", "The epoch that it has reached", figures.epoch.0 as f64);
        self.gauge(
            "observer_lag_seconds",
            "How long ago it was proved to hold the whole chain",
            progress.lag().as_secs_f64(),
        );
        self.counter("observer_turns", "Times that it has turned to a source", figures.turns);
        self.counter("observer_flaws", "Commits that have failed a check", figures.flaws);
    }

    fn hazards(&mut self, snapshot: &Snapshot) {
        self.gauge("cloned_peers", "Peers whose keys two processes hold", snapshot.cloned.len() as f64);
        let too_new = u8::from(snapshot.switch_too_new().is_some());
        self.gauge("protocol_missing", "1 if this release lacks the pending switch's protocol", too_new);
    }

    fn versions(&mut self, versions: &Versions) {
        self.gauge("version_active", "The version of the current epoch", versions.active.0);
        self.gauge("version_supported", "The newest version that this release runs", versions.runs.0);
        let ready = versions.ready.iter().map(|validator| (validator.to_string(), 1.0));
        self.gauges(
            "version_ready",
            "1 for each validator that is ready for the next version",
            "peer",
            ready,
        );
        let needed = versions.needed.unwrap_or(0) as f64;
        self.gauge(
            "version_ready_needed",
            "Ready validators that the pending activation needs, or 0",
            needed,
        );
        self.gauge(
            "version_missing",
            "1 if this release lacks the pending version",
            u8::from(versions.will_halt()),
        );
    }

    fn chain(&mut self, engine: &EngineStatus) {
        let switch_height = engine.pending_switch.as_ref().map_or(0, |switch| switch.height.0);
        self.gauge("height", "The newest certified block", engine.height.0 as f64);
        self.gauge("network_height", "The height that enough peers claim", engine.network_height.0 as f64);
        self.gauge("epoch", "The current epoch", engine.epoch.0 as f64);
        self.gauge("round", "The protocol's view, term or round", engine.round.0 as f64);
        self.gauge("leader", "The leader, or -1", engine.leader.map_or(-1, |leader| i32::from(leader.0)));
        let panel = engine.panel.iter().flatten().map(|member| (member.to_string(), 1.0));
        self.gauges(
            "panel_member",
            "1 for each member of the panel, unless everyone prepares",
            "peer",
            panel,
        );
        self.gauge("pending_switch_height", "Where a switch takes effect, or 0", switch_height as f64);
        self.gauge("voting", "1 while this validator votes", u8::from(engine.phase == Phase::Voting));
        self.gauge("voters", "Live voting validators", engine.voters as f64);
        self.gauge("quorum", "Voters that a certificate needs", engine.quorum as f64);
        let committee = Committee::new(engine.peers.len());
        let needed = |switch: &Switch| committee.sealers_needed(engine.model, switch.model);
        let switch_quorum = engine.pending_switch.as_ref().map_or(0, needed);
        self.gauge("switch_quorum", "Voters that the pending switch needs, or 0", switch_quorum as f64);
        self.gauge(
            "waiting_seconds",
            "How long work has waited for a certificate",
            engine.waiting_us as f64 / 1e6,
        );
        self.gauge("equivocations", "Proofs held of conflicting votes", engine.evidence.len() as f64);
        self.counter("leader_changes", "Changes of leader", engine.counters.leader_changes);
        self.counter(
            "view_changes",
            "Views, terms or rounds that were given up",
            engine.counters.view_changes,
        );
        let Counters { view_change_reasons, wasted_bytes, limited_ms, .. } = &engine.counters;
        let limited = Family::<[(&str, String); 1], Counter<f64, AtomicU64>>::default();
        for (limit, ms) in limited_ms.iter() {
            limited.get_or_create(&[("limit", limit.to_owned())]).inc_by(ms as f64 / 1000.0);
        }
        self.0.register("limited_seconds", "Time at each limit on payments under way", limited);
        self.counters("view_change_reasons", "The same by reason", "reason", view_change_reasons);
        self.counters("wasted_bytes", "Bytes from peers that committed nothing", "cause", wasted_bytes);
        self.counter("backstop_turns", "Leaders that the backstop appointed", engine.counters.backstop_turns);
        self.counter("proposals", "Proposals that this validator made", engine.counters.proposals_made);
        self.counter(
            "quorums_relayed",
            "Quorums that a relay brought before the votes did",
            engine.counters.quorums_relayed,
        );
        self.counter(
            "narrow_quorums",
            "Quorums of a panel, rather than of all validators",
            engine.counters.narrow_quorums,
        );
        self.counter(
            "parcels_missed",
            "Proposals for which too few shards came",
            engine.counters.parcels_missed,
        );
        self.counter("batches_fetched", "Batches that had to be asked for", engine.counters.batches_fetched);
        self.counter("frames_refused", "Frames past their sender's share", engine.counters.frames_dropped);
    }

    fn peers(&mut self, peers: &[PeerStatus]) {
        let mut family = |name, help, value: fn(&PeerStatus) -> Option<f64>| {
            let values = peers.iter().filter_map(|peer| Some((peer.validator.to_string(), value(peer)?)));
            self.gauges(name, help, "peer", values);
        };
        family("peer_live", "1 if connected and heard from lately", |peer| Some(u8::from(peer.live).into()));
        family("peer_round_trip_seconds", "The round trip", |peer| Some(peer.round_trip_us? as f64 / 1e6));
        family("peer_clock_skew_seconds", "Its clock less the network's", |peer| {
            Some(peer.clock_skew_us as f64 / 1e6)
        });
        family("peer_offences", "Its messages that broke a rule", |peer| Some(peer.offences as f64));
    }

    fn work(&mut self, snapshot: &Snapshot) {
        let Snapshot { totals, log_backlog_bytes, .. } = *snapshot;
        let owners = snapshot.buffers().map(|(owner, bytes)| (owner.to_owned(), bytes as f64));
        let buffered_bytes: usize = snapshot.buffers().map(|(_, bytes)| bytes).sum();
        self.gauges("buffer_bytes", "Buffered messages by owner", "owner", owners);
        self.gauge("buffered_bytes", "All buffered messages", buffered_bytes as f64);
        self.gauge("log_backlog_bytes", "Records that wait for the disk", log_backlog_bytes as f64);
        self.gauge(
            "consensus_pause_max_seconds",
            "The longest turn so far",
            totals.longest_turn.as_secs_f64(),
        );
        self.counter("blocks", "Blocks committed", totals.blocks);
        self.counter("transfers", "Transfers committed, settled or refused", totals.transfers);
        self.counter("names_refused", "Submissions whose account was out of names", totals.names_refused);
    }

    fn links(&mut self, snapshot: &Snapshot) {
        let links = snapshot.links;
        self.counter("frames_received", "Frames from peers", links.frames_received);
        self.counter("frames_sent", "Frames queued for peers", links.frames_sent);
        self.counter("frames_unsent", "Frames past their receiver's share", links.frames_dropped);
        self.counter("received_bytes", "Bytes from peers", links.bytes_received);
        self.counter("sent_bytes", "Bytes queued for peers", links.bytes_sent);
        self.counter(
            "turns_throttled",
            "Turns that waited because busy peers had used up the processor's reserve",
            links.turns_throttled,
        );
        self.counter("links_lost", "Links that went down", links.links_lost);
        self.gauge("links_without_udp", "Links that use TCP alone", links.without_udp.len() as f64);
        let sizes = snapshot.datagram_bytes.iter().map(|(peer, bytes)| (peer.to_string(), *bytes as f64));
        self.gauges("peer_datagram_bytes", "The largest datagrams that reach it", "peer", sizes);
        self.counter("datagrams_sent", "Datagrams for peers", links.datagrams_sent);
        self.counter("datagrams_received", "Datagrams from peers", links.datagrams_received);
        self.counter("segments_mended", "Lost parts of frames that parity restored", links.segments_mended);
        self.counter(
            "segments_resent",
            "Parts of frames sent again for want of an answer",
            links.segments_resent,
        );
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.0.register(name, help, ConstGauge::new(value.into()));
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = (String, f64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key)]).set(value);
        }
        self.0.register(name, help, family);
    }

    fn counters(&mut self, name: &str, help: &str, label: &'static str, counts: &ByCause) {
        let family = Family::<[(&str, String); 1], Counter>::default();
        for (key, count) in counts.iter() {
            family.get_or_create(&[(label, key.to_owned())]).inc_by(count);
        }
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }
}
