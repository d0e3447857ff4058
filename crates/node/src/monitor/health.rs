//! Whether a validator is alive, whether clients should use it, and what its operator should see to.
//!
//! Warnings come when:
//!
//! - A disk has less than 10% free, older blocks are still being fetched, or the archive fails.
//! - A TLS certificate expires within 30 days, or a revocation list is overdue. `status` also checks the certificates in its
//!   own folder.
//! - A change to the validator's files is not in force.
//! - A peer cannot be reached, or UDP does not reach it, or two processes hold its key.
//! - The validator's release lacks a pending protocol or version, or old names are not imported yet.
//! - Block time is behind or ahead of the validators' clocks, or holds wait for those to agree.

use std::time::Duration;

use switchyard_engine::{CLOCKS_ADVICE, Phase, VOUCH_ADVICE};
use switchyard_gateway::Health;
use switchyard_types::{Switch, ValidatorId};

use super::{DiskSpace, Monitor, Snapshot, Surroundings};
use crate::clock::wall_clock;

/// The consensus thread publishes a snapshot ten times a second.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const WAITING_MAX: Duration = Duration::from_secs(5);
/// A busy network is always a few blocks ahead of some of its validators.
const LAG_BLOCKS_MAX: u64 = 200;
/// Slow blocks make a short lag a long one.
const LAG_MAX: Duration = Duration::from_secs(2);
/// An idle chain's tip is old, so its next blocks are no sign of a lag.
const LAG_BLOCKS_IGNORED: u64 = 2;
/// Between block time and the clocks, beyond which a payer that dates its ids by its own clock may notice.
const TIME_GAP_MAX: Duration = Duration::from_secs(5);
const FREE_PERCENT_MIN: u64 = 10;
const DAY_SECONDS: i64 = 24 * 60 * 60;
const CERTIFICATE_NOTICE_DAYS: i64 = 30;
const IMPORT_PENDING: &str = "the names from before the upgrade are not imported yet, so older accounts can use no new \
                              name: if this lasts, members must approve a list with `switchyard old-names`";

impl Monitor {
    /// Why the process should be restarted, if it should.
    pub(super) fn fault(&self) -> Option<String> {
        let (thread, silence) = match &self.observer {
            Some(progress) => ("main", progress.alive_at()?.elapsed()),
            None => ("consensus", self.snapshot()?.taken.elapsed()),
        };
        (silence > SILENCE_MAX)
            .then(|| format!("the {thread} thread has not run for {} s", silence.as_secs()))
    }

    pub fn health(&self) -> Health {
        let (snapshot, surroundings) = (self.snapshot(), self.surroundings.lock().clone());
        let snapshot = snapshot.as_deref();
        let mut problems = Vec::from_iter(self.fault());
        match &self.observer {
            Some(progress) => problems.extend(progress.problem()),
            None => problems.extend(reasons(self.me, snapshot)),
        }
        if snapshot.is_some_and(|snapshot| snapshot.engine.is_before_upgrade) {
            problems.push("upgrading: its chain has not come to version 3 yet".into());
        }
        if surroundings.certificate_seconds() == Some(0) {
            problems.push("certificate: that of its client API has expired, or is not valid yet".into());
        }
        // This one comes first, since `status` shows only a few.
        let mut warnings = Vec::from_iter(self.is_import_pending.lock().then(|| IMPORT_PENDING.into()));
        warnings.extend(surroundings.warnings());
        warnings.extend(snapshot.iter().flat_map(|snapshot| snapshot.warnings()));
        if *self.blocks_owed.lock() > 0 && self.observer.is_none() {
            warnings.push(
                "it is still fetching older blocks: replace no other validator's disk until it has them"
                    .into(),
            );
        }
        if self.archive.lock().trouble.is_some() {
            warnings.push("its archive fails, so pruning waits: its log says why".into());
        }
        warnings.extend(surroundings.access_warnings.iter().cloned());
        let transfers_per_second =
            self.samples.lock().back().map_or(0, |its| its.transfers_per_s.ceil() as u32);
        Health {
            transfers_per_second,
            hung: self.fault().is_some(),
            problems,
            warnings,
            datagram_bytes: snapshot.map(|its| its.datagram_bytes.clone()).unwrap_or_default(),
            other_wire_version: snapshot.map(|its| its.other_wire_version.clone()).unwrap_or_default(),
        }
    }
}

impl Surroundings {
    /// For how long the certificate will be valid; zero if it is not.
    pub(super) fn certificate_seconds(&self) -> Option<i64> {
        let (validity, now) = (self.certificate.as_ref()?, (wall_clock().0 / 1_000_000) as i64);
        Some(if validity.contains(&now) { validity.end - now } else { 0 })
    }

    fn warnings(&self) -> Vec<String> {
        let is_low = |disk: &&DiskSpace| disk.free_bytes < disk.size_bytes / 100 * FREE_PERCENT_MIN;
        let disks = self.disks.iter().filter(is_low).map(|disk| {
            format!("the disk of the {} folder has less than {FREE_PERCENT_MIN}% free", disk.folder)
        });
        let expiry = self
            .certificate_seconds()
            .filter(|left| (1..CERTIFICATE_NOTICE_DAYS * DAY_SECONDS).contains(left));
        let expiry = expiry.map(|left| {
            format!("the client API's certificate expires within {} days", left / DAY_SECONDS + 1)
        });
        let files = self
            .file_trouble
            .iter()
            .map(|trouble| format!("a change to its files is not in force: {trouble}"));
        files.chain(disks).chain(expiry).collect()
    }
}

