//! A file system for SQLite (a *VFS*) that gives it back only what it has written itself, whatever else happens to the files.
//!
//! A query's rows follow from two things, and this process keeps the truth about both in its own memory:
//!
//! 1. The pages in the main file and in the log. Each has a checksum here, from its last write. One that this process has not
//!    written gets it at its first read, and the check of the [seal](super::seal) reads all that are in use. A page that reads
//!    otherwise fails, and so does every read after it.
//! 2. The log's index, which says where the newest version of each page is. SQLite would keep it in the `-shm` file. That file
//!    now serves only for locks, and for [other programs'](super::outsiders) queries.
//!
//! It also makes a sync of the log vouch for all commits in it. Linux counts a page as clean once its sync has failed, and SQLite
//! ends a log at its first hole. So the first sync of a process, and the first after a failure, write those commits again.
#![allow(unsafe_code)]

use std::ffi::{CString, c_char, c_int, c_void};
use std::hash::BuildHasher;
use std::ops::Deref;
use std::path::Path;
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use foldhash::quality::RandomState;
use parking_lot::{Mutex, RwLock};
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use super::outsiders::Outsiders;

pub const PAGE_BYTES: usize = 4096;
const LOG_HEADER_BYTES: usize = 32;
/// A frame of the log is this and a page.
const FRAME_HEADER_BYTES: usize = 24;
/// The log's index begins with two copies of its header.
const INDEX_HEADER_BYTES: usize = 96;
/// The word of that header which counts the committed frames.
const FRAME_COUNT_WORD: usize = 4;
const WRITE_LOCK: c_int = 0;
/// A checkpoint has it exclusively while it writes the main file.
const MAIN_FILE_LOCK: c_int = 3;

/// That of one database.
pub struct CheckedFiles {
    name: CString,
    /// SQLite has it in a list until this is dropped.
    vfs: *mut sqlite3_vfs,
    system: *mut sqlite3_vfs,
    hasher: RandomState,
    /// By the page's offset in pages, in the main file and in the log. Zero stands for none.
    checksums: [RwLock<Vec<u64>>; 2],
    log_index: Mutex<Vec<Vec<AtomicU32>>>,
    is_altered: AtomicBool,
    /// This process has synced the log, and its last sync has not failed.
    is_log_sound: AtomicBool,
    /// Closing its file ends the process's locks on that, so it must outlast all connections.
    pub outsiders: OnceLock<Outsiders>,
}

// SAFETY: Only SQLite writes through the two pointers, under its own lock.
unsafe impl Send for CheckedFiles {}
// SAFETY: As above.
unsafe impl Sync for CheckedFiles {}

/// The fields are dropped in their order, so the files outlive the connection.
pub struct Checked {
    connection: Connection,
    _files: Arc<CheckedFiles>,
}

impl Deref for Checked {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl CheckedFiles {
    pub fn new() -> Arc<Self> {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let name =
            CString::new(format!("checked-{}", COUNT.fetch_add(1, Ordering::Relaxed))).expect("no NUL");
        // SAFETY: SQLite always has this file system, and never frees it. Of its methods, only `xOpen` reads `pAppData`.
        Arc::new_cyclic(|own: &Weak<Self>| unsafe {
            let system = ffi::sqlite3_vfs_find(c"unix".as_ptr());
            let vfs = Box::into_raw(Box::new(sqlite3_vfs {
                iVersion: 2,
                szOsFile: (*system).szOsFile + size_of::<File>() as c_int,
                mxPathname: (*system).mxPathname,
                zName: name.as_ptr(),
                pAppData: own.as_ptr().cast_mut().cast(),
                xOpen: Some(open),
                xDelete: (*system).xDelete,
                xAccess: (*system).xAccess,
                xFullPathname: (*system).xFullPathname,
                xRandomness: (*system).xRandomness,
                xSleep: (*system).xSleep,
                xCurrentTime: (*system).xCurrentTime,
                xGetLastError: (*system).xGetLastError,
                xCurrentTimeInt64: (*system).xCurrentTimeInt64,
                ..std::mem::zeroed()
            }));
            ffi::sqlite3_vfs_register(vfs, 0);
            let (hasher, checksums, log_index, is_altered, is_log_sound, outsiders) = Default::default();
            Self { name, vfs, system, hasher, checksums, log_index, is_altered, is_log_sound, outsiders }
        })
    }

    pub fn connect(self: &Arc<Self>, path: &Path, flags: OpenFlags) -> rusqlite::Result<Checked> {
        let connection = Connection::open_with_flags_and_vfs(path, flags, &*self.name)?;
        Ok(Checked { connection, _files: self.clone() })
    }

    pub fn is_altered(&self) -> bool {
        self.is_altered.load(Ordering::SeqCst)
    }

