//! A holder's rows over a period, and the balances that they must add up to.

use std::collections::BTreeMap;

use foldhash::HashMap;
use futures_util::future::try_join;
use switchyard_types::{
    ACCOUNTS_MAX, Account, AccountId, Block, CurrencyId, EffectKind, FormatVersion, Generation, Header,
    Height, LineEffect, Posting, SubmissionError, Timestamp,
};

use crate::canonical::Asking;
use crate::movements::{Pages, recovered};
use crate::{Cause, Client, Error, Feed, Holder, Proofs, Row, now};

/// After a page that too few hold, so many blocks are read whole before a page is tried again.
const WHOLE_BLOCKS: u32 = 500;

/// Gives its rows a page at a time, so it may be of any length. It is complete only once [`Self::next`] has given None.
pub struct HolderStatement {
    pub opening: Position,
    pub closing: Position,
    /// Of the rows so far, for each currency in which the holder has an account.
    pub turnover: BTreeMap<CurrencyId, Turnover>,
    /// None if the caller enters the rows.
    source: Option<(Client, Asking, Source)>,
    whole_blocks_left: u32,
    books: HashMap<AccountId, Book>,
}

enum Source {
    Pages(Box<Pages>),
    Institution(Box<Feed>),
}

/// The holder's money after the last block before a moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    pub time: Timestamp,
    pub height: Height,
    /// It has the currencies of [`HolderStatement::turnover`].
    pub balances: BTreeMap<CurrencyId, Balance>,
}

/// The states of a holder's accounts after the last block before a moment. Those that had not been opened are left out.
pub struct Holdings {
    pub time: Timestamp,
    pub height: Height,
    pub accounts: Vec<Account>,
}

/// What all the holder's accounts in one currency have together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// What they can spend.
    pub balance: u64,
    pub held: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Turnover {
    /// Empty if the currency has none.
    pub code: String,
    pub debited: u128,
    pub credited: u128,
    pub debits: u64,
    pub credits: u64,
    pub refusals: u64,
    /// After the last row so far.
    pub running: Balance,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementRow {
    pub row: Row,
    pub currency: CurrencyId,
    pub after: Balance,
}

struct Book {
    currency: CurrencyId,
    running: Balance,
    closing: Balance,
}

impl Balance {
    /// True sums fit, since a currency's supply does. Rows that do not add up are reported at the end, and must not panic.
    fn add(&mut self, balance: impl Into<i128>, held: impl Into<i128>) {
        self.balance = self.balance.wrapping_add(balance.into() as u64);
        self.held = self.held.wrapping_add(held.into() as u64);
    }

    fn of(&Account { balance, held, .. }: &Account) -> Self {
        Self { balance, held }
    }
}

/// The blocks that are dated within a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    /// The last block before it.
    pub before: Height,
    pub last: Height,
    /// The first moment that is not covered.
    pub until: Timestamp,
    /// The heights count in this generation.
    pub generation: Generation,
}

impl Client {
    /// The blocks that a [statement](Self::statement) of this period covers.
    pub async fn period(&self, since: Timestamp, until: Option<Timestamp>) -> Result<Period, Error> {
        self.latest_header().await?;
        let generation = self.generation();
        let (until, newest) = self.close(since, until).await?;
        let (before, last) =
            try_join(self.height_before(since.min(until), &newest), self.height_before(until, &newest))
                .await?;
        Ok(Period { before, last, until, generation })
    }

