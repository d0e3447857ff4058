//! Deals: payments among several parties, which the last to join settles all at once.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_types::limits::{END_REMEMBERED, HOLD_LIFE_MAX};
use switchyard_types::{
    AccountId, CurrencyId, Deal, DealId, DealState, Generation, Height, HoldKind, HoldRecord, Line,
    Operation, Outcome, Party, SubmissionError, Terms, Timestamp, Transfer, share_id,
};

use crate::link::Link;
use crate::records::{self, Records};
use crate::setback::Setback;
use crate::witness::{Backing, unproved};
use crate::{Answered, Cause, Client, Error, Holder, Job, Keys, Movement, ProvedLine};

/// The search for a forgotten deal begins with so many blocks, and reads the movements of so many parties at a time.
const SEARCH_BLOCKS_MIN: u64 = 4;
const SEARCHES_AT_ONCE: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DealStatus {
    pub state: DealState,
    /// While it is open: the parties that have joined, each with the block in which it did.
    pub joined: Vec<(AccountId, Height)>,
    /// The block that has ended it. There may be none if it has expired.
    pub ended: Option<Height>,
}

impl DealStatus {
    /// Whether the deal is open, and holds the debit of `party`.
    pub fn has_joined(&self, party: AccountId) -> bool {
        self.joined.iter().any(|(joined, _)| *joined == party)
    }
}

impl Client {
    /// A new deal among `parties`, in any order. It sends nothing, but checks that their accounts exist, and that their
    /// amounts add up to zero in each currency. Store it before anyone joins: a second call makes another deal.
    /// An institution cannot read the other accounts, so only its join shows such a mistake.
    pub async fn make_deal(&self, mut parties: Vec<Party>, until: Timestamp) -> Result<Deal, Error> {
        parties.sort_by_key(|party| party.account);
        let deal = Deal { nonce: rand::random(), until, parties };
        require_form(&deal)?;
        if self.is_institution() {
            return Ok(deal);
        }
        let mut sums = [0; 1 << u8::BITS];
        for (party, currency) in deal.parties.iter().zip(self.deal_currencies(&deal).await?) {
            sums[usize::from(currency.0)] += party.net;
        }
        let reason = "a deal's amounts must add up to zero in each currency";
        sums.iter()
            .all(|sum| *sum == 0)
            .then_some(deal)
            .ok_or(SubmissionError::Inconsistent { reason }.into())
    }

    /// The currency of each party's amount.
    pub async fn deal_currencies(&self, deal: &Deal) -> Result<Vec<CurrencyId>, Error> {
        let ids: Vec<_> = deal.parties.iter().map(|party| party.account).collect();
        let accounts = self.accounts(&ids, None, crate::Proofs::Checked).await?.accounts;
        Ok(accounts.iter().map(|account| account.currency).collect())
    }

    /// The deal's latest state. If its deadline is long past and it has no record, the parties' movements are searched, since
    /// version 4 forgot some ends. Fails with [`Error::UnknownHold`] if no line of it is found within the timeout.
    pub async fn deal(&self, deal: &Deal) -> Result<DealStatus, Error> {
        require_form(deal)?;
        let (mut status, is_proved) = self.deal_record(deal).await?;
        if let Some(word) = status.as_ref().filter(|word| word.state != DealState::Open)
            && self.only.is_some()
            && !is_proved
        {
            let is_its_end = |end: ProvedLine| {
                matches!(end.line().detail.operation, Operation::Cancel(_))
                    == (word.state == DealState::Cancelled)
            };
            if !self.hasty().deal_receipt(deal, word).await.is_ok_and(|end| end.is_some_and(is_its_end)) {
                (status, _) = self.unbound().deal_record(deal).await.map_err(unproved)?;
            }
        }
        if status.is_none() {
            let (everyone, generation) = (self.unbound(), self.generation());
            let search = tokio::time::timeout(self.timeout, Box::pin(everyone.forgotten_deal(deal))).await;
            status = search.ok().and_then(Result::ok).flatten().filter(|_| self.generation() == generation);
        }
        status.ok_or(Error::UnknownHold { id: deal.id() })
    }