    pub fn note_altered(&self) {
        self.is_altered.store(true, Ordering::SeqCst);
    }

    fn committed_frames(&self) -> u32 {
        self.log_index.lock().first().map_or(0, |region| region[FRAME_COUNT_WORD].load(Ordering::SeqCst))
    }
}

impl Drop for CheckedFiles {
    fn drop(&mut self) {
        // SAFETY: All its connections are closed, and `new` has made the box.
        unsafe {
            ffi::sqlite3_vfs_unregister(self.vfs);
            drop(Box::from_raw(self.vfs));
        }
    }
}

/// An open main file or log. The system's own file follows it in memory.
#[repr(C)]
struct File {
    base: sqlite3_file,
    files: *const CheckedFiles,
    is_log: bool,
    /// The start of the `-shm` file, once that is mapped.
    shared_index: *mut c_void,
}

impl File {
    fn files(&self) -> &CheckedFiles {
        // SAFETY: They outlive each connection.
        unsafe { &*self.files }
    }

    fn checksums(&self) -> &RwLock<Vec<u64>> {
        &self.files().checksums[usize::from(self.is_log)]
    }

    /// The place and the checksum of `bytes`, if they are a page. Pages never overlap, so each has a place of its own.
    fn sum(&self, bytes: &[u8], offset: i64) -> Option<(usize, u64)> {
        (bytes.len() == PAGE_BYTES)
            .then(|| (offset as usize / PAGE_BYTES, self.files().hasher.hash_one(bytes).max(1)))
    }

    fn remember(&self, (place, sum): (usize, u64)) {
        let checksums = &mut *self.checksums().write();
        checksums.resize(checksums.len().max(place + 1), 0);
        checksums[place] = sum;
    }

