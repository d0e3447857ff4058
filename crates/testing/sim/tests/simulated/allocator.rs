//! The allocator that validators use, with a count of each thread's bytes.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static HELD_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

fn count(allocated: usize, freed: usize) {
    HELD_BYTES.set(HELD_BYTES.get().wrapping_add(allocated).wrapping_sub(freed));
}

// SAFETY: every call goes to the inner allocator unchanged, and the counter neither allocates nor has a destructor.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size, layout.size());
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(0, layout.size());
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// The bytes that dropping `value` frees.
pub fn weigh<T>(value: T) -> usize {
    let before = HELD_BYTES.get();
    drop(value);
    before.wrapping_sub(HELD_BYTES.get())
}

#[test]
fn a_value_weighs_what_it_holds() {
    assert_eq!(weigh(std::hint::black_box(vec![1_u8; 5_000])), 5_000);
}
