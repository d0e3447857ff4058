//! Whom to ask for history next.

use std::time::Duration;

use switchyard_types::{Committee, Time, ValidatorId};

/// It doubles with each failure in a row.
const SHUN_MIN: Duration = Duration::from_secs(2);
const SHUN_DOUBLINGS_MAX: u32 = 5;

#[derive(Clone, Default)]
struct Source {
    failures: u32,
    shunned_until: Time,
    /// No later success makes up for time that it has wasted.
    put_off_until: Time,
}

pub(super) struct Sources {
    me: ValidatorId,
    pub committee: Committee,
    sources: Vec<Source>,
    last: ValidatorId,
}

impl Sources {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, committee, sources: vec![Source::default(); committee.numbers()], last: me }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.sources.resize_with(committee.numbers(), Source::default);
    }

    /// Peers take turns. None if all have failed lately.
    pub fn next(&mut self, now: Time) -> Option<ValidatorId> {
        let count = self.sources.len();
        let mut rotation = (1..=count).map(|step| ValidatorId(((self.last.index() + step) % count) as u16));
        let is_free = |source: &Source| source.shunned_until.max(source.put_off_until) <= now;
        self.last = rotation.find(|&peer| {
            peer != self.me && self.committee.has(peer) && is_free(&self.sources[peer.index()])
        })?;
        Some(self.last)
    }

    /// The turns go on from `peer`.
    pub fn follow(&mut self, peer: ValidatorId) {
        self.last = peer;
    }

    /// `wasted` is how long it kept its turn by sending what it never proved. Each peer is owed as long, so
    /// liars together get no more than their share of the time.
    pub fn put_off(&mut self, now: Time, peer: ValidatorId, wasted: Duration) {
        let owed = wasted * self.committee.size() as u32;
        let until = &mut self.sources[peer.index()].put_off_until;
        *until = now.max(*until) + owed;
    }

    /// The peer has failed.
    pub fn shun(&mut self, now: Time, peer: ValidatorId) {
        let source = &mut self.sources[peer.index()];
        source.shunned_until = now + SHUN_MIN * (1 << source.failures);
        source.failures = SHUN_DOUBLINGS_MAX.min(source.failures + 1);
    }

    /// Gives it a turn, however it has failed.
    pub fn recall(&mut self, peer: ValidatorId) {
        let source = &mut self.sources[peer.index()];
        (source.shunned_until, source.put_off_until) = (Time(0), Time(0));
    }

    pub fn forgive(&mut self, peer: ValidatorId) {
        let source = &mut self.sources[peer.index()];
        (source.failures, source.shunned_until) = (0, Time(0));
    }
}
