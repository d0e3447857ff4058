//! Finds a key's payment, however old it is. For a [retired](super::retired) line, it asks the chain.

use std::collections::BTreeSet;

use switchyard_client::{Movement, now};
use switchyard_types::{AccountId, Height};

use super::booked::Booked;
use super::index::{Among, Index, mark};
use super::payment::Payment;
use super::resolver::Found;
use super::stretch::unless_pruned;
use crate::config::{DAY, HISTORY};
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

/// For how long a key that has been used pays nothing more.
#[derive(Clone, Copy, PartialEq)]
pub enum KeyLife {
    ForGood,
    /// A bank may use a `TxId` again. The date of its message shows whether the index can know it.
    WhileIndexed,
}

/// All that the index has of a key.
#[expect(clippy::large_enum_variant, reason = "nearly all are plain")]
pub enum Traces {
    Plain(Found),
    /// It takes the chain to weigh them.
    Old {
        key: Tag,
        places: Vec<((Height, u32), AccountId)>,
        payments: Vec<Payment>,
    },
}

impl Index {
    /// The accounts that may have a retired line with this `key`.
    pub fn retired_payers(&self, key: Tag) -> Result<BTreeSet<AccountId>> {
        Ok(self.retired(&key.0)?.into_iter().map(|(_, payer)| payer).collect())
    }

    /// Nearly every key is new, and this one query shows it.
    fn may_have(&self, Tag(key): Tag) -> Result<bool> {
        let sql = "SELECT 1 WHERE EXISTS (SELECT * FROM lines WHERE key = ?1) OR EXISTS (SELECT * FROM retired WHERE mark = ?1)
            OR EXISTS (SELECT * FROM undone_rejections WHERE key = ?1)";
        Ok(!self.0.query(sql, [mark(&key)], |_| Ok(()))?.is_empty())
    }

    /// Among the lines of `payers` that `fit`.
    pub fn traces(
        &self,
        key: Tag,
        life: KeyLife,
        payers: impl Fn(AccountId) -> bool,
        fits: impl Fn(&Booked) -> bool,
    ) -> Result<Traces> {
        if !self.may_have(key)? {
            return Ok(Traces::Plain(Found::None));
        }
        // After an accepted gap, even the keys of the last five days may be retired.
        let lacks_days = self.unread()?.is_some_and(|unread| unread >= time::ago(HISTORY + DAY / 24, now()));
        let life = if lacks_days { KeyLife::ForGood } else { life };
        let fits = |booked: &Booked| payers(booked.line.transfer.from) && fits(booked);
        let found = self.resolve(Among::Sent(key), fits)?;
        if life == KeyLife::WhileIndexed || found.best().is_some_and(|best| !best.is_rejected()) {
            return Ok(Traces::Plain(found));
        }
        // The lines come first, since one may be retired between the two reads.
        let lines = if found.best().is_some() { self.with_key(key)? } else { Vec::new() };
        let lines = lines.into_iter().filter(|booked| booked.is_payment() && fits(booked));
        let mut payments = lines.map(|first| self.complete(first)).collect::<Result<Vec<_>>>()?;
        let mut places = self.retired(&key.0)?;
        places.retain(|(place, payer)| {
            payers(*payer) && payments.first().is_none_or(|oldest| place.0 < oldest.first.height)
        });
        payments.extend(self.undone_rejections(key, life)?.into_iter().filter(|its| fits(&its.first)));
        Ok(match places.is_empty() && payments.len() < 2 {
            true => Traces::Plain(payments.into_iter().collect()),
            false => Traces::Old { key, places, payments },
        })
    }
}

fn pruned(height: Height) -> Problem {
    Kind::HistoryMissing.because(format!(
        "this key was used in block {height}, so it pays nothing more. Validators have pruned that block. Find the result in \
         your statements or in an archive, or give the adapter an --observer that has the block"
    ))
}

