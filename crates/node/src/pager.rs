//! Takes the page faults of a growing heap, on a thread that nobody waits for.
//!
//! The allocator asks for huge pages. The first write to one takes several milliseconds if the kernel must compact memory for it,
//! or a hypervisor must back it. So this thread writes to the memory that the allocator will give out next, and frees it again.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use crate::monitor::resident_bytes;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// The allocator gives each class of sizes 32 MiB at a time. A block of nearly that size lies in the next such stretch that is free.
const BLOCK_BYTES: usize = 31 << 20;
const BLOCKS_MAX: usize = 4;
/// A small validator grows slowly, and may share its machine with many others. This reserve adds at most a sixteenth to any.
const RESIDENT_BYTES_PER_BLOCK: usize = 16 * BLOCK_BYTES;
/// That reaches every huge page. Small pages are quick to take, and nearly all stay untouched.
const STRIDE_BYTES: usize = 512 << 10;

/// The thread ends when the result is dropped.
pub fn start() -> io::Result<Sender<()>> {
    let (running, stopped) = channel();
    std::thread::Builder::new().name("pager".into()).spawn(move || {
        while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let blocks = BLOCKS_MAX.min(resident_bytes().unwrap_or(0) / RESIDENT_BYTES_PER_BLOCK);
            std::hint::black_box(Vec::from_iter(std::iter::repeat_with(touched_block).take(blocks)));
        }
    })?;
    Ok(running)
}

fn touched_block() -> Vec<u8> {
    let mut block = Vec::with_capacity(BLOCK_BYTES);
    block.spare_capacity_mut().iter_mut().step_by(STRIDE_BYTES).for_each(|byte| _ = byte.write(1));
    block
}
