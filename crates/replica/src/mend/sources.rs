//! Whom to ask for history next.

use std::time::Duration;

use switchyard_types::*;

/// It doubles with each failure in a row.
const SHUN_MIN: Duration = Duration::from_secs(2);
const SHUN_DOUBLINGS_MAX: u32 = 5;

#[derive(Clone, Default)]
struct Source {
    failures: u32,
    shunned_until: Time,
    holes_begun: usize,
}

pub(super) struct Sources {
    me: ValidatorId,
    sources: Vec<Source>,
    last: ValidatorId,
}

impl Sources {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { me, sources: vec![Source::default(); committee.size()], last: me }
    }

    /// Peers take turns. None if all have failed lately.
    pub fn next(&mut self, now: Time) -> Option<ValidatorId> {
        let count = self.sources.len();
        let mut rotation = (1..=count).map(|step| ValidatorId(((self.last.index() + step) % count) as u16));
        self.last =
            rotation.find(|&peer| peer != self.me && self.sources[peer.index()].shunned_until <= now)?;
        Some(self.last)
    }

    /// Which of so many `holes` to ask `peer` for. Each has its turn, so one that no peer can fill holds up no other.
    pub fn choose(&mut self, peer: ValidatorId, holes: usize) -> Option<usize> {
        let begun = &mut self.sources[peer.index()].holes_begun;
        begun.checked_rem(holes).inspect(|_| *begun += 1)
    }

    /// `wasted` is how long it kept its turn by sending what it never proved. Each peer is owed as long, so
    /// liars together get no more than their share of the time.
    pub fn put_off(&mut self, now: Time, peer: ValidatorId, wasted: Duration) {
        self.sources[peer.index()].shunned_until = now + wasted * self.sources.len() as u32;
    }

    /// The same for a peer that has failed.
    pub fn shun(&mut self, now: Time, peer: ValidatorId, wasted: Duration) {
        self.put_off(now, peer, wasted);
        let source = &mut self.sources[peer.index()];
        source.shunned_until = source.shunned_until.max(now + SHUN_MIN * (1 << source.failures));
        source.failures = SHUN_DOUBLINGS_MAX.min(source.failures + 1);
    }

    /// Gives it a turn, however it has failed.
    pub fn recall(&mut self, peer: ValidatorId) {
        self.sources[peer.index()].shunned_until = Time(0);
    }

    pub fn forgive(&mut self, peer: ValidatorId) {
        self.sources[peer.index()].failures = 0;
    }
}
