//! Whether the index reaches back far enough to show that a key is unused.
//!
//! It must have all lines of the last five days, and [the keys](Keys) of all blocks. Of a [gap](super::gaps) that its operator has accepted, it still looks for the
//! holds that may have lasted into the last five days. The index lacks the lines up to some time, apart from those
//! that it has [retired](super::pruner). A hold from such a block may have lasted into the five days. Then it shows as held
//! money or as an end for which the index has no placing line.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use switchyard_client::{Proofs, now};
use switchyard_types::limits::{HOLD_LIFE_MAX, ID_LATE_MAX};
use switchyard_types::{
    AccountId, Digest, Generation, Height, Line, Operation, Posting, Timestamp, Transfer, share_id,
};
use tokio::task::{block_in_place, yield_now};

use super::booked::Booked;
use super::index::Index;
use super::retired::Unread;
use crate::config::HISTORY;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::time;

const ADVICE: &str =
    "Restore its database, or give it an --observer or an --archive that has the older blocks";
const PAGE_LINES_AMPLE: u32 = 5_000;

/// Whether the index knows every key that has been used.
#[derive(Clone, PartialEq)]
pub enum Keys {
    Reading(Option<Unread>),
    /// It waits for its operator.
    Missing(Problem),
    /// It has read every block but those of accepted gaps.
    Whole,
}

#[derive(Clone, PartialEq)]
pub struct Coverage {
    /// No block that the index has not read is dated later.
    pub unread: Timestamp,
    /// The chain has come at least so far.
    pub block_time: Timestamp,
    /// The network gives no earlier blocks.
    pub is_stuck: bool,
    pub keys: Keys,
}

impl Coverage {
    pub const NONE: Self = Self {
        unread: Timestamp(u64::MAX),
        block_time: Timestamp(0),
        is_stuck: false,
        keys: Keys::Reading(None),
    };

    /// Whether the index has every payment that lasts for `life` at most, and has not been over for five days.
    pub fn has_all(&self, life: Duration) -> bool {
        self.unread == Timestamp(0) || self.unread < time::ago(HISTORY + life, self.block_time)
    }

    /// Whether it has those, or all that it can get.
    fn has_tried(&self, life: Duration) -> bool {
        self.has_all(life) || self.is_stuck
    }

    /// Whether no hold of this `life` needs looking for.
    fn shows_all(&self, life: Duration) -> bool {
        self.keys == Keys::Whole && self.has_all(life)
    }
}

/// The holds and shares of deals that the blocks after `base`, up to `tip`, only begin or only end.
#[derive(Default)]
pub struct LooseEnds {
    generation: Option<Generation>,
    base: Height,
    tip: Height,
    by_payer: HashMap<AccountId, HashMap<Digest, LooseEnd>>,
    /// All that these accounts hold has been placed in those blocks.
    explained: HashSet<AccountId>,
}

struct LooseEnd {
    /// It is negative for an end.
    held: i128,
    payee: AccountId,
    time: Timestamp,
}

impl LooseEnds {
    fn add(&mut self, Booked { line, outcome, hold, time, .. }: &Booked) {
        let Some(record) = *hold else { return };
        for Posting { account, held, .. } in line.as_ref().postings(*outcome).filter(|its| its.held != 0) {
            let (id, payee) = match line.detail.operation {
                Operation::Join(_) => (share_id(record, account), account),
                _ => (record, line.transfer.to),
            };
            let own = self.by_payer.entry(account).or_default();
            let held = held + own.remove(&id).map_or(0, |other| other.held);
            own.extend((held != 0).then_some((id, LooseEnd { held, payee, time: *time })));
            if own.is_empty() {
                self.by_payer.remove(&account);
            }
        }
    }

    /// Takes in the index up to the block at `tip`. If the call is dropped, the next goes on from there. Blocks that the index
    /// has got below the base are taken in only once it `is_stuck`, since that means beginning again.
    async fn read(
        &mut self,
        index: &Index,
        generation: Generation,
        tip: Height,
        is_stuck: bool,
    ) -> Result<()> {
        let base = index.span()?.base;
        if self.generation != Some(generation)
            || !(base..=tip).contains(&self.tip)
            || is_stuck && base < self.base
        {
            *self = Self { generation: Some(generation), base, tip: base, ..Self::default() };
        }
        while self.tip < tip {
            let lines;
            (lines, self.tip) = block_in_place(|| index.page(self.tip, tip, PAGE_LINES_AMPLE))?;
            lines.iter().for_each(|booked| self.add(booked));
            yield_now().await;
        }
        Ok(())
    }
}

impl Adapter {
    /// Makes sure that the index has every payment of `payers` whose key still counts, or all of which `line` may be a repeat.
    /// Only a look-up after this call shows that a key is unused, and only while the coverage [reaches](Self::still_reaches)
    /// the time that it gives.
    pub async fn require_history(&self, payers: &[AccountId], line: Option<&Line>) -> Result<Timestamp> {
        let life = match line.map(|line| &line.detail.operation) {
            // A repeat asks for as long a hold as the first request, and may have waited since.
            Some(&Operation::Hold { until }) => {
                let left = Duration::from_micros(until.0.saturating_sub(self.client.id_time().0));
                HOLD_LIFE_MAX.min(self.options.timeout.saturating_add(left + ID_LATE_MAX))
            }
            Some(_) => Duration::ZERO,
            None => HOLD_LIFE_MAX,
        };
        if let Some(unread) =
            Some(self.coverage.borrow()).filter(|known| known.shows_all(life)).map(|known| known.unread)
        {
            return Ok(unread);
        }
        Box::pin(self.await_history(payers, line.map(|line| &line.transfer), life)).await
    }

