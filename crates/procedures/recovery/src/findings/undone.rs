//! What a rollback takes back beside payments: account numbers, other recoveries, keys and switches.
//!
//! The commands print what the validators know of a rollback, and each approval signs it:
//!
//! | Line | Meaning |
//! |---|---|
//! | `accounts` | Accounts that were opened later are gone. Their numbers are retired, up to 65,536 beyond the highest that a validator remembers. |
//! | `room` | This many numbers are left for good, and those below them take this much memory, retired or not. |
//! | `numbers` | Each member must check that it has never been given the next account number or a higher one. |
//! | `orders` | Later orders and motions are undone, but for those that are `kept`. |
//! | `kept` | The recovery's block restores this key, record or freeze, or has this member retire again. |
//! | `supersedes` | Earlier recoveries began these generations, and their chains are given up whole. |
//! | `SEAT` | This leaver has its seat again, since the drafter gave `--keep-seat`. |
//! | `forgery` | Only replaced keys have certified the last kept blocks, and only these members hold them. |
//! | `members` | A change of members is undone, so a quorum of each listed set must approve. |
//! | `seats` | So many members are left once the leavers have retired again. |
//! | `protocol` | A switch is undone, and this protocol runs again. |
//! | `switch` | This switch is pending, even if it was cancelled later. |

use std::collections::BTreeSet;

use switchyard_types::{
    ACCOUNTS_MAX, Account, Decision, EpochChain, FaultModel, Frontier, Handoff, Role, Rollback, Salvage,
    Undone, ValidatorId, encode,
};
use switchyard_user_io::Failure;

use super::{Findings, sealed_headers};
use crate::ROLLBACK_VERSION_MIN;

/// So many account numbers are retired beyond the highest that a validator remembers. A record of an earlier
/// release, or one that came back with an image of its machine, may lack the last few.
pub(super) const ACCOUNTS_UNSEEN: u32 = 1 << 16;
/// The word of fewer validators than can lie, or a drafter's guess, retires no more than this.
pub(super) const ACCOUNTS_ON_HEARSAY_MAX: u32 = 1 << 20;

impl Findings {
    pub(super) fn undone(&self, base: Frontier) -> Undone {
        let (committee, furthest) = (self.signers.committee(), self.lost.last());
        // Every checkpoint holds these, so a later rollback goes past their numbers even if no validator remembers them.
        let handoffs = || self.lost.iter().flat_map(|lost| self.epochs.missed_recoveries(lost));
        let passed = |chain: &EpochChain| chain.handoffs().generations_passed().collect::<BTreeSet<_>>();
        let sealed = self.sealed_rollbacks();
        let superseded = sealed.iter().flat_map(|rollback| rollback.supersedes.iter().copied());
        let known: BTreeSet<_> = self.lost.iter().flat_map(passed).collect();
        // Validators build on a sealed rollback only if all of its generations are named again, even those that are passed.
        let generations: BTreeSet<_> = known
            .difference(&passed(&self.epochs))
            .copied()
            .chain(superseded)
            .chain(self.generations_left_out(base))
            .collect();
        let protocol = (self.certified.next_epoch.as_ref())
            .map_or(self.epochs.protocol_of(&self.certified), |next| &next.protocol);
        let replaced = |role| {
            let differs = |member: &ValidatorId| {
                let kept = self.epochs.keys(role)[member.index()];
                self.lost
                    .iter()
                    .any(|lost| lost.keys(role).get(member.index()).is_some_and(|key| *key != kept))
                    || self.keys_waiting(role).any(|(its, _)| its == *member)
            };
            committee.validators().filter(differs).collect()
        };
        let mut member_sets =
            Vec::from_iter(self.lost.iter().flat_map(|lost| lost.member_sets_beyond(&self.epochs, &base)));
        member_sets.sort_by_cached_key(encode);
        member_sets.dedup();
        // A chain that has itself undone an admission has only a placeholder for that member's key.
        let key_of = |number: usize| {
            let keys = self
                .lost
                .iter()
                .filter_map(|lost| Some((lost.operators().len(), *lost.operators().get(number)?)));
            keys.max_by_key(|(members, key)| (*key != Account::RETIRED.key, *members)).map(|(_, key)| key)
        };
        let undone = Undone {
            next_account: handoffs()
                .map(Handoff::next_account)
                .chain(sealed.iter().map(|rollback| rollback.next_account))
                .fold(self.accounts_believed(), u32::max)
                .min(ACCOUNTS_MAX),
            next_member: handoffs()
                .filter_map(Handoff::rollback)
                .chain(sealed.iter().cloned())
                .map(|rollback| rollback.next_member)
                .chain(self.lost.iter().map(|lost| lost.current().committee().numbers() as u16))
                .fold(committee.numbers() as u16, u16::max),
            generations: generations.into_iter().collect(),
            crash_epoch: self.gives_up_crash_epoch(base),
            protocol: furthest
                .filter(|lost| lost.current().config.protocol != protocol)
                .map(|_| protocol.into()),
            validator_keys: replaced(Role::Validator),
            operator_keys: replaced(Role::Operator),
            switch: self.certified.pending_switch.clone(),
            version: (self.lost.iter().filter_map(|lost| lost.version_beyond(&self.epochs, &base)))
                .chain(sealed.iter().filter_map(|rollback| rollback.version))
                .chain([self.signers.version, ROLLBACK_VERSION_MIN])
                .max(),
            member_sets,
            newcomers: (committee.numbers()..).map_while(key_of).collect(),
            salvage: Salvage::default(),
            sealed: Some(self.sealed_under(base)),
            sole_holders: self.sole_holders(),
            kept_seats: Vec::new(),
        };
        self.with_salvage(undone, base)
    }

