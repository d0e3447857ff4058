//! The messages that other banks have sent. The chain does not have them, so each is synced before its sender is answered.
//!
//! An inbox message's number is the microsecond of its arrival, and a cursor is the number of a message. No other database has that
//! number, unless it is a copy with the same earlier inbox messages. So a cursor is good here exactly if its inbox message is here.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{ToSql, Transaction, params};
use switchyard_client::{Client, FileError, now};
use switchyard_types::{AccountId, GenerationMark, GenerationPlace, Height, Line, Timestamp, encode};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::canonical::Proved;
use super::mirror::LIST_BYTES_AMPLE;
use super::namesakes;
use super::reminders::needs_inbox_message;
use super::search::CANDIDATES_MAX;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::database::{self, Ages, Readers, Writer, decode};
use crate::problem::Result;
use crate::tag::Tag;
use crate::time;

const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA cache_size = -65536";
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS letters
        (number INTEGER PRIMARY KEY, tag BLOB NOT NULL, payee INTEGER NOT NULL, line BLOB NOT NULL, message TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS by_tag ON letters (tag);
    CREATE TABLE IF NOT EXISTS details (number INTEGER PRIMARY KEY, header TEXT, transaction_id BLOB);
    CREATE INDEX IF NOT EXISTS by_transaction_id ON details (transaction_id) WHERE transaction_id IS NOT NULL;
    CREATE TABLE IF NOT EXISTS details_until (number INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS compared_accounts (accounts BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS compared (place BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS missing (number INTEGER PRIMARY KEY, payer INTEGER NOT NULL, line BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS doubted (time INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS by_payer ON missing (payer);
    CREATE INDEX IF NOT EXISTS by_booked ON missing (substr(line, 9))";
/// Release 0.8.0 has other queues. This sets the note of the compared accounts apart from its own, so that it makes them anew.
const QUEUES_FORMAT: u8 = 2;
const _: () = assert!(size_of::<GenerationMark>() == 8, "`by_booked` skips a line's generation");
const LAST_NUMBER: &str = "SELECT coalesce(max(number), 0) FROM letters";
const STORED: &str =
    "SELECT number, line, message, header, transaction_id FROM letters LEFT JOIN details USING (number)";
/// A page looks at so many of all callers' inbox messages.
const PAGE_INBOX_MESSAGES_MAX: usize = 500;
/// Each commit drops up to this many old messages more than it adds.
const PRUNING_LEAD_INBOX_MESSAGES: usize = 100;
/// Each note of the comparison's progress drops up to this many missing lines that the index no longer has.
const PRUNED_MISSING_MAX: u32 = 10_000;
/// While the clock is behind the numbers, each run skips up to this many. Two copies of a database then share no new number.
const NUMBERS_SKIPPED_MAX: i64 = 1 << 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct InboxMessage {
    pub proved: Proved,
    pub message: String,
    /// The `AppHdr` of its envelope.
    pub header: Option<String>,
}

/// All that the inbox has of a message.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stored {
    pub number: i64,
    pub inbox_message: InboxMessage,
    pub transaction_id: Option<String>,
}

/// Up to this block, each line that needs a message has one or has been listed as missing.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Compared {
    pub generation: GenerationMark,
    pub height: Height,
}

/// The missing lines from one account.
#[derive(Clone, Copy)]
pub struct Queue {
    pub from: AccountId,
    /// They were so old at their first comparison that their messages may have come, and have been dropped.
    pub is_uncertain: bool,
}

impl Queue {
    fn number(self) -> i64 {
        i64::from(self.is_uncertain) << u32::BITS | i64::from(self.from.0)
    }
}

pub enum Change {
    /// With the `TxId` of a payment that also has a UETR.
    Add(Box<InboxMessage>, Option<String>),
    /// Another inbox's messages after the one with this number. They are added only if that is still the last here.
    Append(i64, Vec<Stored>),
    /// Another inbox has taken these messages. They are dropped only if they are still the last here.
    Drop(RangeInclusive<i64>),
    /// The comparison has come this far, and has found these further lines without inbox messages.
    Compared(Compared, Vec<Proved>),
    NoLongerMissing(i64),
    /// The index begins after this block.
    ForgetMissing(Height),
}

pub struct Inbox {
    readers: Readers,
    writer: Writer<Change>,
    /// It changes after lines have been listed as missing.
    pub listings: watch::Sender<()>,
}

impl Inbox {
    /// The comparison covers only the directory's `accounts`, so it begins again if those have changed. What it has
    /// listed stays.
    pub fn open(data: &Path, keeping: Duration, accounts: &BTreeSet<AccountId>) -> Result<Self, FileError> {
        let (path, accounts) = (data.join("inbox.db"), encode(&(accounts, QUEUES_FORMAT)));
        let mut database = database::open(&path, SETTINGS, TABLES)?;
        let prepare = |transaction: &Transaction| {
            if !transaction
                .prepare("SELECT * FROM compared_accounts WHERE accounts = ?")?
                .exists([&accounts])?
            {
                requeue(transaction)?;
                transaction.execute_batch("DELETE FROM compared; DELETE FROM compared_accounts")?;
                transaction.execute("INSERT INTO compared_accounts VALUES (?)", [&accounts])?;
            }
            let last = last_number(transaction)?;
            namesakes::complete_index(transaction, last).map(|()| last)
        };
        let number = apart_from(database.write(prepare).map_err(database::damaged(&path))?);
        let (readers, mut store) = (database.readers(), Store { number, keeping, ages: Ages::new(keeping) });
        let writer = Writer::start("inbox", database, move |transaction, all| store.apply(transaction, all));
        Ok(Self { readers, writer, listings: watch::Sender::default() })
    }

    pub async fn change(&self, change: Change) -> Result<()> {
        let lists = matches!(&change, Change::Compared(_, missing) if !missing.is_empty());
        let written = self.writer.write(change).await;
        self.listings.send_if_modified(|()| lists);
        written
    }

    /// The last block that has been [compared](Compared) and is still canonical.
    pub fn compared(&self, client: &Client) -> Result<Height> {
        let noted = self.readers.query("SELECT place FROM compared", [], |row| decode(row, 0))?.pop();
        let Some(Compared { generation, height }) = noted else { return Ok(Height(0)) };
        Ok(match client.epochs().place_of(generation) {
            GenerationPlace::Current => height,
            GenerationPlace::Earlier { last } => height.min(last.height),
            GenerationPlace::Superseded | GenerationPlace::Unknown => Height(0),
        })
    }

    /// The newest of the lines that `queue` lists as missing under a number `below` that one, with their numbers.
    pub fn missing(&self, queue: Queue, below: i64, most: u32) -> Result<Vec<(i64, Proved)>> {
        let sql =
            "SELECT number, line FROM missing WHERE payer = ? AND number < ? ORDER BY number DESC LIMIT ?";
        Ok(self
            .readers
            .query(sql, params![queue.number(), below, most], |row| Ok((row.get(0)?, decode(row, 1)?)))?)
    }

    /// The next lines from any payer that are listed as missing, each with its number and whether it is uncertain.
    pub fn missing_after(&self, number: i64) -> Result<Vec<(i64, Proved, bool)>> {
        let sql = "SELECT number, line, payer >> 32 FROM missing WHERE number > ? ORDER BY number LIMIT ?";
        let read = |row: &rusqlite::Row| Ok((row.get(0)?, decode(row, 1)?, row.get(2)?));
        Ok(self.readers.query(sql, [number, PAGE_INBOX_MESSAGES_MAX as i64], read)?)
    }

    pub fn has(&self, booked: &Booked) -> Result<bool> {
        Ok(self.message(booked)?.is_some())
    }

    pub fn with_tag(&self, tag: Tag) -> Result<Vec<Proved>> {
        Ok(self
            .readers
            .query("SELECT line FROM letters WHERE tag = ? ORDER BY number", [tag.0], |row| decode(row, 0))?)
    }

    pub fn message(&self, booked: &Booked) -> Result<Option<String>> {
        let sql = "SELECT message FROM letters WHERE tag = ?1 AND substr(line, -length(?2)) = ?2 LIMIT 1";
        Ok(self.readers.query(sql, params![booked.line.detail.tag, encode(booked)], |row| row.get(0))?.pop())
    }

    /// The newest payments from `payer` whose messages have a UETR beside this `TxId`.
    pub fn with_transaction_id(&self, payer: AccountId, transaction_id: &str) -> Result<Vec<Proved>> {
        let sql = "SELECT line FROM details JOIN letters USING (number) WHERE transaction_id = ?
                   ORDER BY number DESC LIMIT ?";
        let values = params![encode(&(payer, transaction_id)), CANDIDATES_MAX as i64];
        Ok(self.readers.query(sql, values, |row| decode(row, 0))?)
    }

    pub fn check_custody(&self) -> Result<()> {
        Ok(self.readers.check_custody()?)
    }

    pub fn commits(&self) -> watch::Receiver<()> {
        self.writer.commits.clone()
    }

    /// Whether the inbox message with this number is that of the line.
    pub fn has_as(&self, number: i64, booked: &Booked) -> Result<bool> {
        let found = self
            .readers
            .query("SELECT line FROM letters WHERE number = ?", [number], |row| decode(row, 0))?;
        Ok(found.iter().any(|its: &Proved| its.booked == *booked))
    }

    pub fn stored_after(&self, number: i64) -> Result<Vec<Stored>> {
        self.stored(&format!("{STORED} WHERE number > ? ORDER BY number"), number)
    }

    /// Some of the last messages, from the newest back.
    pub fn newest(&self) -> Result<Vec<Stored>> {
        self.stored(&format!("{STORED} WHERE number > ? ORDER BY number DESC"), 0)
    }

    fn stored(&self, sql: &str, after: i64) -> Result<Vec<Stored>> {
        Ok(self.readers.query_up_to(LIST_BYTES_AMPLE, sql, [after], |row| {
            let inbox_message =
                InboxMessage { proved: decode(row, 1)?, message: row.get(2)?, header: row.get(3)? };
            let id = row.get_ref(4)?.as_blob_or_null()?.map(|_| decode::<(AccountId, String)>(row, 4));
            Ok(Stored {
                number: row.get(0)?,
                inbox_message,
                transaction_id: id.transpose()?.map(|(_, id)| id),
            })
        })?)
    }

    /// The cursor after all messages.
    pub fn end(&self) -> Result<i64> {
        Ok(self.readers.query(LAST_NUMBER, [], |row| row.get(0))?.remove(0))
    }

    /// A `cursor` that is not of this database says nothing of which messages have been read, so its reader begins again.
    pub fn resume(&self, cursor: i64) -> Result<i64> {
        let sql = "SELECT number FROM letters WHERE number = ?";
        Ok(self.readers.query(sql, [cursor], |row| row.get(0))?.pop().unwrap_or(0))
    }

    /// The caller's next messages after the one with this number, and the number to go on from. It waits for one until the
    /// `deadline`. Their payments may have been undone.
    pub async fn page(
        &self,
        caller: &Caller,
        mut after: i64,
        deadline: Instant,
    ) -> Result<(Vec<InboxMessage>, i64)> {
        let mut commits = self.writer.commits.clone();
        loop {
            commits.mark_unchanged();
            let sql =
                "SELECT number, payee, line, message, header FROM letters LEFT JOIN details USING (number)
                       WHERE number > ? ORDER BY number LIMIT ?";
            let seen = self.readers.query(sql, [after, PAGE_INBOX_MESSAGES_MAX as i64], |row| {
                after = row.get(0)?;
                let inbox_message = || {
                    Ok(InboxMessage { proved: decode(row, 2)?, message: row.get(3)?, header: row.get(4)? })
                };
                caller.lists(AccountId(row.get(1)?)).then(inbox_message).transpose()
            })?;
            let is_end = seen.len() < PAGE_INBOX_MESSAGES_MAX;
            let inbox_messages = Vec::from_iter(seen.into_iter().flatten());
            if !inbox_messages.is_empty()
                || is_end
                    && (Instant::now() >= deadline || timeout_at(deadline, commits.changed()).await.is_err())
            {
                return Ok((inbox_messages, after));
            }
            tokio::task::yield_now().await;
        }
    }
}

struct Store {
    /// Every new inbox message gets a higher one.
    number: i64,
    keeping: Duration,
    ages: Ages,
}

/// The number to go on from, if another database may have the same messages up to the `last`.
fn apart_from(last: i64) -> i64 {
    last + if last >= now().0 as i64 { rand::random_range(0..NUMBERS_SKIPPED_MAX) } else { 0 }
}

fn last_number(transaction: &Transaction) -> rusqlite::Result<i64> {
    transaction.prepare_cached(LAST_NUMBER)?.query_row([], |row| row.get(0))
}

fn run(transaction: &Transaction, sql: &str, values: &[&dyn ToSql]) -> rusqlite::Result<()> {
    transaction.prepare_cached(sql)?.execute(values).map(drop)
}

impl Store {
    fn apply(&mut self, transaction: &Transaction, changes: &[Change]) -> rusqlite::Result<()> {
        let (mut block_time, mut added) = (None, 0);
        for change in changes {
            match change {
                Change::Add(inbox_message, transaction_id) => {
                    self.number = (self.number + 1).max(now().0 as i64);
                    add(transaction, self.number, inbox_message, transaction_id.as_deref())?;
                    (block_time, added) = (Some(inbox_message.proved.booked.time), added + 1);
                }
                Change::Append(after, all) if last_number(transaction)? == *after => {
                    for Stored { number, inbox_message, transaction_id } in all {
                        // An adapter of release 0.9.0 gives only that of a hold.
                        let id =
                            transaction_id.clone().or_else(|| namesakes::stored_id(&inbox_message.message));
                        add(transaction, *number, inbox_message, id.as_deref())?;
                        (block_time, added) = (Some(inbox_message.proved.booked.time), added + 1);
                    }
                    self.number = apart_from(last_number(transaction)?);
                }
                Change::Drop(numbers) if last_number(transaction)? == *numbers.end() => {
                    drop_inbox_messages(transaction, *numbers.start())?
                }
                Change::Append(..) | Change::Drop(_) => {}
                Change::Compared(compared, missing) => {
                    run(transaction, "DELETE FROM compared", &[])?;
                    run(transaction, "INSERT INTO compared VALUES (?)", params![encode(compared)])?;
                    self.list(transaction, missing)?;
                }
                Change::NoLongerMissing(number) => {
                    run(transaction, "DELETE FROM missing WHERE number = ?", &[number])?
                }
                Change::ForgetMissing(base) => forget_missing(transaction, *base)?,
            }
        }
        let Some(block_time) = block_time else { return Ok(()) };
        self.prune(transaction, time::ago(self.keeping, block_time), added + PRUNING_LEAD_INBOX_MESSAGES)
    }

    /// Each new message drops those that are `keep_days` older. A line that is listed already keeps its queue.
    fn list(&self, transaction: &Transaction, missing: &[Proved]) -> rusqlite::Result<()> {
        let newest = last_number(transaction)?;
        let kept_from = time::ago(self.keeping, Timestamp(newest as u64));
        missing.iter().try_for_each(|proved| list(transaction, proved, proved.booked.time < kept_from))
    }

    /// Drops some inbox messages that have come before `keep_from`, if they are old by the adapter's running time too.
    fn prune(
        &mut self,
        transaction: &Transaction,
        keep_from: Timestamp,
        most: usize,
    ) -> rusqlite::Result<()> {
        self.ages.note(transaction, last_number(transaction)?)?;
        let last = Ages::held_for(transaction, self.keeping)?.min(keep_from.0 as i64);
        ["letters", "details"].iter().try_for_each(|table| {
            let sql = format!(
                "DELETE FROM {table} WHERE number IN (SELECT number FROM {table} WHERE number <= ? LIMIT ?)"
            );
            run(transaction, &sql, params![last, most as i64])
        })
    }
}

fn add(
    transaction: &Transaction,
    number: i64,
    InboxMessage { proved, message, header }: &InboxMessage,
    transaction_id: Option<&str>,
) -> rusqlite::Result<()> {
    let Line { transfer, detail } = &proved.booked.line;
    let insert = "INSERT INTO letters VALUES (?, ?, ?, ?, ?)";
    run(transaction, insert, params![number, detail.tag, transfer.to.0, encode(proved), message])?;
    match (header, transaction_id.map(|id| encode(&(transfer.from, id)))) {
        (None, None) => Ok(()),
        (header, id) => run(transaction, "INSERT INTO details VALUES (?, ?, ?)", params![number, header, id]),
    }
}

/// They count as missing, since the adapter may be promoted before it has them back.
fn drop_inbox_messages(transaction: &Transaction, first: i64) -> rusqlite::Result<()> {
    let dropped: Vec<Proved> = transaction
        .prepare_cached("DELETE FROM letters WHERE number >= ? RETURNING line")?
        .query_map([first], |row| decode(row, 0))?
        .collect::<Result<_, _>>()?;
    run(transaction, "DELETE FROM details WHERE number >= ?", &[&first])?;
    dropped
        .iter()
        .filter(|its| needs_inbox_message(&its.booked))
        .try_for_each(|its| list(transaction, its, false))
}

fn list(transaction: &Transaction, proved: &Proved, is_uncertain: bool) -> rusqlite::Result<()> {
    let (line, renew) =
        (encode(proved), "UPDATE missing SET line = ?1 WHERE substr(line, 9) = substr(?1, 9)");
    if transaction.prepare_cached(renew)?.execute([&line])? > 0 {
        return Ok(());
    }
    let queue = Queue { from: proved.booked.line.transfer.from, is_uncertain };
    run(transaction, "INSERT INTO missing VALUES (NULL, ?, ?)", params![queue.number(), line])
}

/// Brings the rows of release 0.8.0 into today's queues. It has listed a line once for each adapter that it asked, and has noted up to
/// which time lines are uncertain.
fn requeue(transaction: &Transaction) -> rusqlite::Result<()> {
    let doubted: i64 =
        transaction.query_row("SELECT coalesce(max(time), 0) FROM doubted", [], |row| row.get(0))?;
    let all: Vec<(i64, Proved)> = transaction
        .prepare("SELECT payer, line FROM missing ORDER BY number")?
        .query_map([], |row| Ok((row.get(0)?, decode(row, 1)?)))?
        .collect::<Result<_, _>>()?;
    transaction.execute_batch("DELETE FROM missing; DELETE FROM doubted")?;
    all.iter().try_for_each(|(queue, proved)| {
        list(transaction, proved, *queue > u32::MAX.into() || proved.booked.time.0 as i64 <= doubted)
    })
}

fn forget_missing(transaction: &Transaction, base: Height) -> rusqlite::Result<()> {
    let mut oldest =
        transaction.prepare_cached("SELECT number, line FROM missing ORDER BY number LIMIT ?")?;
    let (mut rows, mut last) = (oldest.query([PRUNED_MISSING_MAX])?, 0i64);
    while let Some(row) = rows.next()?
        && decode::<Proved>(row, 1)?.booked.height <= base
    {
        last = row.get(0)?;
    }
    drop(rows);
    run(transaction, "DELETE FROM missing WHERE number <= ?", &[&last])
}

#[cfg(test)]
mod tests {
    use switchyard_types::{LineDetail, Outcome, SubmissionId, Transfer};

    use super::*;

    fn line(number: u32) -> Proved {
        let transfer = Transfer { from: AccountId(7), to: AccountId(1), amount: 1, reference: String::new() };
        let booked = Booked {
            height: Height(number.into()),
            time: Timestamp(number.into()),
            index: 0,
            id: SubmissionId([0; 16]),
            line: Line { transfer, detail: LineDetail::default() },
            outcome: Outcome::Settled,
            hold: None,
        };
        Proved { generation: GenerationMark([0; 8]), booked }
    }

    #[test]
    fn a_transfer_that_release_0_9_0_has_stored_is_found_by_its_tx_id() {
        let folder = tempfile::tempdir().unwrap();
        let message = include_str!("../../samples/pacs.009.xml").replace("<UETR>", "<TxId>7</TxId><UETR>");
        let mut stored = InboxMessage { proved: line(1), message, header: None };
        stored.proved.booked.line.detail.tag = Some([1; 16]);
        let mut database = database::open(&folder.path().join("inbox.db"), SETTINGS, TABLES).unwrap();
        let upgrade_and_step_back = |transaction: &Transaction| {
            add(transaction, 1, &stored, None)?;
            namesakes::complete_index(transaction, 1)?;
            stored.header = Some("<AppHdr/>".into());
            add(transaction, 2, &stored, None)
        };
        database.write(upgrade_and_step_back).unwrap();
        drop(database);
        let inbox = Inbox::open(folder.path(), Duration::ZERO, &BTreeSet::new()).unwrap();
        assert_eq!(inbox.with_transaction_id(AccountId(7), "7").unwrap().len(), 2);
    }

    #[test]
    fn the_missing_lines_of_release_0_8_0_stay_listed_once_each() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = database::open(&folder.path().join("inbox.db"), SETTINGS, TABLES).unwrap();
        let fill = |transaction: &Transaction| {
            for (queue, number) in [(7, 1), (-1, 2), (-5, 2), (i64::MIN, 3)] {
                run(
                    transaction,
                    "INSERT INTO missing VALUES (NULL, ?, ?)",
                    params![queue, encode(&line(number))],
                )?;
            }
            run(transaction, "INSERT INTO doubted VALUES (1)", &[])
        };
        database.write(fill).unwrap();
        drop(database);
        let inbox = Inbox::open(folder.path(), Duration::ZERO, &BTreeSet::new()).unwrap();
        let all = inbox.missing_after(0).unwrap();
        let all =
            Vec::from_iter(all.iter().map(|(_, its, is_uncertain)| (its.booked.height.0, *is_uncertain)));
        assert_eq!(all, [(1, true), (2, false), (3, false)]);
        assert_eq!(
            inbox.missing(Queue { from: AccountId(7), is_uncertain: false }, i64::MAX, 9).unwrap().len(),
            2
        );
    }
}