    /// The statement of the blocks from `since` on and before `until`, which must have passed. Without that, it covers all
    /// that has settled, whatever this machine's clock says. The same period always gives the same rows.
    ///
    /// If no further block comes, such a period ends just after the newest one. It then begins no later than that.
    pub async fn statement(
        &self,
        holder: Holder,
        since: Timestamp,
        until: Option<Timestamp>,
    ) -> Result<HolderStatement, Error> {
        let (until, newest) = self.close(since, until).await?;
        let since = since.min(until);
        let asking = self.asking();
        let start = async {
            let first = self.height_before(since, &newest).await?;
            Ok((first, self.existing_count(holder, first).await?))
        };
        let end = async {
            let last = self.height_before(until, &newest).await?;
            let accounts = self.accounts_of(holder, last).await?;
            Ok::<_, Error>((last, self.states(&accounts, last).await?, accounts))
        };
        let ((first, existing), (last, at_end, accounts)) = try_join(start, end).await?;
        // The others had not been opened, and count as empty.
        let at_start =
            self.states(&accounts[..accounts.partition_point(|id| id.0 < existing)], first).await?;
        let codes =
            self.currency_codes(at_end.iter().map(|end| end.currency).max().unwrap_or_default()).await?;
        let opening = Holdings { time: since, height: first, accounts: at_start };
        let closing = Holdings { time: until, height: last, accounts: at_end };
        let source = match self.is_institution() {
            true => Source::Institution(
                self.feed(holder, first.next(), Some(last), Some(self.bookmark(first).await?)).await?.into(),
            ),
            false => Source::Pages(Pages::new(self, holder, first.next()..=last).into()),
        };
        let source = Some((self.clone(), asking, source));
        Ok(HolderStatement { source, ..HolderStatement::between(&accounts, opening, closing, &codes) })
    }

    /// The holder's accounts below this number exist at `height`. An institution cannot count the others.
    async fn existing_count(&self, holder: Holder, height: Height) -> Result<u32, Error> {
        match holder {
            Holder::Account(account) if self.is_institution() => {
                match self.account(account, Some(height)).await {
                    Err(error) if error.is_refusal(Cause::NotFound) => Ok(0),
                    read => read.map(|_| ACCOUNTS_MAX),
                }
            }
            _ if self.is_institution() => Ok(0),
            _ => self.account_count(height).await,
        }
    }

    /// The period's end, and a header after which no block can fall within the period.
    async fn close(&self, since: Timestamp, until: Option<Timestamp>) -> Result<(Timestamp, Header), Error> {
        let require_period = |until| {
            let reason = "`until` is the first moment not covered, so it must be after `since`";
            (since < until).then_some(()).ok_or(SubmissionError::Inconsistent { reason })
        };
        if let Some(until) = until {
            require_period(until)?;
            return Ok((until, self.close_period(until).await?));
        }
        // This machine's clock may be wrong either way, so the next block says when now is.
        let latest = self.latest_header().await?;
        require_period(now().max(latest.time.next()))?;
        let closes_itself =
            self.shared.chain.version_at(&self.network().genesis, latest.height.next()) >= FormatVersion::V4;
        let client = if closes_itself { &self.hasty() } else { self };
        match client.close_period(since.max(latest.time).next()).await {
            Ok(next) => Ok((next.time, next)),
            // Not every client can have a block made. From version 4 on, none that is to come can have the latest one's time.
            // But a liar may have shown only the first block of a proposal, so it takes a header that is proved fresh since.
            Err(_) if closes_itself => Ok((latest.time.next(), self.latest_header().await?)),
            Err(error) => Err(error),
        }
    }

    async fn states(&self, accounts: &[AccountId], height: Height) -> Result<Vec<Account>, Error> {
        let proofs = if accounts.len() == 1 { Proofs::Checked } else { Proofs::Witnessed };
        Ok(self.accounts(accounts, Some(height), proofs).await?.accounts)
    }
}

/// A member without accounts has nothing in the first currency.
fn sums(books: &HashMap<AccountId, Book>, part: impl Fn(&Book) -> Balance) -> BTreeMap<CurrencyId, Balance> {
    let mut sums = BTreeMap::from_iter(books.is_empty().then(<(CurrencyId, Balance)>::default));
    for book in books.values() {
        sums.entry(book.currency).or_default().add(part(book).balance, part(book).held);
    }
    sums
}

