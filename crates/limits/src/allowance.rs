//! A number of bytes that may be held at once.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Debug)]
pub struct Allowance {
    bytes_max: usize,
    held: AtomicUsize,
    /// What is held here counts there too.
    whole: Option<Arc<Allowance>>,
}

/// Gives its bytes back when dropped.
pub struct Charge {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Allowance {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self { bytes_max, held: AtomicUsize::new(0), whole: None })
    }

    /// Shows one holder's part of this allowance, and has no limit of its own.
    pub fn part(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self { bytes_max: usize::MAX, held: AtomicUsize::new(0), whole: Some(self.clone()) })
    }

    pub fn take(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        Some(self.charge(bytes)).filter(|_| self.held_bytes() <= self.bytes_max)
    }

    /// Counts bytes that exist already, even past the limit.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut held = Charge { allowance: self.clone(), bytes: 0 };
        held.set(bytes);
        held
    }

    pub fn held_bytes(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn free_bytes(&self) -> usize {
        self.bytes_max.saturating_sub(self.held_bytes())
    }

    pub fn excess_bytes(&self) -> usize {
        self.held_bytes().saturating_sub(self.bytes_max)
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Even past the limit.
    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change != 0 {
            for allowance in std::iter::successors(Some(&self.allowance), |part| part.whole.as_ref()) {
                allowance.held.fetch_add(change, Relaxed);
            }
        }
    }

    /// For a buffer that never shrinks.
    pub fn raise_to(&mut self, bytes: usize) {
        self.set(bytes.max(self.bytes));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