    pub(super) fn liars(&self) -> usize {
        if self.signers.model == FaultModel::Crash { 0 } else { self.signers.committee().liars_max() }
    }

    /// The half-sealed rollbacks that an honest validator is among the sealers of, so that the members have approved them.
    /// Validators build on one only for a decision that takes back as much.
    pub(super) fn sealed_rollbacks(&self) -> Vec<Rollback> {
        let sealers = self.views.iter().filter(|view| self.frontier_of(view).is_some());
        let rollback_of = |view| sealed_headers(view).next()?.next_epoch?.recovery()?.rollback;
        let rollbacks: Vec<_> = sealers.filter_map(rollback_of).collect();
        rollbacks
            .iter()
            .filter(|rollback| rollbacks.iter().filter(|its| its == rollback).count() > self.liars())
            .cloned()
            .collect()
    }

    /// The chains that the file of a decision carries. Members compare the kept one with their checkpoints, and may be
    /// unable to learn the lost ones from the validators.
    pub fn chains_to_show(&self) -> impl Iterator<Item = &EpochChain> {
        self.lost.iter().chain([&self.epochs]).filter(|its| !its.handoffs().is_empty())
    }

    pub(super) fn gives_up_crash_epoch(&self, base: Frontier) -> bool {
        self.lost.iter().any(|lost| lost.is_in_a_crash_epoch_beyond(&self.epochs, &base))
    }

    /// The most accounts that a validator has known of, as far as it is believed.
    fn accounts_believed(&self) -> u32 {
        let liars_max = self.signers.committee().liars_max();
        let sure = self.accounts.get(liars_max).or(self.accounts.last()).copied().unwrap_or_default();
        self.accounts.first().map_or(0, |most| sure.saturating_add(ACCOUNTS_ON_HEARSAY_MAX).min(*most))
    }

    /// Why only the members can know which account numbers the lost blocks have given out, if that is so.
    pub(super) fn doubt_of_numbers(&self, decision: &Decision) -> Option<String> {
        let most = self.accounts.first().copied().unwrap_or_default();
        let doubt = if !self.past_remembered_under.contains(&self.model_after(decision.base)) {
            "too few validators have their own disks or their files `epochs` to know which account numbers were given out"
                .into()
        } else if most > self.accounts_believed() {
            format!("a validator says that there were {most} accounts, and too few bear that out")
        } else {
            return None;
        };
        decision.accepts_loss.then_some(doubt)
    }

    /// For a decision for which the members have named no next account.
    pub fn require_numbers_known(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(doubt) = self.doubt_of_numbers(decision) else { return Ok(()) };
        let message = format!(
            "{doubt}, so a new account could get an undone one's number, and its payments. Bring back more validators. If \
             none can come back, ask every member for the highest account number that it has ever been given, on any chain, \
             and propose with --next-account above all of those"
        );
        Err(Failure::not_now("may_reuse_accounts", message).with("no_answer", self.silent()))
    }

    /// Refuses a decision that retires numbers far beyond those that the validators know of, or the user's `highest`.
    pub fn require_numbers_spared(&self, decision: &Decision, highest: Option<u32>) -> Result<(), Failure> {
        let (known, next) = (
            self.undone(decision.base).next_account.max(highest.unwrap_or_default()),
            decision.undone.next_account,
        );
        if let Some(highest) = highest.filter(|&highest| decision.accepts_loss && next <= highest) {
            let message = format!(
                "account {highest} would be given out again, since the next would be number {next}. Propose with a \
                 --next-account just above it"
            );
            return Err(Failure::input("reuses_accounts", message));
        }
        if next <= known.saturating_add(ACCOUNTS_ON_HEARSAY_MAX) {
            return Ok(());
        }
        let message = format!(
            "the next account would be number {next}, and none above {known} is known to have been given out. Those \
             between would be used up for good, and fill every validator's memory. Propose with a --next-account just \
             above the members' highest number. If that really is so high, name it with --highest-account"
        );
        Err(Failure::input("wastes_accounts", message))
    }
}