    fn check(&self, (place, sum): (usize, u64)) {
        let known = self.checksums().read().get(place).copied().unwrap_or(0);
        match known {
            0 => self.remember((place, sum)),
            known if known != sum => self.files().note_altered(),
            _ => {}
        }
    }
}

// SAFETY, for all that follows: SQLite calls a method only with a file that `open` has set up, on one thread at a time, and with
// buffers of the lengths that it gives.

/// Calls a method of the system's file.
macro_rules! system {
    ($file:expr, $method:ident $(, $argument:expr)*) => {{
        let inner = $file.cast::<File>().add(1).cast::<sqlite3_file>();
        (*(*inner).pMethods).$method.expect("the system's files have all methods")(inner $(, $argument)*)
    }};
}

macro_rules! passed_on {
    ($method:ident($($name:ident: $type:ty),*) $(-> $result:ty)?) => {{
        unsafe extern "C" fn call(file: *mut sqlite3_file $(, $name: $type)*) $(-> $result)? {
            unsafe { system!(file, $method $(, $name)*) }
        }
        Some(call)
    }};
}

/// Version 2 has no way to map the main file into memory.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xRead: Some(read),
    xWrite: Some(write),
    xSync: Some(sync),
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: Some(map_index),
    xShmLock: Some(lock_index),
    xClose: passed_on!(xClose() -> c_int),
    xTruncate: passed_on!(xTruncate(size: i64) -> c_int),
    xFileSize: passed_on!(xFileSize(size: *mut i64) -> c_int),
    xLock: passed_on!(xLock(level: c_int) -> c_int),
    xUnlock: passed_on!(xUnlock(level: c_int) -> c_int),
    xCheckReservedLock: passed_on!(xCheckReservedLock(is_held: *mut c_int) -> c_int),
    xFileControl: passed_on!(xFileControl(operation: c_int, argument: *mut c_void) -> c_int),
    xSectorSize: passed_on!(xSectorSize() -> c_int),
    xShmBarrier: passed_on!(xShmBarrier()),
    xShmUnmap: Some(unmap_index),
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    unsafe {
        let files = (*vfs).pAppData.cast_const().cast::<CheckedFiles>();
        let (system, is_log) = ((*files).system, flags & ffi::SQLITE_OPEN_WAL != 0);
        let open =
            |file| (*system).xOpen.expect("the system opens files")(system, name, file, flags, granted);
        if !is_log && flags & ffi::SQLITE_OPEN_MAIN_DB == 0 {
            return open(file);
        }
        let code = open(file.cast::<File>().add(1).cast());
        let base = sqlite3_file { pMethods: if code == SQLITE_OK { &METHODS } else { ptr::null() } };
        file.cast::<File>().write(File { base, files, is_log, shared_index: ptr::null_mut() });
        code
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, bytes: *mut c_void, length: c_int, offset: i64) -> c_int {
    unsafe {
        let (code, own) = (system!(file, xRead, bytes, length, offset), &*file.cast::<File>());
        // A short read is filled with zeros, and SQLite takes that as a page too.
        if matches!(code, SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ)
            && let Some(page) = own.sum(std::slice::from_raw_parts(bytes.cast(), length as usize), offset)
        {
            own.check(page);
        }
        if own.files().is_altered() { ffi::SQLITE_IOERR_DATA } else { code }
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    unsafe {
        let own = &*file.cast::<File>();
        if let Some(page) = own.sum(std::slice::from_raw_parts(bytes.cast(), length as usize), offset) {
            own.remember(page);
        }
        system!(file, xWrite, bytes, length, offset)
    }
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, flags: c_int) -> c_int {
    unsafe {
        let own = &*file.cast::<File>();
        // A checkpoint whose sync has failed is made again in full.
        if !own.is_log {
            return system!(file, xSync, flags);
        }
        let is_sound = &own.files().is_log_sound;
        let code = match is_sound.load(Ordering::SeqCst) {
            true => SQLITE_OK,
            false => rewrite_log(file),
        };
        let code = if code == SQLITE_OK { system!(file, xSync, flags) } else { code };
        is_sound.store(code == SQLITE_OK, Ordering::SeqCst);
        code
    }
}

/// The bytes stay the same, so no reader is disturbed, and a crash in the middle spoils nothing.
unsafe fn rewrite_log(file: *mut sqlite3_file) -> c_int {
    unsafe {
        let (own, mut offset) = (&*file.cast::<File>(), 0);
        let mut buffer = [0u8; FRAME_HEADER_BYTES + PAGE_BYTES];
        let frames = std::iter::repeat_n(buffer.len(), own.files().committed_frames() as usize);
        for length in [LOG_HEADER_BYTES].into_iter().chain(frames) {
            let code = system!(file, xRead, buffer.as_mut_ptr().cast(), length as c_int, offset);
            if code != SQLITE_OK {
                return code;
            }
            // The kernel may have dropped a page that has never reached the disk.
            let page = own.sum(&buffer[FRAME_HEADER_BYTES..length], offset + FRAME_HEADER_BYTES as i64);
            page.into_iter().for_each(|page| own.check(page));
            if own.files().is_altered() {
                return ffi::SQLITE_IOERR_DATA;
            }
            match system!(file, xWrite, buffer.as_ptr().cast(), length as c_int, offset) {
                SQLITE_OK => offset += length as i64,
                code => return code,
            }
        }
        SQLITE_OK
    }
}

/// With these, SQLite reads and writes a page's contents only whole. They are its defaults, but for reads of parts of pages.
unsafe extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

unsafe extern "C" fn map_index(
    file: *mut sqlite3_file,
    number: c_int,
    length: c_int,
    _may_extend: c_int,
    region: *mut *mut c_void,
) -> c_int {
    unsafe {
        let own = file.cast::<File>();
        if (*own).shared_index.is_null() {
            let code = system!(file, xShmMap, 0, length, 1, &raw mut (*own).shared_index);
            if code != SQLITE_OK {
                (*own).shared_index = ptr::null_mut();
                return code;
            }
        }
        let regions = &mut *(*own).files().log_index.lock();
        while regions.len() <= number as usize {
            regions.push(Vec::from_iter((0..length as usize / size_of::<u32>()).map(|_| AtomicU32::new(0))));
        }
        *region = regions[number as usize].as_ptr().cast_mut().cast();
        SQLITE_OK
    }
}

unsafe extern "C" fn lock_index(file: *mut sqlite3_file, first: c_int, count: c_int, flags: c_int) -> c_int {
    unsafe {
        let (own, code) = (&*file.cast::<File>(), system!(file, xShmLock, first, count, flags));
        if code != SQLITE_OK || flags != ffi::SQLITE_SHM_LOCK | ffi::SQLITE_SHM_EXCLUSIVE {
            return code;
        }
        // Another program that finds no header makes its index anew from the log, for which it needs this lock. So it has no
        // outdated index even if this process is killed while it writes.
        if first == WRITE_LOCK && !own.shared_index.is_null() {
            own.shared_index.cast::<[u8; INDEX_HEADER_BYTES]>().write_volatile([0; INDEX_HEADER_BYTES]);
        }
        if first == MAIN_FILE_LOCK && own.files().outsiders.get().is_some_and(Outsiders::may_be_reading) {
            system!(file, xShmLock, first, count, ffi::SQLITE_SHM_UNLOCK | ffi::SQLITE_SHM_EXCLUSIVE);
            return ffi::SQLITE_BUSY;
        }
        SQLITE_OK
    }
}

unsafe extern "C" fn unmap_index(file: *mut sqlite3_file, must_delete: c_int) -> c_int {
    unsafe {
        (*file.cast::<File>()).shared_index = ptr::null_mut();
        system!(file, xShmUnmap, must_delete)
    }
}
