//! The messages that other banks have sent. The chain does not have them, so each is synced before its sender is answered.

use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use switchyard_client::{Client, FileError, now};
use switchyard_types::{AccountId, GenerationMark, GenerationPlace, encode};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout_at};

use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::database::{self, Readers, decode};
use crate::problem::{Problem, Result};
use crate::tag::Tag;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS letters
        (number INTEGER PRIMARY KEY, tag BLOB NOT NULL, payee INTEGER NOT NULL, line BLOB NOT NULL, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_tag ON letters (tag)";
/// A page looks at so many of all callers' letters.
const PAGE_LETTERS_MAX: usize = 500;
/// Each commit drops up to this many old letters more than it adds.
const PRUNING_LEAD_LETTERS: usize = 100;

/// A payment's line, as its receipt has shown it.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Proved {
    pub generation: GenerationMark,
    pub booked: Booked,
}

impl Proved {
    /// Whether its block has outlasted the recoveries that `client` has heard of.
    pub fn stands(&self, client: &Client) -> bool {
        self.generation == client.generation().mark()
            || matches!(client.epochs().place_of(self.generation),
                GenerationPlace::Earlier { last } if self.booked.height <= last.height)
    }
}

pub struct Letter {
    pub proved: Proved,
    pub message: String,
}

type Arrival = (Letter, oneshot::Sender<Result<()>>);

pub struct Inbox {
    readers: Readers,
    queue: mpsc::Sender<Arrival>,
    commits: watch::Receiver<()>,
}

impl Inbox {
    pub fn open(data: &Path, keeping: Duration) -> Result<Self, FileError> {
        let (path, (committed, commits)) = (data.join("inbox.db"), watch::channel(()));
        let mut connection = database::open(&path, SETTINGS, TABLES)?;
        let queue = database::group_commit("inbox", move |arrivals: Vec<Arrival>| {
            let stored = store(&mut connection, &arrivals, keeping).map_err(Problem::from);
            committed.send_replace(());
            arrivals.into_iter().for_each(|(_, reply)| drop(reply.send(stored.clone())));
        });
        Ok(Self { readers: Readers::of(path), queue, commits })
    }

    pub async fn add(&self, letter: Letter) -> Result<()> {
        let (reply, stored) = oneshot::channel();
        self.queue.send((letter, reply)).ok();
        stored.await.expect("the writer runs as long as the adapter")
    }

    pub fn with_tag(&self, tag: Tag) -> Result<Vec<Proved>> {
        Ok(self
            .readers
            .query("SELECT line FROM letters WHERE tag = ? ORDER BY number", [tag.0], |row| decode(row, 0))?)
    }

    /// The caller's next letters after the one with this number, and the number to go on from. It waits up to `wait` for one.
    /// It leaves out those whose payments have been undone.
    pub async fn page(
        &self,
        client: &Client,
        caller: &Caller,
        mut after: i64,
        wait: Duration,
    ) -> Result<(Vec<Letter>, i64)> {
        let (deadline, mut commits) = (Instant::now() + wait, self.commits.clone());
        loop {
            commits.mark_unchanged();
            let sql =
                "SELECT number, payee, line, message FROM letters WHERE number > ? ORDER BY number LIMIT ?";
            let seen = self.readers.query(sql, [after, PAGE_LETTERS_MAX as i64], |row| {
                after = row.get(0)?;
                let letter = || Ok(Letter { proved: decode(row, 2)?, message: row.get(3)? });
                caller.lists(AccountId(row.get(1)?)).then(letter).transpose()
            })?;
            let is_end = seen.len() < PAGE_LETTERS_MAX;
            let letters = Vec::from_iter(seen.into_iter().flatten().filter(|its| its.proved.stands(client)));
            if !letters.is_empty()
                || is_end
                    && (Instant::now() >= deadline || timeout_at(deadline, commits.changed()).await.is_err())
            {
                return Ok((letters, after));
            }
            tokio::task::yield_now().await;
        }
    }
}

/// Numbers follow the clock. So they go on rising if the database is lost or restored, and a reader's cursor skips nothing new.
fn store(connection: &mut Connection, arrivals: &[Arrival], keeping: Duration) -> rusqlite::Result<()> {
    let transaction = connection.transaction()?;
    let insert =
        "INSERT INTO letters VALUES (max(?, (SELECT coalesce(max(number), 0) + 1 FROM letters)), ?, ?, ?, ?)";
    for (Letter { proved: proved @ Proved { booked, .. }, message }, _) in arrivals {
        let (tag, payee) = (booked.line.detail.tag, booked.line.transfer.to.0);
        transaction.prepare_cached(insert)?.execute(params![
            now().0 as i64,
            tag,
            payee,
            encode(proved),
            message
        ])?;
    }
    let prune = "DELETE FROM letters WHERE number IN (SELECT number FROM letters WHERE number < ? LIMIT ?)";
    let (keep_from, most) =
        (time::ago(keeping, arrivals[0].0.proved.booked.time), arrivals.len() + PRUNING_LEAD_LETTERS);
    transaction.prepare_cached(prune)?.execute([keep_from.0 as i64, most as i64])?;
    database::commit(transaction)
}