impl HolderStatement {
    /// For a caller that has proved the blocks itself, as from an archive, and [enters](Self::enter) their rows. The
    /// `accounts` ascend, and `codes` has those of all their currencies.
    pub fn between(accounts: &[AccountId], start: Holdings, end: Holdings, codes: &[String]) -> Self {
        let book = |(place, end): (usize, &Account)| {
            let running = start.accounts.get(place).map(Balance::of).unwrap_or_default();
            (accounts[place], Book { currency: end.currency, running, closing: Balance::of(end) })
        };
        let books: HashMap<_, _> = end.accounts.iter().enumerate().map(book).collect();
        let opening =
            Position { time: start.time, height: start.height, balances: sums(&books, |book| book.running) };
        let closing =
            Position { time: end.time, height: end.height, balances: sums(&books, |book| book.closing) };
        let begin = |(&currency, &running): (&CurrencyId, _)| {
            (
                currency,
                Turnover { code: codes[usize::from(currency.0)].clone(), running, ..Turnover::default() },
            )
        };
        Self {
            turnover: opening.balances.iter().map(begin).collect(),
            opening,
            closing,
            source: None,
            whole_blocks_left: 0,
            books,
        }
    }

    /// Fails unless the rows so far have taken every account to its closing balance and held amount.
    pub fn require_balanced(&self) -> Result<(), Error> {
        let detail = "the movements that are listed do not add up to the balances".into();
        self.books
            .values()
            .all(|book| book.running == book.closing)
            .then_some(())
            .ok_or(Error::Wrong { detail })
    }

    /// The next rows, which may be none. At the end it fails unless the rows have taken every account to its closing balance
    /// and held amount. Cancelling a call loses nothing.
    pub async fn next(&mut self) -> Result<Option<Vec<StatementRow>>, Error> {
        let Some((client, asking, source)) = &mut self.source else {
            return self.require_balanced().map(|()| None);
        };
        let is_own = |account| self.books.contains_key(&account);
        let version_of =
            |header: &Header| client.shared.chain.version_at(&client.network().genesis, header.height);
        let rows: Option<Vec<_>> = loop {
            let pages = match source {
                Source::Pages(pages) => pages,
                Source::Institution(feed) => {
                    break feed.next().await?.map(|run| run.into_iter().flat_map(|its| its.rows).collect());
                }
            };
            if self.whole_blocks_left > 0 {
                let block = pages.next_whole().await?;
                self.whole_blocks_left -= 1;
                break block.map(|Block { header, entries }| {
                    entries
                        .iter()
                        .flat_map(|entry| Row::stated_in(entry, &header, version_of(&header), is_own))
                        .collect()
                });
            }
            match pages.next().await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {
                    self.whole_blocks_left = WHOLE_BLOCKS
                }
                page => {
                    break page?.map(|(_, entries)| {
                        entries
                            .iter()
                            .flat_map(|one| {
                                Row::stated_in(one.entry(), one.header(), version_of(one.header()), is_own)
                            })
                            .collect()
                    });
                }
            }
        };
        if client.has_news(*asking) {
            return Err(recovered());
        }
        let Some(rows) = rows else { return self.require_balanced().map(|()| None) };
        Ok(Some(rows.into_iter().map(|row| self.enter(row)).collect()))
    }

    /// Panics unless the row is of one of the holder's accounts.
    pub fn enter(&mut self, row: Row) -> StatementRow {
        let LineEffect { kind, amount, posting: Posting { account, balance, held } } = row.effect;
        let book = self.books.get_mut(&account).expect("the row is the holder's");
        let sums = self.turnover.get_mut(&book.currency).expect("it has each account's currency");
        book.running.add(balance, held);
        sums.running.add(balance, held);
        match kind {
            EffectKind::Debit => {
                (sums.debits, sums.debited) = (sums.debits + 1, sums.debited + u128::from(amount))
            }
            EffectKind::Credit => {
                (sums.credits, sums.credited) = (sums.credits + 1, sums.credited + u128::from(amount))
            }
            EffectKind::Refused => sums.refusals += 1,
            EffectKind::Held | EffectKind::Released | EffectKind::Notice => {}
        }
        StatementRow { row, currency: book.currency, after: sums.running }
    }
}
