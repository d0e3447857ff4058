//! The orders that open an account, freeze it, give it another key, or raise its key's fence.

use switchyard_types::{
    Account, AccountId, CurrencyId, FormatVersion, HolderCell, INSTITUTION_FENCES, Outcome, PublicKey,
    ReserveCell, Timestamp, ValidatorId, limits,
};

use crate::lines::{Verdict, require};
use crate::register::Stamp;
use crate::state::State;

impl State {
    pub fn open_accounts(
        &mut self,
        (member, key, currency): (ValidatorId, PublicKey, CurrencyId),
        count: u32,
        now: Timestamp,
    ) -> Verdict {
        self.open_accounts_like(member, Account { currency, ..Account::new(member, key, 0) }, count, now)
    }

    /// They draw on the shares of `member`.
    pub fn open_accounts_like(
        &mut self,
        member: ValidatorId,
        account: Account,
        count: u32,
        now: Timestamp,
    ) -> Verdict {
        let Account { key, currency, .. } = account;
        require(self.has_room_for_accounts(member, count, now), Outcome::LedgerFull)?;
        require(self.has_room_for_key(member, &key), Outcome::LedgerFull)?;
        require(!key.is_weak() && !self.is_spent(&key), Outcome::WeakKey)?;
        require(usize::from(currency.0) < self.currencies.len(), Outcome::UnknownCurrency)?;
        self.added.shares.count_accounts(member, count, now);
        Ok(Outcome::Opened(self.accounts.open_by(member, account, count)))
    }

    fn held_at(&self, member: ValidatorId, id: AccountId) -> Result<HolderCell, Outcome> {
        let holder = self.accounts.holder(id).ok_or(Outcome::UnknownAccount)?;
        require(self.sponsor(self.answering_member(holder)) == member, Outcome::NotHeld).map(|()| holder)
    }

    pub fn freeze_account(&mut self, member: ValidatorId, id: AccountId, frozen: bool) -> Verdict {
        let holder = self.held_at(member, id)?;
        self.accounts.holders.set(id.0, HolderCell { frozen, ..holder }.bytes());
        Ok(Outcome::Settled)
    }

    /// A key that takes the place of another needs no room, so members can rotate their keys without end.
    pub fn rekey_account(
        &mut self,
        member: ValidatorId,
        id: AccountId,
        key: PublicKey,
        place: (Stamp, u32),
    ) -> Verdict {
        require(!key.is_weak(), Outcome::WeakKey)?;
        let holder = self.held_at(member, id)?;
        require(!self.is_spent(&key) && !self.is_barred(id, key), Outcome::WeakKey)?;
        let is_last = self.accounts.keys.sponsor_if_last(self.accounts.reserve(holder).key).is_some();
        require(is_last || self.has_room_for_key(member, &key), Outcome::LedgerFull)?;
        let old = self.accounts.get(id).expect("it has a holder");
        self.give_key(id, holder, key);
        if self.follows(FormatVersion::V5) && old.key != key {
            self.record_key_change(id, [old.key, key], place);
        }
        Ok(Outcome::Settled)
    }

    pub fn give_key(&mut self, id: AccountId, holder: HolderCell, key: PublicKey) {
        let reserve = self.accounts.reserve(holder);
        let sponsor = self
            .accounts
            .keys
            .sponsor_if_last(reserve.key)
            .unwrap_or(self.sponsor(self.answering_member(holder)));
        self.accounts.keys.amend(reserve.key, |old| old.accounts -= 1);
        let key = self.accounts.keys.adopt(key, 1, sponsor);
        self.accounts.set_reserve(id, holder, ReserveCell { key, ..reserve });
    }

    /// Of two services that raise a fence to the same number, only the first succeeds.
    pub fn raise_fence(&mut self, id: AccountId, number: u64, place: (Stamp, u32)) -> Verdict {
        let holder = self.accounts.holder(id).ok_or(Outcome::UnknownAccount)?;
        if let (Some(institution), Some(_)) =
            (holder.institution, self.registry().open_record(holder.institution))
        {
            return self.raise_institutions_fence(institution, id, number, place.0.time);
        }
        require(
            !(self.registry().has_institutions() && INSTITUTION_FENCES.contains(&number)),
            Outcome::Lapsed,
        )?;
        let key = self.accounts.reserve(holder).key;
        let fence = self.accounts.keys.get(key).fence;
        let step = if self.follows(FormatVersion::V5) { limits::least_fence_step(fence) } else { 0 };
        require(number > fence + step, Outcome::Lapsed)?;
        self.accounts.keys.amend(key, |cell| cell.fence = number);
        self.record_raise(id, place);
        Ok(Outcome::Settled)
    }
}