impl Adapter {
    /// `fits` is that of the `traces`.
    pub async fn follow_traces(&self, traces: Traces, fits: impl Fn(&Booked) -> bool) -> Result<Found> {
        let (key, places, recent) = match traces {
            Traces::Plain(found) => return Ok(found),
            Traces::Old { key, places, payments } => (key, places, payments),
        };
        let (mut payments, mut unread) = (Vec::new(), Vec::new());
        for (place, payer) in places {
            match Box::pin(self.recall(key, place)).await {
                Err(problem) if problem.kind == Kind::HistoryMissing => unread.push((place.0, payer)),
                payment => payments.extend(payment?.filter(|its| its.payer() == payer && fits(&its.first))),
            }
        }
        let mut counted = Vec::<Payment>::new();
        for next in payments.into_iter().chain(recent) {
            // An adapter that had forgotten the key has told its caller of this rejection. One made by hand hides nothing.
            let may_hide = next.is_rejected()
                && (unread
                    .iter()
                    .any(|(height, payer)| *payer == next.payer() && *height < next.first.height)
                    || counted.iter().any(|earlier| !earlier.is_rejected() && next.is_long_after(earlier)));
            if !may_hide || !Box::pin(self.is_by_hand(&next.first)).await? {
                counted.push(next);
            }
        }
        let is_outdated = |(height, payer): &(Height, AccountId)| {
            counted.iter().any(|later| later.payer() == *payer && later.first.height > *height)
        };
        match unread.iter().find(|its| !is_outdated(its)) {
            Some((height, _)) => Err(pruned(*height)),
            None => Ok(counted.into_iter().collect()),
        }
    }

    /// None if the line at that `place` has another key with the same mark.
    async fn recall(&self, key: Tag, place: (Height, u32)) -> Result<Option<Payment>> {
        let has_key = |first: &Booked| first.is_payment() && Tag::key_of(&first.line.detail) == Some(key);
        let Some((first, _)) = self.read_line(place).await?.filter(|(first, _)| has_key(first)) else {
            return Ok(None);
        };
        let mut payment = self.index.complete(first)?;
        let Some((hold, _)) = payment.first.placed_hold().filter(|_| payment.end.is_none()) else {
            return Ok(Some(payment));
        };
        // The gap is read first, since it may close between the two reads.
        let gap = self.index.unread_keys()?.first().copied();
        for (place, _) in self.index.retired(&hold.0)? {
            let end = self.read_line(place).await?.map(|(end, _)| end);
            payment.end =
                payment.end.or(end.filter(|end| end.hold == Some(hold) && end.hold_end().is_some()));
        }
        match payment.end.is_none() && gap.is_some_and(|gap| gap.last > place.0) {
            true => Err(pruned(place.0)),
            false => Ok(Some(payment)),
        }
    }

    /// Every adapter signs a fence.
    pub async fn is_by_hand(&self, booked: &Booked) -> Result<bool> {
        let canonical = self.read_line((booked.height, booked.index)).await?;
        Ok(canonical.is_some_and(|(line, is_fenced)| line == *booked && !is_fenced))
    }

    /// The line at this place of the chain, and whether its submission has signed a fence.
    async fn read_line(&self, (height, index): (Height, u32)) -> Result<Option<(Booked, bool)>> {
        // It is the place of a rejection that a rollback has undone.
        if height > self.index.span()?.tip.height {
            return Ok(None);
        }
        if self.client.is_institution() {
            let (header, rows) =
                unless_pruned(self.client.rows_at(height).await)?.ok_or_else(|| pruned(height))?;
            let row = rows.iter().find(|its| its.index == index && its.notice().is_none());
            return Ok(row.map(|its| (Movement::of(its, &header).into(), its.is_fenced)));
        }
        let proved =
            unless_pruned(self.client.line_at(height, index).await)?.ok_or_else(|| pruned(height))?;
        Ok(proved.and_then(|proved| {
            let entry = proved.receipt.entry();
            let movement = Movement::all_in(entry, proved.receipt.header()).nth(proved.position as usize)?;
            Some((movement.into(), entry.submission.content.terms.fence.is_some()))
        }))
    }
}
