//! The ledger's consecutive versions, from the oldest readable height to the newest executed one.

use std::collections::VecDeque;
use std::sync::Arc;

use switchyard_types::Height;

use crate::hashing::{Draft, Hasher, Pending};
use crate::state::Version;

pub struct Versions {
    all: VecDeque<Version>,
    /// Those of the newest versions, which are still drafts.
    pending: VecDeque<Arc<Pending>>,
    hasher: Arc<Hasher>,
    /// Of all but the drafts.
    bytes: usize,
}

/// Counts the governance and the quotas as if no version shared them.
fn bytes_of(version: &Version) -> usize {
    const SEAT_BYTES: usize = 128;
    size_of::<Version>() + version.undo.bytes() + version.outline.governance.validators().len() * SEAT_BYTES
}

impl Versions {
    pub fn new(first: Version) -> Self {
        Self {
            hasher: Hasher::after(&first),
            bytes: bytes_of(&first),
            all: [first].into(),
            pending: VecDeque::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn oldest(&self) -> &Version {
        &self.all[0]
    }

    pub fn newest(&self) -> &Version {
        self.all.back().expect("there is always a version")
    }

    pub fn at(&self, height: Height) -> &Version {
        &self.all[self.place_of(height)]
    }

    /// Oldest first.
    pub fn after(&self, height: Height) -> impl DoubleEndedIterator<Item = &Version> + Clone {
        self.all.range(self.place_of(height) + 1..)
    }

    fn place_of(&self, height: Height) -> usize {
        (height.0 - self.oldest().header.height.0) as usize
    }

    pub fn push(&mut self, draft: Draft) -> (Arc<Hasher>, Arc<Pending>) {
        self.all.push_back(draft.version.clone());
        let pending = self.hasher.push(draft);
        self.pending.push_back(pending.clone());
        (self.hasher.clone(), pending)
    }

    /// Puts hashed versions in place of the drafts up to `height`. It waits for the hashing, or does it.
    pub fn complete_through(&mut self, height: Height) {
        for place in self.all.len() - self.pending.len()..=self.place_of(height) {
            let pending = self.pending.pop_front().expect("each draft is pending");
            self.all[place] = self.hasher.finish(&pending).clone();
            self.bytes += bytes_of(&self.all[place]);
        }
    }

    /// The newest version, with its hashes.
    pub fn complete(&mut self) -> &Version {
        self.complete_through(self.newest().header.height);
        self.newest()
    }

    /// Takes out the newest version, once the trees have reached it.
    pub fn pop_newest(&mut self) -> Version {
        self.complete();
        let undone = self.all.pop_back().expect("there is always a version");
        self.bytes -= bytes_of(&undone);
        self.hasher = Hasher::after(self.newest());
        undone
    }

    /// It must be no draft.
    pub fn drop_oldest(&mut self) {
        self.bytes -= self.all.pop_front().as_ref().map_or(0, bytes_of);
    }
}