    /// Searches backwards from the deadline, after which no line succeeds. None follows the one that ends the deal either, so
    /// the last shows how it has ended. A cancellation is among the movements of its own party only.
    async fn forgotten_deal(&self, deal: &Deal) -> Result<Option<DealStatus>, Error> {
        let (id, newest) = (deal.id(), self.latest_header().await?);
        let (mut last, mut reach) =
            (self.height_before(deal.until.next(), &newest).await?.0, SEARCH_BLOCKS_MIN);
        // If that block is pruned, the search ends where the blocks do.
        let opening = Timestamp(deal.until.0.saturating_sub(HOLD_LIFE_MAX.as_micros() as u64));
        let floor = self.hasty().height_before(opening, &newest).await.unwrap_or_default().0;
        while last > floor {
            let span = Height(last.saturating_sub(reach).max(floor) + 1)..=Height(last);
            let searches =
                Vec::from_iter(deal.parties.iter().map(|its| self.last_act(id, its.account, span.clone())));
            let (mut acts, mut expiry) = (stream::iter(searches).buffered(SEARCHES_AT_ONCE), None);
            while let Some(act) = acts.try_next().await? {
                match act {
                    Some(DealStatus { ended: Some(_), .. }) => return Ok(act),
                    _ => expiry = expiry.or(act),
                }
            }
            if expiry.is_some() {
                return Ok(expiry);
            }
            (last, reach) = (span.start().0 - 1, 2 * reach);
        }
        Ok(None)
    }

    /// The end that the deal `id` has if nothing has followed the last of its lines among these movements of `party`.
    async fn last_act(
        &self,
        id: DealId,
        party: AccountId,
        span: RangeInclusive<Height>,
    ) -> Result<Option<DealStatus>, Error> {
        let mut status = None;
        let look = |one: Movement| {
            let (state, ended) = match (&one.line.detail.operation, one.outcome) {
                _ if one.hold != Some(id) => return,
                (Operation::Join(_), Outcome::Held) => (DealState::Expired, None),
                (Operation::Join(_), Outcome::Settled) => (DealState::Settled, Some(one.header.height)),
                (Operation::Cancel(_), Outcome::Released) => (DealState::Cancelled, Some(one.header.height)),
                _ => return,
            };
            status = Some(DealStatus { state, joined: Vec::new(), ended });
        };
        self.movements(Holder::Account(party), span, look).await.map(|()| status)
    }

    /// Also says whether the answer has a proof.
    async fn deal_record(&self, deal: &Deal) -> Result<(Option<DealStatus>, bool), Error> {
        let (client, shared) = (self.for_accounts(deal.parties.len()), Arc::new(deal.clone()));
        let read = || client.latest_or_agreed(|client, link, floor| ask(client, link, shared.clone(), floor));
        let mut status = read().await?;
        // An idle network makes no block for the deadline of a deal that nobody has joined.
        if status.0.as_ref().is_some_and(|status| status.state == DealState::Open)
            && self.id_time() > deal.until
            && self.hasty().close_period(Timestamp(deal.until.0 + 1)).await.is_ok()
        {
            status = read().await?;
        }
        Ok(status)
    }

    /// Joins as `party`, which holds its debit. The outcome is [`Outcome::Held`] until the last party has joined. Call it
    /// again after any error or refusal: a party joins only once.
    pub async fn join_deal(&self, keys: &dyn Keys, deal: &Deal, party: AccountId) -> Result<Answered, Error> {
        self.act_in(keys, deal, party, DealState::Settled).await
    }

    /// Ends a deal that has not settled, as any `party`. It is a repeat if that or another party has cancelled it before.
    pub async fn cancel_deal(
        &self,
        keys: &dyn Keys,
        deal: &Deal,
        party: AccountId,
    ) -> Result<Answered, Error> {
        self.act_in(keys, deal, party, DealState::Cancelled).await
    }

    /// The line that has settled or cancelled the deal, if one has. It shows every party's amount.
    pub async fn deal_receipt(&self, deal: &Deal, status: &DealStatus) -> Result<Option<ProvedLine>, Error> {
        let Some(height) = status.ended.filter(|_| status.state != DealState::Expired) else {
            return Ok(None);
        };
        self.line_in(height, deal.id(), |line, outcome| {
            outcome == Outcome::Settled || matches!(line.detail.operation, Operation::Cancel(_))
        })
        .await
    }

