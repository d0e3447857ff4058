//! Other programs that only read. Locks tell only processes apart, so each is one.

use std::io::{BufRead, BufReader, Write};

use super::*;

/// It stays connected, as a shell does.
struct Shell(Child);

impl Shell {
    fn open(path: &Path) -> Self {
        const SHELL: &str = "import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
for line in sys.stdin:
    print(*(connection.execute(line).fetchone() or ()), flush=True)
connection.close()";
        let mut python = Command::new("python3");
        python.args(["-c", SHELL]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
        Self(python.spawn().unwrap())
    }

    fn ask(&mut self, sql: &str) -> String {
        writeln!(self.0.stdin.as_mut().unwrap(), "{sql}").unwrap();
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().expect(sql).unwrap()
    }

    fn rows(&mut self) -> u32 {
        self.ask("SELECT count(*) FROM a").parse().unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}

#[test]
fn a_shell_costs_no_row_whenever_it_opens_reads_and_closes() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..12 {
        let (folder, mut random) =
            (tempfile::tempdir().unwrap(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let path = folder.path().join("own.db");
        let (mut database, mut shells, mut stored) = (Some(open_small(&path).unwrap()), [None, None], 0);
        for step in 0..30 {
            let shell = &mut shells[random.random_range(0..2)];
            match (random.random_range(0..5), &mut database) {
                (0, _) => assert_eq!(
                    shell.get_or_insert_with(|| Shell::open(&path)).rows(),
                    stored,
                    "{seed}, {step}"
                ),
                (1, _) => *shell = None,
                (2, Some(_)) => database = None,
                (_, Some(database)) => stored += add_row(database).map(|()| 1).unwrap(),
                (_, None) => database = Some(open_small(&path).unwrap()),
            }
        }
        drop((database, shells));
        assert_eq!(rows(&open_small(&path).unwrap()), stored, "seed {seed}");
    }
}

/// A shell that closes last moves the log into the main file, by the shared index if that has a header. A commit may begin the
/// log anew, and its writer may be killed before it ends.
#[test]
fn the_shared_index_has_no_header_while_a_commit_writes() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("own.db");
    let (mut database, mut shell) = (open_small(&path).unwrap(), Shell::open(&path));
    let has_header = || {
        let head = Command::new("head").arg("-c96").arg(path.with_extension("db-shm")).output().unwrap();
        head.stdout != [0; 96]
    };
    assert_eq!((shell.rows(), has_header()), (0, true));
    assert!(!database.write(|_| Ok(has_header())).unwrap());
}

/// The first query makes the second take a lock whose mark the adapter has not set.
#[test]
fn a_long_query_sees_one_commit_and_the_log_is_used_again_after_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("own.db");
    let mut database = open_small(&path).unwrap();
    let readers = database.readers();
    let mut commit = |sql| {
        database.write(|transaction| transaction.execute_batch(sql)).unwrap();
    };
    // A checkpoint follows, so the shells read the table `a` from the main file.
    commit("INSERT INTO a VALUES (zeroblob(100000))");
    commit("INSERT INTO b VALUES (1)");
    readers.query("SELECT 1 FROM b", [], |_| Ok(())).unwrap();
    let begin = || {
        let mut shell = Shell::open(&path);
        ["BEGIN", "SELECT count(*) FROM b"].into_iter().for_each(|sql| drop(shell.ask(sql)));
        shell
    };
    let first = begin();
    commit("INSERT INTO b VALUES (2)");
    let mut second = begin();
    drop(first);
    (0..10).for_each(|_| commit("INSERT INTO a VALUES (1)"));
    assert_eq!(second.rows(), 1);
    second.ask("COMMIT");
    commit("INSERT INTO a VALUES (1)");
    let log_bytes = || fs::metadata(path.with_extension("db-wal")).unwrap().len();
    let before = log_bytes();
    (0..10).for_each(|_| commit("INSERT INTO a VALUES (1)"));
    assert_eq!(log_bytes(), before);
}

#[test]
fn a_touch_disturbs_nothing_and_hides_no_later_write() {
    for end in ["db", "db-wal"] {
        let (folder, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (path, link) = (folder.path().join("own.db"), other.path().join("link"));
        let (mut database, file) = (open_small(&path).unwrap(), path.with_extension(end));
        let touch = |file: &Path, date| Command::new("touch").args(["-d", date]).arg(file).status().unwrap();
        assert!(touch(&file, "2001-01-01").success());
        database.readers().check_custody().unwrap();
        add_row(&mut database).unwrap();
        // The kernel reports nothing that is done under a name in another folder.
        fs::hard_link(&file, &link).unwrap();
        assert!(touch(&link, "2002-02-02").success());
        assert!(add_row(&mut database).is_err());
    }
}
