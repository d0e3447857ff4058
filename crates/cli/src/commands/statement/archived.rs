//! A statement from an archive. The ledger is restored at both ends of the period, and the blocks between are only read.

use std::collections::{BTreeMap, HashSet};

use switchyard_archive::ArchiveError;
use switchyard_audit::Offline;
use switchyard_client::{Holder, HolderStatement, Holdings, Row};
use switchyard_replica::AnyLedger;
use switchyard_types::{Account, AccountId, Block, Commit, Entry, Outcome, Timestamp};
use switchyard_user_io::values::show_time;
use switchyard_user_io::{Failure, Report};

use super::layout;
use super::layout::Shown;
use super::sink::Sink;

pub fn run(
    offline: &Offline,
    holder: Holder,
    (since, until): (Timestamp, Option<Timestamp>),
    mut sink: Sink,
) -> Result<Report, Failure> {
    let (archive, newest) = (&offline.archive, offline.archive.tip().time);
    if until.is_some_and(|until| until <= since) {
        return Err(crate::user::period::empty_period());
    }
    if until.unwrap_or(since) > newest {
        let message = format!(
            "the archive ends at {}, so further blocks may fall into the period. With --until now, a statement ends where \
             the archive does",
            show_time(newest)
        );
        return Err(Failure::not_now("behind", message));
    }
    let until = until.unwrap_or(Timestamp(newest.0 + 1));
    let (first, last) = (archive.height_before(since)?, archive.height_before(until)?);

    let (ledger, beyond) = offline.ledger_at(last)?;
    let (accounts, codes, anchor) =
        (accounts_of(holder, &ledger, &beyond)?, codes(&ledger), ledger.certified().clone());
    let closing = Holdings { time: until, height: last, accounts: states(&accounts, (ledger, beyond)) };
    let opening =
        Holdings { time: since, height: first, accounts: states(&accounts, offline.ledger_at(first)?) };
    let mut statement = HolderStatement::between(&accounts, opening, closing, &codes);

    sink.push(&(layout::header() + &layout::position(&statement, "opening", &statement.opening)))?;
    let own = HashSet::<_>::from_iter(accounts);
    let rows_in = |_: &Commit, Block { header, entries }: Block| {
        if header.height == anchor.height && header != anchor {
            return Err(ArchiveError::OtherChain(anchor.height));
        }
        let version = archive.epochs().handoffs().version_at(&offline.genesis, header.height);
        let rows = entries
            .iter()
            .filter(|_| header.height <= last)
            .flat_map(|entry| Row::stated_in(entry, &header, version, |account| own.contains(&account)));
        Ok(Vec::from_iter(rows))
    };
    if first < anchor.height {
        archive.scan(first.next()..=anchor.height, rows_in, |rows| {
            let rows = Vec::from_iter(rows?.into_iter().map(|row| statement.enter(row)));
            let shown = Vec::from_iter(rows.iter().map(|row| Shown::of(&statement, row)));
            if shown.is_empty() { Ok(()) } else { sink.push_rows(&shown) }
        })?;
    } else {
        archive.require_trusted(&anchor)?;
    }
    statement.require_balanced()?;
    sink.push(&layout::position(&statement, "closing", &statement.closing))?;
    let (remark, totals) =
        Report::new("", layout::totals(&statement)).followed_by(offline.canonical()).into_parts();
    note!("{}", remark.trim());
    sink.finish(totals)
}

/// Less those that were opened in the blocks `beyond` the period.
fn accounts_of(holder: Holder, ledger: &AnyLedger, beyond: &[Block]) -> Result<Vec<AccountId>, Failure> {
    let mut outcomes = beyond.iter().flat_map(|block| &block.entries).flat_map(|entry| &entry.outcomes);
    let opened =
        outcomes.find_map(|outcome| if let Outcome::Opened(first) = outcome { Some(first.0) } else { None });
    let count = opened.unwrap_or(ledger.accounts());
    match holder {
        Holder::Account(account) if account.0 < count => Ok(vec![account]),
        Holder::Account(account) => Err(Failure::unknown(
            "unknown",
            format!("the archive has no account {account} by the end of the period"),
        )),
        Holder::Member(member) => Ok((0..count)
            .map(AccountId)
            .filter(|id| ledger.account(*id).is_some_and(|its| its.member == member))
            .collect()),
    }
}

/// Those of the `accounts` that the ledger has, as they were before the blocks `beyond`.
fn states(accounts: &[AccountId], (ledger, beyond): (AnyLedger, Vec<Block>)) -> Vec<Account> {
    let mut states = BTreeMap::from_iter(accounts.iter().map_while(|id| Some((*id, ledger.account(*id)?))));
    for Entry { submission, outcomes, .. } in beyond.iter().flat_map(|block| &block.entries) {
        for posting in
            submission.content.lines().zip(outcomes).flat_map(|(line, outcome)| line.postings(*outcome))
        {
            if let Some(Account { balance, held, .. }) = states.get_mut(&posting.account) {
                (*balance, *held) =
                    (balance.wrapping_sub(posting.balance as u64), held.wrapping_sub(posting.held as u64));
            }
        }
    }
    states.into_values().collect()
}

/// A chain that has not reached version 3 has one currency, without a code.
fn codes(ledger: &AnyLedger) -> Vec<String> {
    let proof = ledger.live().ok().and_then(|ledger| ledger.currencies(ledger.certified().height).ok());
    proof.map_or(vec![String::new()], |proof| {
        proof.currencies.into_iter().map(|currency| currency.code).collect()
    })
}
