//! The model's rules for deals.

use std::collections::BTreeMap;

use foldhash::HashMap;
use switchyard_types::{
    AccountId, CurrencyId, Deal, DealId, DealState, Height, HoldKind, HoldRecord, Outcome, Party, Timestamp,
    Transfer, share_id,
};

use super::{Model, Ruling, Step, refuse_if};

/// A deal in which some party has acted.
#[derive(Clone, Debug, Default)]
pub struct DealProgress {
    pub until: Timestamp,
    /// The block in which it has settled or been cancelled. It expires by the time alone.
    pub end: Option<(DealState, Height)>,
    /// Each party that has joined, with the block in which it did.
    pub joined: BTreeMap<AccountId, Height>,
    /// The debits that are held for it now. A party that only gains has one of zero.
    pub debits: BTreeMap<AccountId, u64>,
    /// It is from before a rollback, so nobody can join it any more.
    pub has_lapsed: bool,
}

/// The deals among the `open` records. A deal that has only shares left has failed, so its deadline counts as past.
pub(super) fn under_way(open: &[HoldRecord]) -> HashMap<DealId, DealProgress> {
    let mut deals = HashMap::<DealId, DealProgress>::default();
    for record in open {
        match record.kind {
            HoldKind::Hold { .. } => {}
            HoldKind::Deal { .. } => deals.entry(record.id).or_default().until = record.until,
            HoldKind::Share { account, amount } => {
                deals.entry(share_id(record.id, account)).or_default().add(account, amount, record.placed)
            }
        }
    }
    deals
}

impl DealProgress {
    fn add(&mut self, party: AccountId, debit: u64, height: Height) {
        self.joined.insert(party, height);
        self.debits.insert(party, debit);
    }
}

impl Model {
    pub(super) fn join(&mut self, step: Step, deal: &Deal) -> Ruling {
        let party = step.transfer.from;
        self.check_open(step, deal)?;
        let has_joined =
            self.deals.get(&step.id).is_some_and(|progress| progress.joined.contains_key(&party));
        refuse_if(has_joined, Outcome::AlreadyJoined)?;
        refuse_if(self.deals.get(&step.id).is_some_and(|its| its.has_lapsed), Outcome::Lapsed)?;
        self.check_parties(deal)?;
        let debit = deal.party(party).ok_or(Outcome::UnknownAccount)?.net.min(0).unsigned_abs() as u64;
        refuse_if(self.account(party)?.balance < debit, Outcome::InsufficientFunds)?;
        self.check_room(step, deal.until)?;

        self.reserve(party, debit);
        let progress = self.progress(step, deal);
        progress.add(party, debit, step.block.height);
        if progress.joined.len() < deal.parties.len() {
            return Ok(Outcome::Held);
        }
        progress.end = Some((DealState::Settled, step.block.height));
        std::mem::take(&mut progress.debits).into_iter().for_each(|(party, debit)| self.free(party, debit));
        for Party { account, net } in &deal.parties {
            let balance = &mut self.account_mut(*account).balance;
            *balance = (i128::from(*balance) + net) as u64;
        }
        Ok(Outcome::Settled)
    }

    pub(super) fn cancel(&mut self, step: Step, deal: &Deal) -> Ruling {
        self.check_open(step, deal)?;
        deal.party(step.transfer.from).ok_or(Outcome::UnknownAccount)?;
        self.check_resumed(step.transfer.from)?;
        if !self.deals.contains_key(&step.id) {
            self.check_room(step, deal.until)?;
        }
        self.progress(step, deal).end = Some((DealState::Cancelled, step.block.height));
        Ok(Outcome::Released)
    }

    /// The ledger's own release of a debit. While the deal can still settle, the money must stay held.
    pub(super) fn release_share(&mut self, step: Step) -> Ruling {
        let &Transfer { from, to, amount, .. } = step.transfer;
        let progress = self.deals.get_mut(&step.id).ok_or(Outcome::UnknownHold)?;
        refuse_if(from != to || progress.debits.get(&from) != Some(&amount), Outcome::UnknownHold)?;
        refuse_if(progress.end.is_none() && step.block.time <= progress.until, Outcome::Held)?;
        progress.debits.remove(&from);
        self.free(from, amount);
        Ok(Outcome::Released)
    }

    fn progress(&mut self, step: Step, deal: &Deal) -> &mut DealProgress {
        self.deals.entry(step.id).or_insert(DealProgress { until: deal.until, ..DealProgress::default() })
    }

    fn check_open(&self, step: Step, deal: &Deal) -> Result<(), Outcome> {
        use Outcome::*;
        step.check_remembered(deal.until)?;
        match self
            .deals
            .get(&step.id)
            .filter(|progress| progress.until == deal.until)
            .map(|progress| progress.end)
        {
            Some(Some((DealState::Settled, _))) => Err(AlreadySettled),
            Some(Some(_)) => Err(AlreadyCancelled),
            None if self.has_gaps && matches!(step.found, AlreadySettled | AlreadyCancelled) => {
                Err(step.found)
            }
            _ => refuse_if(step.block.time > deal.until, DeadlinePassed),
        }
    }

    fn check_parties(&mut self, deal: &Deal) -> Result<(), Outcome> {
        let accounts: Vec<_> =
            deal.parties.iter().map(|party| self.account(party.account)).collect::<Result<_, _>>()?;
        refuse_if(accounts.iter().any(|account| account.frozen), Outcome::Frozen)?;
        let mut sums = BTreeMap::<CurrencyId, i128>::new();
        for (account, party) in accounts.iter().zip(&deal.parties) {
            *sums.entry(account.currency).or_default() += party.net;
        }
        refuse_if(sums.values().any(|sum| *sum != 0), Outcome::Unbalanced)?;
        refuse_if(accounts.iter().any(|account| self.currency_of(*account).paused), Outcome::Paused)?;
        deal.parties.iter().try_for_each(|party| self.check_resumed(party.account))
    }
}
