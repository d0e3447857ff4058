//! Fences, with which a restarted service shuts out its earlier payments.
//!
//! A rollback can undo a raise, and so bring back an earlier number or free a later one. A [`Fence`] is therefore a number together
//! with the generation that the last rollback before its raise began. What is paid behind it signs no generation beyond the next rollback.

use std::fmt;
use std::str::FromStr;

use switchyard_api::Cause;
use switchyard_types::limits::{GUARDED_FENCES, least_fence_step};
use switchyard_types::{
    Account, AccountId, AccountOrder, Action, Generation, GenerationMark, GenerationPlace, Handoff, Header,
    INSTITUTION_FENCES, Terms,
};

use crate::{Client, Confirmation, Error, Keys};

/// A raise draws one of so many numbers.
const CHOICES: u64 = 1 << 16;
/// The ranks of the first twelve recoveries leave different remainders by it, and none leaves 0. It is small, so that a raise
/// gets little more than a second ahead of the time in microseconds, which is far less than a recovery takes.
const RANKS: u64 = 19;

/// What a raise gives its caller. As text and as a `u128` it is the bare number, with `since` in the upper 64 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fence {
    /// The generation that the last rollback before the raise began, if the network has had one.
    pub since: Option<GenerationMark>,
    /// What the ledger keeps for the key, and a submission signs.
    pub number: u64,
}

impl Fence {
    /// Gives `terms` this fence, for [`Client::pay_unnamed`] or [`Client::try_sign`].
    pub fn impose(self, terms: Terms) -> Terms {
        Terms { generation: self.since, fence: Some(self.number), ..terms }
    }
}

/// A fence of a network that has had no rollback.
impl From<u64> for Fence {
    fn from(number: u64) -> Self {
        Self { since: None, number }
    }
}

impl From<Fence> for u128 {
    fn from(Fence { since, number }: Fence) -> Self {
        u128::from(since.map_or(0, |mark| u64::from_be_bytes(mark.0))) << 64 | u128::from(number)
    }
}

impl TryFrom<u128> for Fence {
    type Error = &'static str;

    fn try_from(whole: u128) -> Result<Self, Self::Error> {
        match ((whole >> 64) as u64, whole as u64) {
            (0, number) => Ok(number.into()),
            (_, 0) => Err("no raise gives this fence"),
            (mark, number) => Ok(Self { since: Some(GenerationMark(mark.to_be_bytes())), number }),
        }
    }
}

impl fmt::Display for Fence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        u128::from(*self).fmt(f)
    }
}

/// It also takes the quotes that `jq` leaves around a string.
impl FromStr for Fence {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let whole: u128 = text.trim_matches('"').parse().map_err(|_| "a fence is a whole number")?;
        whole.try_into()
    }
}

/// The number above `floor` for this `choice`, with the remainder of `rank`. Programs of release 0.8.0 hold a bare number,
/// and rely on its not coming back after a rollback.
fn number_after(floor: u64, rank: u64, choice: u64) -> u64 {
    (floor / RANKS + 1 + choice % CHOICES).saturating_mul(RANKS).saturating_add(rank % RANKS)
}

impl Client {
    /// Raises the fence of the key that owns `account`, and returns the new one with the order's receipt. No later block
    /// includes a payment of that key which is made behind another fence. Two callers never get the same one.
    ///
    /// An open institution has one fence for all its keys, which only a settlement account raises. An accepted rollback ends every
    /// fence, since it may have undone a later raise.
    pub async fn raise_fence(
        &self,
        keys: &dyn Keys,
        account: AccountId,
    ) -> Result<(Fence, Confirmation), Error> {
        self.raise_fence_beyond(0, keys, account).await
    }

    /// As [`Self::raise_fence`], but no program of release 0.8.0 can raise that fence again in version 5.
    #[doc(hidden)]
    pub async fn guard_fence(
        &self,
        keys: &dyn Keys,
        account: AccountId,
    ) -> Result<(Fence, Confirmation), Error> {
        self.raise_fence_beyond(GUARDED_FENCES.start, keys, account).await
    }

