use std::fs;

use super::*;

const PAGE_BYTES: usize = 4096;
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS a (n); CREATE TABLE IF NOT EXISTS b (n); CREATE INDEX IF NOT EXISTS by_n ON b (n)";
const COMMITS: [&str; 4] = [
    "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1), (2)",
    "UPDATE b SET n = n + 2",
    "UPDATE a SET n = n + 2; DELETE FROM b WHERE n = 3",
    "INSERT INTO a VALUES (7)",
];

fn open_small(path: &Path) -> Result<Database, FileError> {
    open(path, "PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 6", TABLES)
}

fn contents(Database { connection, .. }: &Database) -> [Option<String>; 3] {
    ["a", "b NOT INDEXED", "b INDEXED BY by_n"].map(|source| {
        let sql = format!("SELECT group_concat(n) FROM {source} WHERE n > 0");
        connection.query_row(&sql, [], |row| row.get(0)).unwrap()
    })
}

#[test]
fn a_mixture_of_two_moments_opens_only_with_what_one_commit_has_left() {
    let (folder, mut moments, mut states) = (tempfile::tempdir().unwrap(), Vec::new(), Vec::new());
    let live = folder.path().join("live.db");
    for _run in 0..2 {
        let mut connection = open_small(&live).unwrap();
        for statements in COMMITS {
            connection.write(|transaction| transaction.execute_batch(statements)).unwrap();
            states.push(contents(&connection));
            moments.push(["db", "db-wal"].map(|end| fs::read(live.with_extension(end)).unwrap()));
        }
    }
    states.push(Default::default());
    let mixed = folder.path().join("mixed.db");
    for (first, [head, _]) in moments.iter().enumerate() {
        for (second, [tail, log]) in moments.iter().enumerate() {
            let cuts = (0..=head.len()).step_by(PAGE_BYTES);
            for (cut, log) in cuts.flat_map(|cut| [(cut, &log[..]), (cut, &[])]) {
                fs::write(&mixed, [&head[..cut], tail.get(cut..).unwrap_or_default()].concat()).unwrap();
                fs::write(mixed.with_extension("db-wal"), log).unwrap();
                fs::copy(live.with_extension("db-custody"), mixed.with_extension("db-custody")).unwrap();
                match open_small(&mixed).map(|connection| contents(&connection)) {
                    found if first == second && !log.is_empty() => assert_eq!(found.unwrap(), states[first]),
                    Ok(found) => assert!(states.contains(&found), "{first}, {second}, {cut}: {found:?}"),
                    Err(_) => {}
                }
            }
        }
    }
}

#[test]
fn a_database_that_is_restored_while_it_is_open_is_neither_read_nor_written() {
    for is_in_place in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("own.db");
        let mut database = open_small(&path).unwrap();
        let backup =
            ["db", "db-wal"].map(|end| path.with_extension(end)).map(|file| (fs::read(&file).unwrap(), file));
        database.write(|transaction| transaction.execute_batch(COMMITS[0])).unwrap();
        for (bytes, file) in backup {
            if !is_in_place {
                fs::remove_file(&file).unwrap();
            }
            fs::write(file, bytes).unwrap();
        }
        let read = database.readers().query("SELECT n FROM a", [], |_| Ok(())).map(drop);
        for result in [read, database.write(|transaction| transaction.execute_batch(COMMITS[3]))] {
            assert!(result.unwrap_err().to_string().contains("while the adapter ran"));
        }
        assert!(!custody::is_unbroken(&path), "the next start must check the restored files");
    }
}

#[test]
fn a_copy_that_lacks_its_last_page_is_called_torn() {
    let folder = tempfile::tempdir().unwrap();
    let (path, copy) = (folder.path().join("own.db"), folder.path().join("copy.db"));
    open_small(&path).unwrap().connection.execute_batch("PRAGMA wal_checkpoint").unwrap();
    let whole = fs::read(path).unwrap();
    fs::write(&copy, &whole[..whole.len() - PAGE_BYTES]).unwrap();
    let error = open_small(&copy).err().unwrap().to_string();
    assert!(error.contains("from another time"), "{error}");
}

#[test]
fn only_files_that_another_has_written_need_the_check() {
    let folder = tempfile::tempdir().unwrap();
    let (path, copy) = (folder.path().join("own.db"), folder.path().join("copy"));
    for file in [path.clone(), path.with_extension("db-wal")] {
        drop(open_small(&path).unwrap());
        assert!(custody::is_unbroken(&path));
        fs::copy(&file, &copy).and_then(|_| fs::rename(&copy, &file)).unwrap();
        assert!(!custody::is_unbroken(&path));
    }
}

/// Whether a start after a kill during the last commit reads all rows. Only that would find the false seal.
fn reads_everything_after_a_kill(settings: &str, is_log_restored: bool) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let (path, log) = (folder.path().join("own.db"), folder.path().join("own.db-wal"));
    let mut database = open(&path, settings, TABLES).unwrap();
    let mut commit =
        |statements| database.write(|transaction| transaction.execute_batch(statements)).unwrap();
    commit("UPDATE seal SET value = 1");
    let mut old_log = fs::read(&log).unwrap();
    commit(COMMITS[0]);
    commit("INSERT INTO a VALUES (zeroblob(100000))");
    drop(database);
    fs::remove_file(path.with_extension("db-custody")).unwrap();
    if is_log_restored {
        old_log.resize(fs::read(&log).unwrap().len(), 0);
        fs::write(log, old_log).unwrap();
    }
    open(&path, settings, TABLES).is_err()
}

