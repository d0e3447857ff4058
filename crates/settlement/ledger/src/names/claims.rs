//! From version 4 on, a payer cannot begin a job under a name that only other jobs have claimed there.
//!
//! A list reads its name once it has claimed. So of a list and a payment without claims, one always sees the other.

use switchyard_types::{
    AccountId, ClaimStanding, Content, Cut, Fate, Height, Name, Offset, Scope, claim_label, claim_standing,
    job_mark, sort_for_claims,
};

use super::BookRecord;
use super::keys::name_key;
use crate::register::Key;
use crate::state::State;

/// Those of a payer's first and second claim, for a name whose claims have these `labels`.
fn keys_of(payer: AccountId, labels: &[String; 2]) -> [Key; 2] {
    labels.each_ref().map(|label| name_key(Scope::Account(payer), label, 0))
}

/// The payers whose first lines of a job the submission holds, and the labels of their claims.
fn beginners(content: &Content) -> Option<(Vec<AccountId>, [String; 2])> {
    let Name { label, cut: Cut::Offsets(offsets), .. } = content.name.as_ref()? else { return None };
    let begins = |((actor, _), offset): (_, &Offset)| match actor {
        Scope::Account(payer) if offset.first == 0 => Some(payer),
        _ => None,
    };
    let payers = Vec::from_iter(content.action.actors().into_iter().zip(offsets).filter_map(begins));
    (!payers.is_empty() && !content.is_claim())
        .then(|| (payers, [0, 1].map(|place| claim_label(label, place))))
}

/// All that [`State::check_claims`] can look up.
pub(super) fn claim_keys(content: &Content) -> impl Iterator<Item = Key> {
    beginners(content)
        .into_iter()
        .flat_map(|(payers, labels)| payers.into_iter().flat_map(move |payer| keys_of(payer, &labels)))
}

impl State {
    /// The job that has made the claim under `key`, and its block.
    fn claimant(&self, key: Key) -> Option<([u8; 8], Height)> {
        match self.book.find(&key)? {
            BookRecord::Cut(record) => Some((record.job, record.cut.height)),
            BookRecord::Old(part) => Some((part.first.job, part.first.height)),
            BookRecord::End(_) => None,
        }
    }

    /// A submission that is its whole job must be ahead of every rival. A part of a list needs only a place at each payer,
    /// since the list may have won at a payer that this part lacks.
    ///
    /// `Conflict` invites a new name, so it is only for a submission that no further claim can let in.
    pub fn check_claims(&self, content: &Content) -> Result<(), Fate> {
        let (Some(name), Some((mut payers, labels))) = (&content.name, beginners(content)) else {
            return Ok(());
        };
        let (own, claims) =
            (job_mark(&name.job), |payer: &_| keys_of(*payer, &labels).map(|key| self.claimant(key)));
        let Some((_, first)) =
            payers.iter().filter_map(|payer| claims(payer)[0]).find(|(job, _)| *job != own)
        else {
            return Ok(());
        };
        sort_for_claims(&name.label, &mut payers);
        let queues = payers.iter().map(|payer| claims(payer).map(|claim| claim.map(|(job, _)| job)));
        let standing = match *name == Name::of_job(&*name.label, &content.action) {
            true => claim_standing(own, queues),
            false => {
                let taken =
                    Vec::from_iter(queues.filter(|queue| queue[0].is_some() && !queue.contains(&Some(own))));
                match taken.iter().any(|queue| queue[1].is_some()) {
                    true => ClaimStanding::Behind,
                    false if taken.is_empty() => ClaimStanding::Ahead,
                    false => ClaimStanding::Undecided,
                }
            }
        };
        match standing {
            ClaimStanding::Ahead => Ok(()),
            ClaimStanding::Undecided => Err(Fate::OutOfOrder),
            ClaimStanding::Behind => Err(Fate::Conflict { first }),
        }
    }
}
