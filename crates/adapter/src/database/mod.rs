//! What the adapter's SQLite files share. Each has one writer, so that a slow commit of one holds up no other.

mod ages;
mod alias;
mod checked;
mod custody;
mod outsiders;
mod seal;
#[cfg(test)]
mod tests;
mod watch;
mod writer;

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rusqlite::types::Type;
use rusqlite::{Connection, ErrorCode, OpenFlags, Row, Statement, Transaction, TransactionBehavior};
use switchyard_client::FileError;

pub use self::ages::Ages;
use self::alias::Alias;
use self::checked::{Checked, CheckedFiles, PAGE_BYTES};
use self::custody::Custody;
use self::outsiders::Outsiders;
pub use self::writer::Writer;

const FORMAT: u32 = 1;
const TORN: &str = "a part of it, or its -wal file, is damaged or from another time. Restore another backup into an empty \
    folder, or remove both files: nothing is paid twice";
/// An adapter that has just been killed holds its folder until the kernel has ended it.
const LOCK_WAIT: Duration = Duration::from_secs(3);
/// So many items share one commit at most, which bounds the wait of the first.
const GROUP_ITEMS_MAX: usize = 2_000;

/// Makes the folder of the databases, and keeps any other adapter out of it until the file is dropped.
pub fn lock_folder(folder: &Path) -> Result<(PathBuf, File), FileError> {
    let data = folder.join("data");
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&data);
    let lock = made.and_then(|()| File::open(&data)).map_err(|error| FileError::new(&data, error))?;
    let began = Instant::now();
    while lock.try_lock().is_err() {
        if began.elapsed() > LOCK_WAIT {
            return Err(FileError::new(&data, "another adapter is using this folder"));
        }
        std::thread::sleep(LOCK_WAIT / 50);
    }
    Ok((data, lock))
}

/// Opens the file's one writer with these `settings`, and runs the statements that make its empty `tables`. It reads the whole
/// file first, since nothing but the contents tells an image of a running disk from the disk itself.
pub fn open(path: &Path, settings: &str, tables: &str) -> Result<Database, FileError> {
    let failed = |error| {
        FileError::new(path, format!("cannot open it under a second name, which is a hard link: {error}"))
    };
    let alias = Alias::make(path).map_err(failed)?;
    let files = CheckedFiles::new();
    let connection = files.connect(&alias.path(), OpenFlags::default()).map_err(damaged(path))?;
    // Closing would otherwise write a log that has been refused into a file that may be good.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map_err(damaged(path))?;
    connection.execute_batch(settings).map_err(damaged(path))?;
    let pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
    if pragma("user_version").map_err(damaged(path))? > FORMAT {
        return Err(FileError::new(path, "a later release has written this database"));
    }
    if pragma("page_size").map_err(damaged(path))? as usize != PAGE_BYTES {
        return Err(FileError::new(path, format!("its pages must have {PAGE_BYTES} bytes")));
    }
    // The first read makes the log's files.
    let begin = "PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY; SELECT count(*) FROM sqlite_schema";
    connection.execute_batch(begin).map_err(damaged(path))?;
    files.outsiders.set(Outsiders::of(&alias.path()).map_err(failed)?).ok();
    alias.publish().map_err(failed)?;
    let custody = Custody::take(path, files).map_err(|error| {
        FileError::new(path, format!("cannot watch it: {error}. Raise the limits in /proc/sys/fs/inotify"))
    })?;
    if !seal::is_intact(&connection).map_err(damaged(path))? {
        return Err(FileError::new(path, TORN));
    }
    custody.change(|| set_up(&connection, tables)).map_err(damaged(path))?;
    Ok(Database { connection, custody: custody.into() })
}

/// Its commit is always synced, so the disk has all that the start has found, even if an earlier run's last sync has failed.
fn set_up(connection: &Connection, tables: &str) -> rusqlite::Result<()> {
    let usual: u8 = connection.pragma_query_value(None, "synchronous", |row| row.get(0))?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    let transaction = connection.unchecked_transaction()?;
    transaction.execute_batch(&format!("{tables}; {}; PRAGMA user_version = {FORMAT}", ages::TABLE))?;
    seal::keep(&transaction)?;
    transaction.commit()?;
    connection.pragma_update(None, "synchronous", usual)
}

