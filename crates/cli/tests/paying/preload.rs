//! Not a module: a library that the tests build and preload, so that the program under test is the one that is
//! shipped. It puts the wall clock ahead by `CLOCK_AHEAD_SECONDS`, and fails reads of the files in `UNREADABLE`.
//! If `CLOCK_AHEAD_WHILE` names a file, the clock is ahead only while that exists.

use std::ffi::{c_char, c_int, c_void};
use std::mem::transmute;
use std::sync::OnceLock;

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: *mut c_void = usize::MAX as _;
const EIO: c_int = 5;

/// The seconds are the first field of the time.
type ReadClock = unsafe extern "C" fn(c_int, *mut i64) -> c_int;
type ReadFile = unsafe extern "C" fn(c_int, *mut u8, usize, i64) -> isize;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn __errno_location() -> *mut c_int;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut i64) -> c_int {
    static REAL: OnceLock<ReadClock> = OnceLock::new();
    static AHEAD: OnceLock<i64> = OnceLock::new();
    let result =
        unsafe { REAL.get_or_init(|| transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())))(clock, time) };
    let is_ahead =
        || std::env::var_os("CLOCK_AHEAD_WHILE").is_none_or(|file| std::path::Path::new(&file).exists());
    if clock == CLOCK_REALTIME && is_ahead() {
        unsafe {
            *time += AHEAD.get_or_init(|| std::env::var("CLOCK_AHEAD_SECONDS").unwrap().parse().unwrap())
        };
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, bytes: *mut u8, length: usize, offset: i64) -> isize {
    static REAL: OnceLock<ReadFile> = OnceLock::new();
    let path = || std::fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    if std::env::var("UNREADABLE").unwrap().split_whitespace().any(|unreadable| path().ends_with(unreadable))
    {
        unsafe { *__errno_location() = EIO };
        return -1;
    }
    unsafe {
        REAL.get_or_init(|| transmute(dlsym(RTLD_NEXT, c"pread64".as_ptr())))(file, bytes, length, offset)
    }
}
