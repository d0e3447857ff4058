//! A caller's entries: in the order of the chain, or by tag. A cursor names a block, so it outlasts the database.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::ControlFlow;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::try_join_all;
use switchyard_client::{Error, Holder, Row};
use switchyard_types::{GenerationMark, Height};
use tokio::time::{Instant, timeout_at};

use super::booked::Booked;
use super::index::{Among, Cursor, Index, Span};
use super::labels::has_true_labels;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

/// A page looks at about so many of the member's lines.
const PAGE_LINES_AMPLE: u32 = 5_000;
/// Other members decide how many lines have a tag.
const TAGGED_LINES_MAX: usize = 10_000;
/// So long a request may pass over other callers' lines, beyond the wait that it has asked for.
const SEARCH_MAX: Duration = Duration::from_secs(1);

/// One effect of a line on one of the caller's accounts.
pub struct Entry {
    pub row: Row,
    pub unit: Unit,
}

pub struct Page {
    pub entries: Vec<Entry>,
    pub cursor: Cursor,
    /// It ends before the newest block.
    pub more: bool,
}

impl fmt::Display for Cursor {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.height)?;
        self.bookmark.iter().try_for_each(|bookmark| write!(out, "-{bookmark}"))
    }
}

impl Cursor {
    /// A bookmark names the recoveries before its block, and so the generation in which that was the newest. A cursor that is
    /// given out in a later generation may name that too.
    fn parse(text: &str) -> Option<(Self, Option<GenerationMark>)> {
        let Some((height, rest)) = text.split_once('-') else { return (text == "0").then(Default::default) };
        let (bookmark, generation) = match rest.split_once('-') {
            Some((bookmark, generation)) => (bookmark, Some(generation.to_string().try_into().ok()?)),
            None => (rest, None),
        };
        Some((Self { height: height.parse().ok()?, bookmark: Some(bookmark.parse().ok()?) }, generation))
    }
}

impl Adapter {
    /// The caller's next entries `after` a cursor or `now`, or else its oldest. It waits up to `wait` for the first.
    pub async fn feed(&self, caller: &Caller, after: Option<&str>, wait: Duration) -> Result<Page> {
        let deadline = Instant::now() + wait;
        loop {
            let generation = self.client.generation();
            let (span, gap) = self.in_time(self.read_up_to_gap(Index::span)).await?;
            let mut read = match (self.in_time(self.feed_start(after, span)).await, &gap) {
                // Another adapter may have given the cursor for a block after the gap.
                (Err(problem), Some(gap)) if problem.kind == Kind::Malformed => Err(gap.clone()),
                (start, _) => start,
            }?;
            let mut charged = 0;
            let page = loop {
                let tip = self.index.span()?.tip;
                let (lines, last) = self.index.page(read, tip.height, PAGE_LINES_AMPLE)?;
                caller.charge(size_of_val(&*lines).saturating_sub(charged));
                charged = charged.max(size_of_val(&*lines));
                let base = self.index.span()?.base;
                require!(
                    read >= base || after.is_none(),
                    TooOld,
                    "the adapter keeps only the blocks after block {base}. A statement has the earlier ones"
                );
                let (entries, more) = (self.entries(caller, &lines).await?, last < tip.height);
                if let Some(gap) = gap.as_ref().filter(|_| entries.is_empty() && !more) {
                    return Err(gap.clone());
                }
                let goes_on = match more {
                    _ if !entries.is_empty() => false,
                    true => Instant::now() < deadline + SEARCH_MAX,
                    false if Instant::now() >= deadline => false,
                    false => timeout_at(deadline, self.reach(generation, last.next()))
                        .await
                        .unwrap_or(Ok(false))?,
                };
                if !goes_on {
                    let bookmark = if more { self.index.bookmark(last)? } else { tip.bookmark };
                    break Page {
                        entries,
                        cursor: Cursor { height: last, bookmark },
                        more: more || gap.is_some(),
                    };
                }
                read = last;
                tokio::task::yield_now().await;
            };
            if self.client.generation() == generation {
                return Ok(page);
            }
        }
    }

