mod failed_syncs;
mod outsiders;

use std::fs;
use std::io::Read;
use std::process::{Child, Command, Stdio};

use super::*;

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

fn add_row(database: &mut Database) -> rusqlite::Result<()> {
    database.write(|transaction| transaction.execute_batch("INSERT INTO a VALUES (randomblob(9000))"))
}

fn rows(database: &Database) -> u32 {
    database.connection.query_row("SELECT count(*) FROM a", [], |row| row.get(0)).unwrap()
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

/// Only a start that reads all rows finds the false seal. The files are as their writer has left them, and so are those of an
/// image of its disk.
#[test]
fn every_start_checks_the_seal() {
    for settings in ["", "PRAGMA wal_autocheckpoint = 1"] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("own.db");
        let mut database = open(&path, settings, TABLES).unwrap();
        for statements in ["UPDATE seal SET value = 1", "INSERT INTO a VALUES (zeroblob(100000))"] {
            database.write(|transaction| transaction.execute_batch(statements)).unwrap();
        }
        drop(database);
        let error = open(&path, settings, TABLES).err().expect("the files have got by").to_string();
        assert!(error.contains("from another time"), "{error}");
    }
}

#[test]
fn a_start_waits_for_the_folder_of_an_adapter_that_is_ending() {
    let folder = tempfile::tempdir().unwrap();
    let ending = lock_folder(folder.path()).unwrap();
    std::thread::scope(|scope| {
        let start = scope.spawn(|| lock_folder(folder.path()));
        std::thread::sleep(Duration::from_millis(100));
        drop(ending);
        start.join().unwrap().unwrap();
    });
}

#[test]
fn a_backup_and_a_copy_over_another_database_disturb_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let [own, other] = ["own.db", "other.db"].map(|name| folder.path().join(name));
    let [mut database, overwritten] = [&own, &other].map(|path| open_small(path).unwrap());
    fs::copy(&own, &other).unwrap();
    assert!(overwritten.readers().check_custody().is_err());
    database.write(|transaction| transaction.execute_batch(COMMITS[0])).unwrap();
}

#[test]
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
    let read = database.readers().query("SELECT n FROM a", [], |_| Ok(())).map(drop);
    for result in [written, read] {
        assert!(
            result.expect_err("the copy has gone unnoticed").to_string().contains("while the adapter ran")
        );
    }
}

/// SQLite opens a log for writing even to read it, and so does this.
#[test]
fn a_program_that_opens_the_files_and_writes_nothing_disturbs_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("own.db");
    let mut database = open_small(&path).unwrap();
    let open_all =
        || alias::ENDINGS.map(|end| fs::File::options().write(true).open(path.with_extension(end)).unwrap());
    database.write(|transaction| transaction.execute_batch(COMMITS[0]).map(|()| drop(open_all()))).unwrap();
    database.write(|transaction| transaction.execute_batch(COMMITS[3])).unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
}

#[test]
fn a_write_during_a_commit_is_noticed_in_the_main_file_and_the_log_although_that_stays_open() {
    for end in ["db", "db-wal"] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("own.db");
        let mut database = open_small(&path).unwrap();
        let (file, path) = (
            fs::File::options().write(true).open(path.with_extension(end)).unwrap(),
            path.with_extension(end),
        );
        let first = [fs::read(path).unwrap()[0]];
        let written = database.write(|_| Ok(std::os::unix::fs::FileExt::write_at(&file, &first, 0).unwrap()));
        assert!(written.expect_err(end).to_string().contains("while the adapter ran"));
    }
}

/// Puts a backup over a file in one of two ways that the kernel does not report, and keeps the file open.
fn restore_unheard(backup: &Path, own: &Path, is_mapped: bool) -> Child {
    const RESTORE: &str = "import mmap, os, sys
backup, own, is_mapped = sys.argv[1:]
new = open(backup, 'rb').read()
os.link(own, backup + '.link')
file = open(backup + '.link', 'r+b', 0)
(mmap.mmap(file.fileno(), 0) if is_mapped == 'true' else file).write(new)
print(flush=True)
sys.stdin.read()";
    let mut python = Command::new("python3");
    python.args(["-c", RESTORE]).args([backup, own]).arg(is_mapped.to_string());
    let mut child = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child
}

/// The newest commit does not touch the page of the row. So a copy of the main file alone leaves all else up to date.
#[test]
fn no_unheard_copy_of_any_of_the_files_hides_a_row() {
    let mut refusals = 0;
    for case in 0..32 {
        let (is_mapped, is_checkpointed) = (case & 8 != 0, case & 16 != 0);
        let [folder, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (path, backup) = (folder.path().join("own.db"), other.path().join("backup.db"));
        let mut database = open(&path, "PRAGMA synchronous = OFF", TABLES).unwrap();
        let commit = |database: &mut Database, statements, is_checkpointed: bool| {
            database.write(|transaction| transaction.execute_batch(statements)).unwrap();
            let checkpoint = if is_checkpointed { "PRAGMA wal_checkpoint" } else { "" };
            database.custody.change(|| database.connection.execute_batch(checkpoint)).unwrap();
        };
        commit(&mut database, COMMITS[0], true);
        let files = alias::ENDINGS.map(|end| [&backup, &path].map(|its| its.with_extension(end)));
        files.iter().for_each(|[backup, own]| _ = fs::copy(own, backup).unwrap());
        commit(&mut database, "INSERT INTO b VALUES (9)", is_checkpointed);
        commit(&mut database, COMMITS[3], false);

        let mut holders = Vec::new();
        let written = database.write(|transaction| {
            transaction.execute_batch(COMMITS[3])?;
            let chosen = files.iter().enumerate().filter(|(bit, _)| case >> bit & 1 == 1);
            holders.extend(chosen.map(|(_, [backup, own])| restore_unheard(backup, own, is_mapped)));
            Ok(())
        });
        let read = database.readers().query("SELECT n FROM b WHERE n = 9", [], |_| Ok(()));
        match read {
            Ok(rows) => assert_eq!((rows.len(), written), (1, Ok(())), "case {case}"),
            Err(error) => {
                assert!(
                    case % 8 > 0 && error.to_string().contains("while the adapter ran"),
                    "{case}: {error}"
                );
                assert!(database.write(|_| Ok(())).is_err(), "case {case}: the refusal has not lasted");
                refusals += 1;
            }
        }
        holders.iter_mut().for_each(|holder| assert!(holder.wait().unwrap().success()));
    }
    assert!(refusals > 0, "no copy has changed anything");
}
