//! Counts each thread's allocations, at the price of one thread-local addition.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use prometheus_client::metrics::counter::Counter;

thread_local! {
    static UNPUBLISHED: Cell<u64> = const { Cell::new(0) };
}

/// Wraps a program's global allocator. Without it, the counts at `/metrics` stay zero.
pub struct Counting<A>(pub A);

// SAFETY: every call goes to the inner allocator unchanged, and the counter neither allocates nor has a
// destructor.
#[allow(unsafe_code)]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Counting<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count();
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count();
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count();
        unsafe { self.0.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { self.0.dealloc(block, layout) }
    }
}

#[inline]
fn count() {
    UNPUBLISHED.set(UNPUBLISHED.get() + 1);
}

pub struct Allocations(Counter);

impl Allocations {
    /// Leaves out what the calling thread has allocated so far.
    pub(super) fn new(counter: Counter) -> Self {
        UNPUBLISHED.set(0);
        Self(counter)
    }

    pub fn publish(&mut self) {
        self.0.inc_by(UNPUBLISHED.take());
    }
}