impl Snapshot {
    /// The pending switch, if this release cannot follow it.
    pub(super) fn switch_too_new(&self) -> Option<&Switch> {
        let is_known =
            |switch: &&Switch| switchyard_modules::all().iter().any(|known| known.name == switch.protocol);
        self.engine.pending_switch.as_ref().filter(|switch| !is_known(switch))
    }

    fn warnings(&self) -> impl Iterator<Item = String> {
        let clones = self
            .cloned
            .iter()
            .map(|peer| format!("two processes hold the key of validator {peer}: one must stop"));
        let switch = self.switch_too_new().map(|Switch { protocol, height, .. }| {
            format!("this release lacks {protocol:?}, and halts at height {height} unless it is upgraded")
        });
        let version = Some(&self.engine.versions).filter(|its| its.will_halt()).map(|its| {
            format!(
                "this release lacks version {}, and halts at its activation unless it is upgraded",
                its.active.next()
            )
        });
        let failures = self.link_failures.iter().enumerate();
        let failures = failures.filter_map(|(peer, failure)| {
            Some(format!("no link to validator {peer}: {}", failure.as_ref()?))
        });
        let without_udp = self.links.without_udp.iter().map(|peer| {
            format!("UDP does not reach validator {peer}, so its link uses TCP alone and is slower when packets are lost")
        });
        let (blocks, clocks) = (self.engine.network_time, self.engine.wall_time);
        let held = (clocks - blocks > TIME_GAP_MAX).then(|| {
            "the validators' clocks have leapt ahead or differ, and block time waits for a payer or more clocks to agree"
                .into()
        });
        let ahead = (blocks - clocks > TIME_GAP_MAX).then(|| {
            "the newest block is dated ahead of the clocks, so block time runs slowly until they catch up"
                .into()
        });
        let holds = (self.engine.holds_await_clocks)
            .then(|| "too few validators' clocks agree, so new holds, accepts or joins wait".into());
        let clocks = [held, ahead, holds].into_iter().flatten();
        clones.chain(switch).chain(version).chain(clocks).chain(failures).chain(without_udp)
    }
}

fn reasons(me: ValidatorId, snapshot: Option<&Snapshot>) -> Vec<String> {
    let Some(Snapshot { engine, tip_time, stuck, .. }) = snapshot else {
        return vec!["starting: reading its disk".into()];
    };
    let mut reasons = Vec::new();
    match &engine.phase {
        Phase::Recovering { reports, reports_needed, may_vouch } if reports < reports_needed => {
            let advice = if *may_vouch { format!(". {VOUCH_ADVICE}") } else { String::new() };
            reasons.push(format!(
                "recovering: {reports} of the {reports_needed} peers that it needs have reported{advice}"
            ));
        }
        Phase::Recovering { .. } => {
            reasons.push("recovering: fetching the blocks that its peers hold".into())
        }
        Phase::Following { reason } => reasons.push(format!("following until it is readmitted: {reason}")),
        Phase::Voting if engine.peers.iter().any(|peer| peer.validator == me && peer.voting) => {}
        Phase::Voting => {
            reasons.push("not voting: its disk hangs, or the epoch lists another key for it".into())
        }
    }
    if engine.voters < engine.quorum {
        reasons.push(format!(
            "no quorum: in touch with {} voters of the {} needed",
            engine.voters, engine.quorum
        ));
    }
    if is_behind(
        engine.network_height.0.saturating_sub(engine.height.0),
        engine.network_time - *tip_time,
        *stuck,
    ) {
        reasons.push(format!(
            "behind: at height {}, and the network at {}",
            engine.height, engine.network_height
        ));
    }
    // Otherwise payers with the earlier time are served, and the wait of the others is a warning.
    if engine.awaits_clocks && engine.doubts_time {
        reasons.push(format!("stalled: {CLOCKS_ADVICE}"));
    }
    let waiting = Duration::from_micros(engine.waiting_us);
    if waiting > WAITING_MAX {
        reasons.push(format!("stalled: work has waited {} s with nothing certified", waiting.as_secs()));
    }
    reasons
}

fn is_behind(lag_blocks: u64, tip_age: Duration, stuck: Duration) -> bool {
    lag_blocks > LAG_BLOCKS_MAX
        || (lag_blocks > LAG_BLOCKS_IGNORED && tip_age > LAG_MAX)
        || stuck > WAITING_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_counts_in_blocks_or_in_time_but_idleness_does_not() {
        let seconds = Duration::from_secs;
        assert!(is_behind(170, seconds(12), seconds(0)));
        assert!(is_behind(500, seconds(1), seconds(0)));
        assert!(!is_behind(20, Duration::from_millis(200), seconds(0)));
        assert!(!is_behind(1, seconds(3_600), seconds(1)));
        assert!(is_behind(1, seconds(3_600), seconds(6)));
    }
}