    /// Does what `account` can towards the `aim`, unless that has been done.
    async fn act_in(
        &self,
        keys: &dyn Keys,
        deal: &Deal,
        account: AccountId,
        aim: DealState,
    ) -> Result<Answered, Error> {
        let party = deal
            .party(account)
            .ok_or(SubmissionError::Inconsistent { reason: "the account is no party to the deal" })?;
        let (status, generation) = (self.deal(deal).await?, self.generation());
        if let Some(done) = self.acted_before(deal, &status, account, aim).await {
            return Ok(done);
        }
        if aim == DealState::Settled {
            self.require_no_lost_cancellation(&status)?;
        }
        let (operation, amount) = match aim {
            DealState::Settled => (Operation::Join(deal.clone().into()), party.debit()),
            _ => (Operation::Cancel(deal.clone().into()), 0),
        };
        let line =
            Line::new(operation, Transfer { from: account, to: account, amount, reference: String::new() });
        let sent = match self.past_refused_tries(|| self.send_act(generation, keys, deal, line.clone())).await
        {
            // What was read above may have been undone, and what was sent may have been kept.
            _ if self.generation() != generation => {
                return match Box::pin(self.act_in(keys, deal, account, aim)).await {
                    Err(error) if !error.is_refusal(Cause::Conflict) => Err(records::unread(error)),
                    answer => answer,
                };
            }
            sent => sent?,
        };
        if sent.outcome.is_success() {
            return Ok(sent);
        }
        let status = self.deal(deal).await.map_err(records::unread)?;
        Ok(self.acted_before(deal, &status, account, aim).await.unwrap_or(sent))
    }

    async fn send_act(
        &self,
        generation: Generation,
        keys: &dyn Keys,
        deal: &Deal,
        line: Line,
    ) -> Result<Answered, Error> {
        // The name only makes version 4 keep the deal's end for good. A refusal uses it up, so each attempt has its own.
        let job =
            Job::new(format!("deal {:.32} {:016x}", deal.id().to_string(), rand::random::<u64>()), [line]);
        let payment = match self.pay_in(generation, &Default::default(), keys, &job).await {
            Err(error) if error.is_refusal(Cause::OutOfNames) => {
                let unnamed = self.sign_with(Terms::of(generation), keys, None, job.action().clone()).await?;
                return self.submit(&unnamed, None).await.map(Answered::by);
            }
            payment => payment?,
        };
        let outcome = payment.outcome();
        Ok(payment.receipt.map_or(Answered { outcome, repeat: false, line: None, lack: None }, Answered::by))
    }

    /// A rollback that keeps a party's join may have undone its cancellation, and the debts may have been settled in another way.
    /// The ledger refuses such a join too, but only after a rollback in version 4 or later.
    fn require_no_lost_cancellation(&self, status: &DealStatus) -> Result<(), Error> {
        let last_rollback = self
            .epochs()
            .handoffs()
            .iter()
            .rfind(|its| its.rollback().is_some())
            .map(|its| its.header.height);
        if status.joined.iter().all(|(_, joined)| Some(*joined) > last_rollback) {
            return Ok(());
        }
        let detail = "the deal was open before an accepted rollback, which may have undone its cancellation, so it was not joined. \
                      Cancel it, and make a new deal for whatever is still owed";
        Err(Error::Refused { cause: Cause::Conflict, detail: detail.into() })
    }

    async fn acted_before(
        &self,
        deal: &Deal,
        status: &DealStatus,
        account: AccountId,
        aim: DealState,
    ) -> Option<Answered> {
        let hasty = self.hasty();
        let joined = status.joined.iter().find(|(party, _)| *party == account && aim == DealState::Settled);
        let (outcome, line) = match (status.state, joined) {
            (DealState::Open, None) => return None,
            (DealState::Open, Some(&(_, height))) => (
                Outcome::Held,
                hasty.line_in(height, deal.id(), move |line, _| line.actor() == account).await,
            ),
            (DealState::Settled, _) if aim == status.state => {
                (Outcome::Settled, hasty.deal_receipt(deal, status).await)
            }
            (DealState::Cancelled, _) if aim == status.state => {
                (Outcome::Released, hasty.deal_receipt(deal, status).await)
            }
            (DealState::Settled, _) => (Outcome::AlreadySettled, Ok(None)),
            (DealState::Cancelled, _) => (Outcome::AlreadyCancelled, Ok(None)),
            (DealState::Expired, _) => (Outcome::DeadlinePassed, Ok(None)),
        };
        Some(Answered::before(outcome, line))
    }
}

