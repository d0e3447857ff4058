//! A disk that treats a log as Linux does: a page whose sync has failed counts as clean, and reads right until a reboot.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;

use rand::{RngExt, SeedableRng};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::*;

#[derive(Default)]
struct Disk {
    log: PathBuf,
    stored: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
    fails: bool,
}

thread_local! {
    /// The files of other tests' threads are left alone.
    static DISK: RefCell<Option<Disk>> = const { RefCell::new(None) };
}
/// By its address.
static SYSTEM: OnceLock<usize> = OnceLock::new();
/// The system's own, and those that are put in their place.
static METHODS: OnceLock<[sqlite3_io_methods; 2]> = OnceLock::new();

/// A later file system hides an earlier one with its name.
fn hide_the_system() {
    SYSTEM.get_or_init(|| unsafe {
        let system = ffi::sqlite3_vfs_find(c"unix".as_ptr());
        ffi::sqlite3_vfs_register(Box::leak(Box::new(sqlite3_vfs { xOpen: Some(open_file), ..*system })), 1);
        system.expose_provenance()
    });
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    unsafe {
        let system = std::ptr::with_exposed_provenance_mut::<sqlite3_vfs>(*SYSTEM.wait());
        let code = (*system).xOpen.unwrap()(system, name, file, flags, granted);
        if flags & ffi::SQLITE_OPEN_WAL != 0 && DISK.with_borrow(Option::is_some) {
            let own = *(*file).pMethods;
            let both = || [own, sqlite3_io_methods { xWrite: Some(write), xSync: Some(sync), ..own }];
            (*file).pMethods = &METHODS.get_or_init(both)[1];
        }
        code
    }
}

unsafe extern "C" fn write(file: *mut sqlite3_file, bytes: *const c_void, length: c_int, at: i64) -> c_int {
    let pages = at as usize / PAGE_BYTES..(at as usize + length as usize).div_ceil(PAGE_BYTES);
    with_disk(|disk| disk.dirty_pages.extend(pages));
    unsafe { METHODS.wait()[0].xWrite.unwrap()(file, bytes, length, at) }
}

extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    with_disk(Disk::sync)
}

fn with_disk<T>(act: impl FnOnce(&mut Disk) -> T) -> T {
    DISK.with_borrow_mut(|disk| act(disk.as_mut().unwrap()))
}

impl Disk {
    fn sync(&mut self) -> c_int {
        let (dirty_pages, cached) = (std::mem::take(&mut self.dirty_pages), fs::read(&self.log).unwrap());
        if self.fails {
            return ffi::SQLITE_IOERR_FSYNC;
        }
        self.stored.resize(cached.len(), 0);
        for page in dirty_pages {
            let bytes = page * PAGE_BYTES..cached.len().min((page + 1) * PAGE_BYTES);
            self.stored[bytes.clone()].copy_from_slice(&cached[bytes]);
        }
        ffi::SQLITE_OK
    }

    fn reboot(&mut self) {
        self.dirty_pages.clear();
        fs::write(&self.log, &self.stored).unwrap();
    }
}

/// Some commits are not synced, as the index's are. A later sync vouches for those too, and so does a start.
#[test]
fn whatever_a_sync_or_a_start_has_vouched_for_outlasts_failed_syncs_and_reboots() {
    hide_the_system();
    for seed in 0..40 {
        let (folder, mut random) =
            (tempfile::tempdir().unwrap(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let path = folder.path().join("own.db");
        DISK.set(Some(Disk { log: path.with_extension("db-wal"), ..Disk::default() }));
        let start =
            || open(&path, "PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 30", TABLES).unwrap();
        let (mut database, mut vouched) = (start(), 0);
        for step in 0..40 {
            if random.random_ratio(1, 4) {
                drop(database);
                with_disk(|disk| disk.fails = false);
                if random.random() {
                    with_disk(Disk::reboot);
                }
                database = start();
                assert!(rows(&database) >= vouched, "seed {seed}, step {step}");
                vouched = rows(&database);
                continue;
            }
            let is_synced = random.random();
            with_disk(|disk| disk.fails = random.random_ratio(1, 4));
            database
                .connection
                .pragma_update(None, "synchronous", if is_synced { "FULL" } else { "NORMAL" })
                .unwrap();
            match add_row(&mut database) {
                Ok(()) if is_synced => vouched = rows(&database),
                written => {
                    assert!(written.is_ok() || with_disk(|disk| disk.fails), "seed {seed}: {written:?}")
                }
            }
        }
    }
    DISK.take();
}