    async fn raise_fence_beyond(
        &self,
        base: u64,
        keys: &dyn Keys,
        account: AccountId,
    ) -> Result<(Fence, Confirmation), Error> {
        let standing = async || self.fenced_accounts(&[account]).await.map(|read| read.accounts[0]);
        loop {
            let Account { fence, institution, .. } = standing().await?;
            let base = institution.map_or(base, |_| INSTITUTION_FENCES.start);
            let past @ (since, rank) = self.last_rollback_and_rank();
            let floor = (fence + least_fence_step(fence)).max(base + self.id_time().0);
            let number = number_after(floor, rank, rand::random());
            let order = Action::Account { account, order: AccountOrder::RaiseFence { number } };
            // The order signs the old number, so it is itself fenced off if another caller is first.
            let terms = Fence { since, number: fence }.impose(self.terms());
            match self.pay_unnamed(keys, terms, &order, &[], |_| Ok(())).await {
                _ if self.last_rollback_and_rank() != past => {}
                Ok(receipt) if receipt.outcomes()[0].is_success() => {
                    return Ok((Fence { since, number }, receipt));
                }
                Ok(receipt) => return Err(Error::Rejected { outcome: receipt.outcomes()[0] }),
                Err(error) if error.is_refusal(Cause::Expired) && standing().await?.fence > fence => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The generation that the last rollback began, and a rank that is higher than that of any chain which the newest recovery has given up.
    fn last_rollback_and_rank(&self) -> (Option<GenerationMark>, u64) {
        let epochs = self.epochs();
        let rollback = epochs.handoffs().iter().rfind(|its| its.rollback().is_some());
        let newest = epochs.handoffs().recoveries().next_back();
        let attempt = newest.and_then(|its| its.certificate.statement.slot.round.attempt());
        (
            rollback.and_then(Handoff::generation_begun).map(|its| its.mark()),
            attempt.map_or(0, |its| u64::from(its) + 1),
        )
    }

    /// These `terms` for a signing in `generation`. With a fence, they name a generation in which that stood, or else none for
    /// the first. They keep it if a rollback has come since, so that no block includes the signing.
    pub(crate) fn terms_in(&self, generation: Generation, terms: Terms) -> Terms {
        let mut mark = generation.mark();
        if terms.fence.is_some() && terms.generation != Some(mark) {
            let (epochs, first) = (self.epochs(), Generation::first(self.network_id()));
            let own = terms.generation.unwrap_or(first.mark());
            let has_lasted = |last: &Header| {
                epochs
                    .handoffs()
                    .iter()
                    .all(|its| its.rollback().is_none() || its.header.height < last.height)
            };
            if !matches!(epochs.place_of(own), GenerationPlace::Earlier { last } if has_lasted(last)) {
                mark = own;
            }
        }
        Terms { generation: Some(mark), ..terms }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn numbers(rank: u64) -> HashSet<u64> {
        (0..CHOICES).map(|choice| number_after(1 << 50, rank, choice)).collect()
    }

    /// Each as the text that its caller keeps.
    fn fences(since: Option<u8>, numbers: impl IntoIterator<Item = u64>) -> HashSet<String> {
        let since = since.map(|byte| GenerationMark([byte; 8]));
        numbers.into_iter().map(|number| Fence { since, number }.to_string()).collect()
    }

    #[test]
    fn no_number_comes_back_after_a_recovery_even_if_the_time_stands_still() {
        let mut seen = numbers(0);
        assert!((0..12).flat_map(|earlier| numbers(1 + (earlier << 12))).all(|number| seen.insert(number)));
        assert!(numbers(0).iter().all(|number| *number > 1 << 50));
    }

    /// That release calls `number_after` with the fence itself.
    #[test]
    fn no_raise_of_release_0_8_0_passes_a_guarded_fence() {
        for fence in (GUARDED_FENCES.start..).take(RANKS as usize) {
            assert!(number_after(fence, RANKS - 1, CHOICES - 1) <= fence + least_fence_step(fence));
        }
    }

    #[test]
    fn two_recoveries_of_one_rank_give_the_same_number_once_in_65536_times() {
        assert_eq!(numbers(1).len(), 65_536);
    }

    #[test]
    fn unrelated_recoveries_share_no_fence() {
        assert!(fences(Some(1), numbers(1)).is_disjoint(&fences(Some(2), numbers(1))));
    }

    /// That release took any of the 65,536 numbers above the time or the fence, whichever was higher.
    #[test]
    fn no_fence_of_release_0_7_0_comes_back_after_a_rollback() {
        let old = fences(None, (1..=1 << 16).map(|step| (1 << 50) + step));
        assert!(fences(Some(1), numbers(1)).is_disjoint(&old));
    }

    #[test]
    fn a_fence_is_read_as_it_is_printed() {
        for fence in
            [Fence::from(0), u64::MAX.into(), Fence { since: Some(GenerationMark([0xff; 8])), number: 7 }]
        {
            assert_eq!(fence.to_string().parse(), Ok(fence));
            assert_eq!(format!("\"{fence}\"").parse(), Ok(fence));
        }
        assert_eq!(Fence::from(7).to_string(), "7");
        assert!(["", "-1", "1e30", "18446744073709551616"].iter().all(|text| text.parse::<Fence>().is_err()));
    }
}