fn require_form(deal: &Deal) -> Result<(), SubmissionError> {
    deal.is_well_formed().then_some(()).ok_or(SubmissionError::Inconsistent { reason: Deal::FORM })
}

async fn ask(
    client: Client,
    link: Arc<Link>,
    deal: Arc<Deal>,
    floor: Height,
) -> Result<Backing<(Option<DealStatus>, bool)>, Setback> {
    let id = deal.id();
    let shares = deal.parties.iter().map(|party| share_id(id, party.account));
    let ids: Vec<_> = std::iter::once(id).chain(shares).collect();
    Ok(match judge(&deal, &records::ask(&client, &link, (&ids, Some(&deal)), floor).await?)? {
        Backing::Proof(status) if !client.is_institution() => Backing::Proof((status, true)),
        Backing::Proof(status) | Backing::Word(status) => Backing::Word((status, false)),
    })
}

fn judge(
    deal: &Deal,
    Records { time, proved, end, .. }: &Records,
) -> Result<Backing<Option<DealStatus>>, Setback> {
    let backing = if proved[0].is_some() { Backing::Proof } else { Backing::Word };
    let (state, count, ended) = match proved[0].or(*end) {
        Some(HoldRecord { kind: HoldKind::Deal { state, joined, .. }, ended, .. }) => (state, joined, ended),
        None if *time - deal.until <= END_REMEMBERED => (DealState::Open, 0, None),
        _ => return Ok(backing(None)),
    };
    // Its record and its shares may end in different blocks, but nobody can join once a block is past the deadline.
    let state = if state == DealState::Open && *time > deal.until { DealState::Expired } else { state };
    let shares = deal.parties.iter().zip(&proved[1..]).filter(|_| state == DealState::Open);
    let joined: Vec<_> =
        shares.filter_map(|(party, share)| Some((party.account, share.as_ref()?.placed))).collect();
    if state == DealState::Open && joined.len() != usize::from(count) {
        return Err(Setback::lie("it leaves out a party that has joined"));
    }
    Ok(backing(Some(DealStatus { state, joined, ended })))
}

#[cfg(test)]
mod tests {
    use switchyard_types::{HoldRoom, ValidatorId};

    use super::*;

    #[test]
    fn no_validator_can_hide_a_party_and_a_forgotten_deal_is_not_expired() {
        let parties =
            [(1, -5), (2, 5)].map(|(account, net)| Party { account: AccountId(account), net }).into();
        let deal = Deal { nonce: [0; 16], until: Timestamp(100), parties };
        let record = |kind| {
            let (id, until, member) = (deal.id(), deal.until, ValidatorId(0));
            let room = HoldRoom { member, is_long: false, is_pooled: true, key: None };
            Some(HoldRecord { id, until, placed: Height(1), ended: None, room, is_named: true, kind })
        };
        let state = |time, proved: [_; 3]| match judge(
            &deal,
            &Records { time, proved: proved.into(), end: None, labels: None },
        ) {
            Ok(Backing::Proof(status)) => ("proof", status.map(|status| status.state)),
            Ok(Backing::Word(status)) => ("word", status.map(|status| status.state)),
            Err(_) => ("lie", None),
        };
        let open = record(HoldKind::Deal { parties: 2, joined: 1, state: DealState::Open });
        let share = record(HoldKind::Share { account: AccountId(1), amount: 5 });
        assert_eq!(state(deal.until, [open, share, None]), ("proof", Some(DealState::Open)));
        assert_eq!(state(deal.until, [open, None, None]), ("lie", None));
        assert_eq!(state(deal.until, [None; 3]), ("word", Some(DealState::Open)));
        assert_eq!(state(deal.until + END_REMEMBERED, [None; 3]), ("word", Some(DealState::Expired)));
        assert_eq!(state(Timestamp(101) + END_REMEMBERED, [None; 3]), ("word", None));
    }
}