#[test]
fn a_kill_during_a_commit_costs_no_check_unless_the_log_is_older() {
    assert_eq!(
        [false, true].map(|is_restored| reads_everything_after_a_kill("", is_restored)),
        [false, true]
    );
}

#[test]
fn a_kill_during_a_checkpoint_costs_no_check() {
    assert!(!reads_everything_after_a_kill("PRAGMA wal_autocheckpoint = 1", false), "it has read everything");
}

/// Whether a start reads all rows if the files that have these `endings` are from before the last commit and its checkpoint.
/// What happens `then` may change its notes.
fn reads_everything_with_older(endings: &[&str], then: impl FnOnce(&Path)) -> bool {
    let (folder, settings) = (tempfile::tempdir().unwrap(), "PRAGMA wal_autocheckpoint = 1");
    let path = folder.path().join("own.db");
    let mut database = open(&path, settings, TABLES).unwrap();
    let mut commit =
        |statements| database.write(|transaction| transaction.execute_batch(statements)).unwrap();
    commit("UPDATE seal SET value = 1");
    let older = Vec::from_iter(
        endings.iter().map(|end| path.with_extension(end)).map(|file| (fs::read(&file).unwrap(), file)),
    );
    commit("INSERT INTO a VALUES (zeroblob(100000))");
    drop(database);
    // A file's time of change moves only with the system's ticks.
    std::thread::sleep(std::time::Duration::from_millis(20));
    older.into_iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    then(&path);
    open(&path, settings, TABLES).is_err()
}

#[test]
fn a_file_that_is_restored_after_a_kill_during_a_checkpoint_is_checked() {
    assert!(reads_everything_with_older(&["db-custody", "db"], |_| ()));
}

/// Leaves the notes as a new start of the machine finds them.
fn restart_machine(path: &Path) {
    let (intent, boot) = (path.with_extension("db-intent"), custody::BOOT.as_ref().unwrap());
    let rest = fs::read(&intent).unwrap().strip_suffix(boot.as_bytes()).unwrap().to_vec();
    fs::write(intent, [rest, boot.replace('-', "+").into()].concat()).unwrap();
}

const NOTES: [&str; 2] = ["db-custody", "db-intent"];

/// A known issue: only the contents tell the files from those of a restore, and reading those is the check.
#[test]
#[should_panic = "it has read everything"]
fn a_loss_of_power_costs_no_check() {
    assert!(!reads_everything_with_older(&NOTES, restart_machine), "it has read everything");
}

#[test]
fn a_file_that_is_restored_is_checked_with_or_without_a_reboot() {
    for older in [&NOTES, &["db-custody", "db"]] {
        assert!(reads_everything_with_older(older, |_| ()));
        assert!(reads_everything_with_older(older, restart_machine), "the older file has got by");
    }
}

#[test]
fn an_image_of_a_disk_from_during_a_commit_is_checked() {
    let boot_from_image = |path: &Path| {
        assert!(custody::intended_seals(path).is_some(), "a kill alone would cost no check");
        restart_machine(path);
    };
    assert!(reads_everything_with_older(&["db-custody"], boot_from_image), "the image has got by");
}

/// A known issue: the checkpoint has left the header and its stamp out, so the file looks like a restored one.
#[test]
#[should_panic = "it has read everything"]
fn a_kill_during_a_checkpoint_that_a_reader_holds_back_costs_no_check() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("own.db");
    let mut database = open(&path, "PRAGMA wal_autocheckpoint = 0", TABLES).unwrap();
    let earlier = "UPDATE seal SET value = 1; INSERT INTO b VALUES (1)";
    database.write(|transaction| transaction.execute_batch(earlier)).unwrap();
    let reader = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    reader.execute_batch("BEGIN").and_then(|()| seal::value(&reader)).unwrap();
    database.connection.execute_batch("PRAGMA wal_autocheckpoint = 1").unwrap();
    database.write(|transaction| transaction.execute_batch("INSERT INTO a VALUES (1)")).unwrap();
    drop((reader, database));
    fs::remove_file(path.with_extension("db-custody")).unwrap();
    assert!(open(&path, "", TABLES).is_ok(), "it has read everything");
}

/// A known issue: an image keeps the inodes and their times, so it fits its note like the disk of an adapter that has stopped.
#[test]
#[should_panic = "the older file has got by"]
fn an_image_whose_note_is_later_than_its_contents_is_checked() {
    let boot_from_image = |path: &Path| {
        custody::note(path).unwrap();
        restart_machine(path);
    };
    assert!(reads_everything_with_older(&["db"], boot_from_image), "the older file has got by");
}

/// A known issue: the commit changes the files' lengths and times too.
#[test]
#[should_panic = "the copy has gone unnoticed"]
fn a_copy_over_the_files_during_a_commit_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("own.db");
    let mut database = open_small(&path).unwrap();
    let backup =
        ["db", "db-wal"].map(|end| path.with_extension(end)).map(|file| (fs::read(&file).unwrap(), file));
    database.write(|transaction| transaction.execute_batch(COMMITS[0])).unwrap();
    let written = database.write(|transaction| {
        transaction.execute_batch(COMMITS[3])?;
        backup.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
        Ok(())
    });
    assert!(written.is_err() || !custody::is_unbroken(&path), "the copy has gone unnoticed");
}