    pub fn still_reaches(&self, unread: Timestamp) -> bool {
        self.unread_with_all_keys().is_some_and(|now| now <= unread)
    }

    pub fn unread_with_all_keys(&self) -> Option<Timestamp> {
        Some(self.coverage.borrow()).filter(|known| known.keys == Keys::Whole).map(|known| known.unread)
    }

    /// It does not wait.
    pub fn require_keys(&self) -> Result<()> {
        match &self.coverage.borrow().keys {
            Keys::Whole => Ok(()),
            Keys::Missing(problem) => Err(problem.clone()),
            Keys::Reading(None) => Err(Kind::Unavailable.because("the adapter is reading the chain")),
            Keys::Reading(Some(unread)) => {
                Err(Kind::Unavailable.because(format!("the adapter is reading the keys of {unread}")))
            }
        }
    }

    /// Waits for all keys, and for the lines of the last five days. It fails while a gap is open, or lies in those days.
    pub async fn require_five_days(&self) -> Result<Coverage> {
        let mut known = self.reach_back_for(Duration::ZERO).await;
        if let Keys::Missing(problem) = known.keys {
            return Err(problem);
        }
        // An idle chain has no block that shows the days to have passed.
        if !known.has_all(Duration::ZERO) && known.unread < time::ago(HISTORY, now()) {
            let newest = Box::pin(self.client.close_period((known.unread + HISTORY).next())).await?;
            known.block_time = newest.time;
            self.coverage.send_modify(|it| it.block_time = it.block_time.max(newest.time));
        }
        require!(
            known.has_all(Duration::ZERO),
            HistoryMissing,
            "the adapter cannot read the last five days of the chain, in which callers may repeat any key, so it pays nothing \
             before {}. {ADVICE}",
            time::show(known.unread + HISTORY)
        );
        Ok(known)
    }

    /// Waits until the index has all keys and all payments of this `life`, or all that it can get.
    pub async fn reach_back_for(&self, life: Duration) -> Coverage {
        let mut coverage = self.coverage.subscribe();
        let known = coverage.wait_for(|known| match known.keys {
            Keys::Reading(_) => false,
            Keys::Missing(_) => true,
            Keys::Whole => known.has_tried(life),
        });
        known.await.expect("the adapter holds the sender").clone()
    }

    async fn await_history(
        &self,
        payers: &[AccountId],
        like: Option<&Transfer>,
        life: Duration,
    ) -> Result<Timestamp> {
        let known = self.require_five_days().await?;
        if known.shows_all(life) || !self.may_lack_a_hold(payers, like).await? {
            return Ok(known.unread);
        }
        let known = self.reach_back_for(life).await;
        require!(
            known.has_all(life) || !self.may_lack_a_hold(payers, like).await?,
            HistoryMissing,
            "the account has a hold that is older than the blocks which the adapter can read, and that may have this key. {ADVICE}"
        );
        Ok(known.unread)
    }

    /// Whether one of the `payers` may have a hold `like` this that the index lacks, and that has not been over for five days.
    async fn may_lack_a_hold(&self, payers: &[AccountId], like: Option<&Transfer>) -> Result<bool> {
        let loose = &mut *self.loose_ends.lock().await;
        let least = like.map_or(1, |like| i128::from(like.amount));
        for payer in payers {
            let generation = self.client.generation();
            let is_known = loose.generation == Some(generation)
                && loose.explained.contains(payer)
                && loose.tip >= self.index.span()?.base
                && !self.has_loose_end(loose, *payer, like);
            if is_known {
                continue;
            }
            let (height, account) = self.client.latest_account(*payer, Proofs::Checked).await?;
            if self.reach(generation, height).await? {
                let is_stuck = self.coverage.borrow().is_stuck;
                loose.read(&self.index, generation, height, is_stuck).await?;
            }
            require!(self.client.generation() == generation, Unavailable, "a recovery has come in between");
            let own = loose.by_payer.get(payer).into_iter().flat_map(|own| own.values());
            let unexplained = i128::from(account.held) - own.map(|its| its.held.max(0)).sum::<i128>();
            loose.explained.extend((unexplained == 0).then_some(*payer));
            if unexplained >= least || self.has_loose_end(loose, *payer, like) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_loose_end(&self, loose: &LooseEnds, payer: AccountId, like: Option<&Transfer>) -> bool {
        let since = time::ago(HISTORY, self.coverage.borrow().block_time);
        loose.by_payer.get(&payer).into_iter().flat_map(|own| own.values()).any(|end| {
            end.held < 0
                && end.time >= since
                && like.is_none_or(|like| like.to == end.payee && i128::from(like.amount) == -end.held)
        })
    }
}
