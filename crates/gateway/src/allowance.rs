//! A number of bytes that may be held at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Debug)]
pub struct Allowance {
    bytes_max: usize,
    held: AtomicUsize,
}

/// Gives its bytes back when dropped.
pub struct Held {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Allowance {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, held: AtomicUsize::new(0) })
    }

    pub fn take(self: &Arc<Self>, bytes: usize) -> Option<Held> {
        self.add(bytes).then(|| Held { allowance: self.clone(), bytes })
    }

    fn add(&self, bytes: usize) -> bool {
        let add = |held| Some(held + bytes).filter(|&sum| sum <= self.bytes_max);
        self.held.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    /// Counts bytes that exist already, even past the limit.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Held {
        self.held.fetch_add(bytes, Relaxed);
        Held { allowance: self.clone(), bytes }
    }

    pub fn held_bytes(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn is_spent(&self) -> bool {
        self.held_bytes() >= self.bytes_max
    }
}

impl Held {
    /// Whether there was room.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let grown = self.allowance.add(bytes);
        self.bytes += if grown { bytes } else { 0 };
        grown
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.allowance.held.fetch_sub(self.bytes, Relaxed);
    }
}