    /// The height of the block that `after` names, if that block is canonical.
    async fn feed_start(&self, after: Option<&str>, span: Span) -> Result<Height> {
        let foreign = || Kind::Malformed.because("`after` is not a cursor of this network");
        let (Cursor { height, bookmark }, generation) = match after {
            None => return Ok(span.base),
            Some("now") => return Ok(span.tip.height),
            Some(text) => Cursor::parse(text).ok_or_else(foreign)?,
        };
        let present = self.client.generation().mark();
        let fits = match &bookmark {
            None => return Ok(height),
            _ if bookmark == self.index.bookmark(height)? => return Ok(height),
            _ if height == span.tip.height && bookmark == span.tip.bookmark => return Ok(height),
            _ if height >= span.tip.height => false,
            Some(given) => match self.client.without_the_silent().bookmark(height).await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => true,
                canonical => canonical? == *given,
            },
        };
        let feed =
            self.client.feed(Holder::Member(self.options.member), height.next(), None, bookmark).await?;
        match feed.confirm().await {
            Err(Error::GivenUp { kept_height: height, kept_block, .. }) => {
                self.require_kept(height).await?;
                let mut cursor = Cursor { height, bookmark: Some(kept_block) }.to_string();
                if !self.rollbacks_list_their_blocks(height) {
                    cursor = format!("{cursor}-{}", String::from(present));
                }
                let kept = Some((height.0, cursor));
                let advice =
                    format!("a recovery has undone the blocks after block {height}. Undo their entries");
                Err(Problem { kept, ..Kind::GivenUp.because(advice) })
            }
            Err(error) => Err(error.into()),
            Ok(()) if !fits => Err(foreign()),
            Ok(()) if generation == Some(present) => Ok(height),
            Ok(()) => self.require_kept(height).await.map(|()| height),
        }
    }

    /// For a block that the client takes to be canonical, which it also does if it cannot tell.
    pub(super) async fn require_kept(&self, height: Height) -> Result<()> {
        require!(
            self.has_seen_kept(height)? || self.can_judge(height).await?,
            TooOld,
            "a rollback may have undone block {height}, and the blocks that would show it are pruned. Check your entries against \
             a statement, and go on without a cursor"
        );
        Ok(())
    }

    /// The caller's entries with `tag`: those of the payment, of the end of its hold, and of its returns.
    pub async fn tagged(&self, caller: &Caller, tag: Tag) -> Result<Vec<Entry>> {
        let has_five_days = self.coverage.borrow().has_all(Duration::ZERO);
        if !has_five_days {
            self.in_time(self.read_fresh(Index::span)).await?;
            self.in_time(self.require_five_days()).await?;
        }
        let read = |index: &Index| index.tagged(caller, tag, self.labels_checked_since());
        self.entries(caller, &self.in_time(self.read_fresh(read)).await?).await
    }

    async fn entries(&self, caller: &Caller, lines: &[Booked]) -> Result<Vec<Entry>> {
        // Only accounts that exist have effects, and only those are remembered. A refused deal can name a thousand others.
        let mut listed = BTreeSet::new();
        for booked in lines {
            booked.line.as_ref().effects(booked.outcome, |account| {
                listed.extend(caller.lists(account).then_some(account));
                false
            });
        }
        let found = try_join_all(listed.iter().map(|account| self.find_own(caller, *account))).await?;
        let mut units = HashMap::default();
        for (account, own) in listed.into_iter().zip(found) {
            if let Some(own) = own {
                units.insert(account, self.unit(own.currency).await?);
            }
        }
        let mut entries = Vec::new();
        for booked in lines {
            for effect in booked.line.as_ref().effects(booked.outcome, |account| units.contains_key(&account))
            {
                entries.push(Entry { row: booked.row(effect), unit: units[&effect.posting.account] });
            }
        }
        let placings = self.placings(entries.iter().map(|entry| &entry.row))?;
        entries.iter_mut().for_each(|entry| placings.label(&mut entry.row));
        Ok(entries)
    }
}

impl Index {
    /// See [`has_true_labels`] for `checked_since`.
    pub(super) fn tagged(
        &self,
        caller: &Caller,
        tag: Tag,
        checked_since: switchyard_types::Timestamp,
    ) -> Result<Vec<Booked>> {
        let mut lines = Vec::new();
        let mut add = |booked: Booked| {
            if booked.line.as_ref().accounts().any(|account| caller.lists(account)) {
                match booked.hold.filter(|_| booked.hold_end().is_some()) {
                    None => {
                        let payment = self.complete(booked)?;
                        lines.extend([payment.first].into_iter().chain(payment.end));
                    }
                    Some(hold) if self.of_hold(hold)?.iter().any(|its| its.placed_hold().is_some()) => {}
                    Some(_) => lines
                        .extend(has_true_labels(&booked.line, booked.time, checked_since).then_some(booked)),
                }
            }
            require!(
                lines.len() <= TAGGED_LINES_MAX,
                TooLarge,
                "over {TAGGED_LINES_MAX} lines have this tag. The feed has them all"
            );
            Ok(ControlFlow::Continue(()))
        };
        self.scan(Among::Tagged(tag), &mut add)?;
        self.scan(Among::Ending(tag), &mut add)?;
        lines.sort_by_key(|booked| (booked.height, booked.index));
        Ok(lines)
    }
}
