//! Not a module: a library that the tests build and preload, which puts a process's wall clock ahead by
//! `CLOCK_AHEAD_SECONDS`. The program under test is the one that is shipped, and knows nothing of it.

use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: *mut c_void = usize::MAX as _;

/// The seconds are the first field of the time.
type ReadClock = unsafe extern "C" fn(c_int, *mut i64) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> ReadClock;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut i64) -> c_int {
    static REAL: OnceLock<ReadClock> = OnceLock::new();
    static AHEAD: OnceLock<i64> = OnceLock::new();
    let result = unsafe { REAL.get_or_init(|| dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()))(clock, time) };
    if clock == CLOCK_REALTIME {
        unsafe { *time += AHEAD.get_or_init(|| std::env::var("CLOCK_AHEAD_SECONDS").unwrap().parse().unwrap()) };
    }
    result
}
