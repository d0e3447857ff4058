//! What a client knows of one validator, across its streams.

use std::time::Duration;

use switchyard_types::ValidatorId;

use crate::inquiry::Inquiry;
use crate::silence::Alarms;
use crate::stream::Stream;

/// A suspect is probed this often at first, and half as often for each relapse.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(250);
const RELAPSES_MAX: u32 = 6;
/// Relapses are forgotten after this long without one, and so is a suspicion that no probe has renewed.
const RELAPSE_MEMORY: Duration = Duration::from_secs(60);
/// A validator that is rid of its load soon answers one probe, so it takes several in a row.
const PROBES_NEEDED: u32 = 4;
/// A validator that refuses everything gets only this much at a time.
const WINDOW_BYTES_MIN: usize = 4 << 10;
/// Release 0.8.0 finds its room only by being offered more than it takes, and evenly. So a window also widens with time, which
/// is then the rate at which a full validator must refuse.
const WIDENING_BYTES_PER_SECOND: f64 = 3e6;
/// Fewer bytes cross any usable uplink too soon to be overtaken.
const QUEUE_BYTES_MIN: usize = 4 << 10;
const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// The pause after so many earlier failures.
pub(crate) fn pause_after(failures: u32) -> Duration {
    PAUSE_MAX.min(PAUSE_MIN * (1 << failures.min(10)))
}

#[derive(Default)]
pub(crate) struct Peer {
    pub stream: Stream,
    /// After `busy`, no more may be unanswered than the validator has shown room for. It doubles with each round of receipts.
    window_bytes: Option<usize>,
    full_at: Duration,
    /// It gets nothing before then.
    pub rests_until: Duration,
    /// How often in a row it has failed, and when it last did.
    failures: (u32, Duration),
    pub is_suspected: bool,
    suspicion: Option<Suspicion>,
    /// Where the submissions went that its last message has put off, and when that was.
    pub detour: Option<(Duration, Option<ValidatorId>)>,
    pub inquiry: Inquiry,
    pub alarms: Alarms,
    /// The round trip, if the driver has measured it.
    pub distance: Option<Duration>,
    /// The mean of its recent waits.
    pub wait: Option<Duration>,
    pub heard_at: Option<Duration>,
    pub receipt_at: Option<Duration>,
    /// When it last said that it was receiving.
    pub receiving_at: Option<Duration>,
    /// When the newest submission that has its receipt was sent.
    pub reached: Duration,
}

struct Suspicion {
    since: Duration,
    relapses: u32,
    probed_at: Duration,
    probes_passed: u32,
}

impl Peer {
    pub fn is_in_use(&self) -> bool {
        let Stream { slots, spares, offers, .. } = &self.stream;
        !(slots.is_empty() && spares.is_empty() && offers.is_empty() && self.inquiry.is_idle())
    }

    pub fn has_room(&self, now: Duration) -> bool {
        let widening = match self.failures.0 {
            0 => (now.saturating_sub(self.full_at).as_secs_f64() * WIDENING_BYTES_PER_SECOND) as usize,
            _ => 0,
        };
        now >= self.rests_until
            && self.stream.has_credit()
            && self
                .window_bytes
                .is_none_or(|window| self.stream.unanswered_bytes.saturating_sub(widening) < window)
    }

    pub fn has_receipt_since(&self, time: Duration) -> bool {
        self.receipt_at.is_some_and(|at| at >= time)
    }

    /// Whether what it owes may still have been on this client's uplink at that `time`, by its own word.
    pub fn was_receiving_since(&self, time: Duration) -> bool {
        self.receiving_at.is_some_and(|at| at >= time) && self.stream.unanswered_bytes >= QUEUE_BYTES_MIN
    }

    pub fn record_receipt(&mut self, now: Duration, sent_at: Duration, bytes: usize) {
        (self.receipt_at, self.reached) = (Some(now), self.reached.max(sent_at));
        if sent_at >= self.failures.1 {
            self.forget_failures();
        }
        self.window_bytes = self.window_bytes.map(|its| its.saturating_add(bytes));
    }

    pub fn forget_failures(&mut self) {
        if std::mem::take(&mut self.failures.0) > 0 {
            (self.window_bytes, self.rests_until) = (None, Duration::ZERO);
        }
    }

    pub fn record_wait(&mut self, wait: Duration) {
        self.wait = Some((self.wait.unwrap_or(wait) * 7 + wait) / 8);
    }

    /// It has no room for more than it holds.
    pub fn record_full(&mut self, now: Duration) {
        self.window_bytes = Some(self.stream.unanswered_bytes.max(WINDOW_BYTES_MIN));
        (self.full_at, self.rests_until) = (now, self.rests_until.max(now + PAUSE_MIN));
    }

    /// It has failed what was sent at `sent_at`. All that was under way counts as one failure, and only the first returns true.
    pub fn record_failure(&mut self, now: Duration, sent_at: Duration) -> bool {
        let (count, last) = self.failures;
        let is_new = count == 0 || sent_at > last;
        if is_new {
            self.failures = (count + 1, now);
            self.rests_until = now + pause_after(count);
            self.window_bytes = Some(WINDOW_BYTES_MIN);
        }
        self.record_probe(false);
        is_new
    }

    /// A validator that stops as planned is not at `fault`, so that is no relapse. Returns whether it is a new suspect.
    pub fn suspect(&mut self, now: Duration, is_fault: bool) -> bool {
        let is_new = !std::mem::replace(&mut self.is_suspected, true);
        if is_new {
            let recent = self.suspicion.as_ref().filter(|last| is_fault && now < last.since + RELAPSE_MEMORY);
            let relapses = recent.map_or(0, |last| RELAPSES_MAX.min(last.relapses + 1));
            self.suspicion = Some(Suspicion { since: now, relapses, probed_at: now, probes_passed: 0 });
        }
        is_new
    }

    /// Only a preferred validator is probed, so former failover validators would stay suspects until no near one was left.
    pub fn forget_old_suspicion(&mut self, now: Duration) {
        self.is_suspected &= self.suspicion.as_ref().is_some_and(|its| now < its.probed_at + RELAPSE_MEMORY);
    }

    /// Whether it became a suspect before `time`.
    pub fn was_suspected_at(&self, time: Duration) -> bool {
        self.is_suspected && self.suspicion.as_ref().is_some_and(|its| its.since < time)
    }

    /// Whether it is time to send this suspect a spare copy.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        let is_due = |its: &&mut Suspicion| now >= its.probed_at + PROBE_INTERVAL_MIN * (1 << its.relapses);
        let due = self.suspicion.as_mut().filter(is_due);
        due.map(|its| its.probed_at = now).is_some() && !self.stream.is_draining
    }

    /// Returns whether it has now passed enough.
    pub fn record_probe(&mut self, is_prompt: bool) -> bool {
        self.suspicion.as_mut().is_some_and(|its| {
            its.probes_passed = if is_prompt { its.probes_passed + 1 } else { 0 };
            its.probes_passed >= PROBES_NEEDED
        })
    }
}
