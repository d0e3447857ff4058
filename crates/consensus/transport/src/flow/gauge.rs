//! Finds the largest datagram that a path carries in one direction, after RFC 8899. It needs no ICMP.
//!
//! Each receipt names the largest datagram that has come since the last. When a large one seems lost, the gauge
//! *checks* its size with probes. If they are lost too, the size falls to the least, and a *search* raises it again.
//!
//! A small call follows each probe, and a probe counts as lost only once a later datagram has come. So a pause or a cut
//! never changes the size.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::DATAGRAM_BYTES_MIN;

/// So many lost probes condemn a size. A search that errs is soon repeated, so it needs fewer.
const CHECK_MISSES: u32 = 5;
const SEARCH_MISSES: u32 = 2;
/// Probes are so far apart that one burst of loss does not take them all.
const PROBE_PAUSE: Duration = Duration::from_millis(50);
const PROBES_REMEMBERED: usize = 32;
/// The pause between searches doubles from the first to the second.
const SEARCH_PAUSE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(30);
/// For so long after a link's start or a check's lost probe, the size is in doubt unless a receipt bears it out.
const DOUBT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Sent {
    number: u64,
    bytes: usize,
}

/// It is a check if its size is already in use, and otherwise a step of a search.
#[derive(Clone, Copy)]
struct Trial {
    bytes: usize,
    misses: u32,
    next_probe: Instant,
}

pub(super) struct Gauge {
    /// No datagram but a probe is larger.
    pub bytes: usize,
    /// The most that it tries. It may rise.
    pub ceiling: usize,
    pub fell: Option<Instant>,
    trial: Option<Trial>,
    /// The least size that has failed in this search.
    too_large: Option<usize>,
    next_search: Instant,
    search_pause: Duration,
    doubt_ends: Instant,
    /// The probes and the largest other datagram that no receipt has covered yet.
    probes: VecDeque<Sent>,
    watched: Option<Sent>,
}

impl Gauge {
    pub fn new(now: Instant, ceiling: usize) -> Self {
        Self {
            bytes: ceiling,
            ceiling,
            fell: None,
            trial: None,
            too_large: None,
            next_search: now,
            search_pause: SEARCH_PAUSE.start,
            doubt_ends: now + DOUBT,
            probes: VecDeque::new(),
            watched: None,
        }
    }

    pub fn is_in_doubt(&self, now: Instant) -> bool {
        now < self.doubt_ends
    }

    /// When the next probe is due.
    pub fn deadline(&self) -> Option<Instant> {
        self.trial.map(|trial| trial.next_probe).or((self.bytes < self.ceiling).then_some(self.next_search))
    }

    /// Makes a probe of the size in use due.
    pub fn check(&mut self, now: Instant) {
        let misses = self.trial.filter(|trial| trial.bytes <= self.bytes).map_or(0, |trial| trial.misses);
        self.trial = Some(Trial { bytes: self.bytes, misses, next_probe: now });
    }

    /// The size of the datagram with this `number`, if it is to be a probe.
    pub fn probe(&mut self, now: Instant, round_trip: Duration, number: u64) -> Option<usize> {
        self.deadline().filter(|due| *due <= now)?;
        if self.trial.is_none() {
            // Most searches find that nothing has changed, which one byte more shows at once.
            self.too_large = None;
            self.begin(now, self.bytes + 1);
        }
        let trial = self.trial.as_mut()?;
        trial.next_probe = now + PROBE_PAUSE + round_trip * u32::from(trial.misses == 0);
        if self.probes.len() == PROBES_REMEMBERED {
            self.probes.pop_front();
        }
        self.probes.push_back(Sent { number, bytes: trial.bytes });
        Some(trial.bytes)
    }

    /// Notes a datagram that is no probe.
    pub fn on_sent(&mut self, number: u64, bytes: usize) {
        if bytes > self.watched.map_or(DATAGRAM_BYTES_MIN, |watched| watched.bytes) {
            self.watched = Some(Sent { number, bytes });
        }
    }

    /// Takes a receipt for the datagrams before `end`, and returns how many of them were probes that it does not show.
    pub fn on_receipt(&mut self, now: Instant, end: u64, largest: usize) -> u32 {
        let (mut lost, mut is_miss) = (0, false);
        while let Some(probe) = self.probes.pop_front_if(|probe| probe.number < end) {
            lost += u32::from(probe.bytes > largest);
            is_miss |= self.trial.is_some_and(|trial| (largest + 1..=trial.bytes).contains(&probe.bytes));
        }
        let watched = self.watched.take_if(|watched| watched.number < end);
        match (self.trial, watched) {
            (Some(trial), _) if trial.bytes <= largest => self.pass(now, trial.bytes),
            (Some(trial), _) if is_miss => self.miss(now, trial),
            (None, Some(Sent { bytes, .. })) if bytes > largest => self.begin(now, bytes),
            _ => {}
        }
        lost
    }

    fn begin(&mut self, now: Instant, bytes: usize) {
        self.trial = Some(Trial { bytes, misses: 0, next_probe: now });
    }

    fn pass(&mut self, now: Instant, bytes: usize) {
        (self.trial, self.doubt_ends) = (None, now);
        if bytes > self.bytes {
            self.bytes = bytes;
            self.search_on(now);
        }
    }

    fn miss(&mut self, now: Instant, trial: Trial) {
        let misses = trial.misses.saturating_add(1);
        self.trial = Some(Trial { misses, ..trial });
        if trial.bytes > self.bytes {
            if misses >= SEARCH_MISSES {
                self.too_large = Some(trial.bytes);
                self.search_on(now);
            }
        } else if self.bytes > DATAGRAM_BYTES_MIN {
            self.doubt_ends = now + DOUBT;
            if misses >= CHECK_MISSES {
                let (probes, anew) = (std::mem::take(&mut self.probes), Self::new(now, self.ceiling));
                *self = Self { bytes: DATAGRAM_BYTES_MIN, fell: Some(now), probes, ..anew };
            }
        }
    }

    fn search_on(&mut self, now: Instant) {
        let next = self.too_large.map_or(self.ceiling, |too_large| too_large.midpoint(self.bytes));
        if next > self.bytes {
            return self.begin(now, next);
        }
        (self.trial, self.next_search) = (None, now + self.search_pause);
        self.search_pause = SEARCH_PAUSE.end.min(2 * self.search_pause);
    }
}
