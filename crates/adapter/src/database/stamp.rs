//! Ties a database to its write-ahead log. SQLite lays any log over any database. So a backup that is put beside a later log
//! gives an index which claims the newest block, but silently lacks the payments in between.
//!
//! Each commit therefore counts a stamp up, in the database's header. The log belongs to the file if it has the file's stamp,
//! or begins with the next. The offsets are those of <https://sqlite.org/fileformat2.html>.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::{Connection, Transaction};

const STAMP: &str = "application_id";
const STAMP_AT: u64 = 68;
const LOG_HEADER_BYTES: u64 = 32;
const LOG_PAGE_BYTES_AT: u64 = 8;
const LOG_SALT_AT: u64 = 16;
const FRAME_HEADER_BYTES: u64 = 24;
const FRAME_SALT_AT: u64 = 8;

/// Every commit must go through this.
pub fn commit(transaction: Transaction) -> rusqlite::Result<()> {
    let last: i32 = transaction.pragma_query_value(None, STAMP, |row| row.get(0))?;
    transaction.pragma_update(None, STAMP, last.wrapping_add(1))?;
    transaction.commit()
}

/// Counts on from a random stamp, so that two runs from one backup do not pass for each other. The log has to hold a commit
/// already, since its first stamp must follow the file's.
pub fn begin_run(connection: &Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, STAMP, rand::random::<i32>())
}

/// It must run before SQLite opens the database.
pub fn fits_its_log(path: &Path) -> io::Result<bool> {
    let stamps = stamps_in(&path.with_extension("db-wal"))?;
    let (Some(first), Some(file)) = (stamps.first(), open(path)?) else { return Ok(true) };
    Ok(word(&file, STAMP_AT)?.is_none_or(|own| own.wrapping_add(1) == *first || stamps.contains(&own)))
}

/// Frames with another salt are left over from the log's last round.
fn stamps_in(path: &Path) -> io::Result<Vec<u32>> {
    let (mut stamps, mut frame) = (Vec::new(), LOG_HEADER_BYTES);
    let Some(log) = open(path)? else { return Ok(stamps) };
    let header = word(&log, LOG_PAGE_BYTES_AT)?.zip(word(&log, LOG_SALT_AT)?);
    while let Some((page_bytes, salt)) = header
        && word(&log, frame + FRAME_SALT_AT)? == Some(salt)
    {
        if word(&log, frame)? == Some(1) {
            stamps.extend(word(&log, frame + FRAME_HEADER_BYTES + STAMP_AT)?);
        }
        frame += FRAME_HEADER_BYTES + u64::from(page_bytes);
    }
    Ok(stamps)
}

fn open(path: &Path) -> io::Result<Option<File>> {
    unless(ErrorKind::NotFound, File::open(path))
}

fn word(file: &File, at: u64) -> io::Result<Option<u32>> {
    let mut bytes = [0; 4];
    unless(ErrorKind::UnexpectedEof, file.read_exact_at(&mut bytes, at).map(|()| u32::from_be_bytes(bytes)))
}

fn unless<T>(absent: ErrorKind, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == absent => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::database;

    /// Each commit adds a row to one of four tables, and counts the rows in a fifth.
    #[test]
    fn a_file_opens_with_the_log_of_any_other_moment_only_if_nothing_is_missing() {
        let folder = tempfile::tempdir().unwrap();
        let files = |name: &str| ["db", "db-wal"].map(|end| folder.path().join(name).with_extension(end));
        let tables =
            ["a", "b", "c", "d", "total"].map(|name| format!("CREATE TABLE IF NOT EXISTS {name} (n);"));
        let open = |name: &str| {
            database::open(
                &files(name)[0],
                "PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 8",
                &tables.concat(),
            )
        };
        let mut moments = Vec::new();
        for _run in 0..2 {
            let mut connection = open("live").unwrap();
            for table in "aabbbccddd".chars() {
                moments.push(files("live").map(|file| fs::read(file).unwrap()));
                let transaction = connection.transaction().unwrap();
                transaction
                    .execute_batch(&format!("INSERT INTO {table} VALUES (1); INSERT INTO total VALUES (1)"))
                    .unwrap();
                commit(transaction).unwrap();
            }
        }
        let is_whole = "SELECT (SELECT count(*) FROM total) = count(*)
            FROM (SELECT n FROM a UNION ALL SELECT n FROM b UNION ALL SELECT n FROM c UNION ALL SELECT n FROM d)";
        for (first, [file, _]) in moments.iter().enumerate() {
            for (second, [_, log]) in moments.iter().enumerate() {
                files("mixed")
                    .iter()
                    .zip([file, log])
                    .for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
                match open("mixed") {
                    Ok(mixed) => assert_eq!(
                        mixed.query_row(is_whole, [], |row| row.get(0)),
                        Ok(true),
                        "{first}, {second}"
                    ),
                    Err(error) => assert_ne!(first, second, "{error}"),
                }
            }
        }
    }
}