/// A file's one writer. It and its readers fail once anybody else has written the file.
pub struct Database {
    connection: Checked,
    custody: Arc<Custody>,
}

impl Database {
    pub fn readers(&self) -> Readers {
        Readers { custody: self.custody.clone(), idle: Mutex::default() }
    }

    /// Commits all that `change` does, or nothing.
    pub fn write<T>(
        &mut self,
        change: impl FnOnce(&Transaction) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.custody.change(|| {
            let transaction = Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
            let result = change(&transaction)?;
            self.custody.check_briefly()?;
            transaction.commit().map(|()| result)
        })
    }

    /// For a database that syncs only some commits. No reader sees this one until it is on the disk, with all before it.
    pub fn write_synced<T>(
        &mut self,
        change: impl FnOnce(&Transaction) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.connection.execute_batch("PRAGMA synchronous = FULL")?;
        let written = self.write(change);
        self.connection.execute_batch("PRAGMA synchronous = NORMAL").and(written)
    }
}

pub fn damaged(path: &Path) -> impl Fn(rusqlite::Error) -> FileError {
    move |error| {
        // A copy that was torn while the file grew is shorter than its first page says.
        if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) {
            return FileError::new(path, TORN);
        }
        FileError::new(
            path,
            format!("{error}. If it is damaged, remove it and its -wal file: nothing is paid twice"),
        )
    }
}

/// Decodes the Borsh in a column.
pub fn decode<T: BorshDeserialize>(row: &Row, column: usize) -> rusqlite::Result<T> {
    borsh::from_slice(row.get_ref(column)?.as_blob()?)
        .map_err(|error| rusqlite::Error::FromSqlConversionFailure(column, Type::Blob, error.into()))
}

/// Starts a thread that gives `commit` all the items which have arrived during its last call, so that they share one sync.
pub fn group_commit<T: Send + 'static>(
    name: &str,
    mut commit: impl FnMut(Vec<T>) + Send + 'static,
) -> mpsc::Sender<T> {
    let (sender, receiver) = mpsc::channel();
    let work = move || {
        while let Ok(first) = receiver.recv() {
            commit([first].into_iter().chain(receiver.try_iter()).take(GROUP_ITEMS_MAX).collect());
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(work).expect("the system has refused a thread");
    sender
}

/// Connections that only read. There are as many as threads have ever read at once.
pub struct Readers {
    custody: Arc<Custody>,
    idle: Mutex<Vec<Checked>>,
}

impl Readers {
    pub fn check_custody(&self) -> rusqlite::Result<()> {
        self.custody.check()
    }

    /// Runs one query. Its rows are few and it waits for no writer, so it may run on a thread of the runtime.
    pub fn query<T>(
        &self,
        sql: &str,
        values: impl rusqlite::Params,
        read: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<Vec<T>> {
        self.with_statement(sql, |query| query.query_map(values, read)?.collect())
    }

    /// As [`Self::query`], but it ends with the row whose texts and blobs take it past `ample` bytes.
    pub fn query_up_to<T>(
        &self,
        ample: usize,
        sql: &str,
        values: impl rusqlite::Params,
        mut read: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<Vec<T>> {
        self.with_statement(sql, |query| {
            let (columns, mut all, mut bytes) = (query.column_count(), Vec::new(), 0);
            let mut rows = query.query(values)?;
            while bytes < ample
                && let Some(row) = rows.next()?
            {
                let length = |column| row.get_ref_unwrap(column).as_bytes().map_or(0, <[u8]>::len);
                bytes += (0..columns).map(length).sum::<usize>();
                all.push(read(row)?);
            }
            Ok(all)
        })
    }

    fn with_statement<T>(
        &self,
        sql: &str,
        run: impl FnOnce(&mut Statement) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.custody.check_briefly()?;
        let idle = self.idle.lock().pop();
        let connection = idle.map_or_else(|| self.connect(), Ok)?;
        let result = connection.prepare_cached(sql).and_then(|mut query| run(&mut query));
        self.idle.lock().push(connection);
        result.map_err(|error| self.custody.explain(error))
    }

    fn connect(&self) -> rusqlite::Result<Checked> {
        self.custody.check()?;
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        self.custody.files.connect(&self.custody.path, flags)
    }
}
