//! Counts this thread's work for the tests of [costs](switchyard_types::Action::cost). A release build counts nothing.

use std::cell::Cell;

/// A step reads or writes one cell, or passes one full bucket of an index.
pub(crate) const SIGNATURE_STEPS: usize = 1500;

thread_local! {
    static STEPS: Cell<usize> = const { Cell::new(0) };
}

#[inline(always)]
pub(crate) fn count(steps: usize) {
    if cfg!(debug_assertions) {
        STEPS.set(STEPS.get().wrapping_add(steps));
    }
}

#[doc(hidden)]
pub fn counted_steps() -> usize {
    STEPS.get()
}
