//! Whether a submission enters a block. One that does not leaves no trace in the state.

use std::sync::Arc;

use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX, NAME_LIFETIME};
use switchyard_types::*;

use crate::memo::{Candidate, NameMemo, name_key};
use crate::register::{Key, Stamp};
use crate::state::State;

/// How much the ledger remembers at most. It decides fates, so all validators must have the same.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub ids: u64,
    pub names_per_member: u32,
}

impl Default for Capacity {
    /// An id lives for 65 seconds, so this carries 369,000 submissions a second.
    fn default() -> Self {
        Self { ids: 24_000_000, names_per_member: 1_000_000 }
    }
}

/// Leave to include a submission.
pub struct Admission {
    name: Option<NameMemo>,
}

impl State {
    /// A retry learns of its first inclusion even if it has since become late or lost its authority.
    pub fn admit(&self, candidate: &Candidate, now: Timestamp) -> Result<Admission, Fate> {
        let content = &candidate.submission.content;
        let authority = self.authorise(&candidate.submission);
        let name = candidate.name_memo(authority.unwrap_or_default());
        let clash = self.clash(candidate, name.as_ref());
        if let Some(duplicate @ Fate::Duplicate { .. }) = clash {
            return Err(duplicate);
        }
        if now > content.id.time() + ID_LATE_MAX {
            return Err(Fate::Late);
        }
        if now + ID_EARLY_MAX < content.id.time() {
            return Err(Fate::Early);
        }
        authority?;
        if let Some(conflict) = clash {
            return Err(conflict);
        }
        if let Some(name) = &name {
            self.admit_name(content, name)?;
        }
        if self.ids.extent().len() >= self.charter.capacity.ids {
            return Err(Fate::Full);
        }
        Ok(Admission { name })
    }

    /// The member that answers for the submission, if its key owns all that it acts on.
    fn authorise(&self, submission: &Submission) -> Result<ValidatorId, Fate> {
        let listed = |keys: &[PublicKey], member: ValidatorId| {
            if keys.get(member.index()) == Some(&submission.key) {
                Ok(member)
            } else {
                Err(Fate::Unauthorised)
            }
        };
        match &submission.content.action {
            Action::Member { member, .. } => listed(self.operators(), *member),
            Action::Rejoin(rejoin) => listed(self.governance.validators(), rejoin.validator),
            Action::Upgrade { validator, .. } => listed(self.governance.validators(), *validator),
            Action::Transfers(transfers) => {
                let holder = |transfer: &Transfer| match self.accounts.get(transfer.from) {
                    Some(payer) if payer.key == submission.key => Ok(payer.member),
                    Some(_) => Err(Fate::Unauthorised),
                    None => Err(Fate::UnknownPayer),
                };
                let member = holder(&transfers[0])?;
                transfers[1..].iter().try_for_each(|transfer| holder(transfer).map(drop))?;
                Ok(member)
            }
        }
    }

    /// The fate that an earlier use of the id, or else of the name, gives it.
    fn clash(&self, candidate: &Candidate, name: Option<&NameMemo>) -> Option<Fate> {
        let fate = |same_contents, stamp: Stamp| match same_contents {
            true => Fate::Duplicate { first: stamp.height },
            false => Fate::Conflict { first: stamp.height },
        };
        if let Some((first, stamp)) = self.ids.find(&candidate.id_key, &self.ids.extent()) {
            return Some(fate(*first == candidate.id_memo(), stamp));
        }
        let name = name?;
        let (first, stamp) = self.name_in_force(name.key(), &candidate.submission.content.id)?;
        Some(fate(first.has_same_contents(name), stamp))
    }

    /// A name lapses by the time in the asker's id, not by block time. Otherwise a rerun that was called a
    /// duplicate just before the lapse could be ordered again just after it, and pay twice.
    fn name_in_force(&self, key: &Key, id: &SubmissionId) -> Option<(NameMemo, Stamp)> {
        let (memo, stamp) = self.names.find(key, &self.names.extent())?;
        (id.time() <= stamp.time + NAME_LIFETIME).then_some((NameMemo(*memo), stamp))
    }

    fn admit_name(&self, content: &Content, memo: &NameMemo) -> Result<(), Fate> {
        if let Some(Name { label, part: part @ 1.., .. }) = &content.name {
            let key = name_key(content.scope(), label, part - 1);
            let (previous, stamp) = self.name_in_force(&key, &content.id).ok_or(Fate::OutOfOrder)?;
            if !previous.has_same_job(memo) {
                return Err(Fate::Conflict { first: stamp.height });
            }
        }
        let has_room = self.names_held[memo.member().index()] < self.charter.capacity.names_per_member;
        if has_room { Ok(()) } else { Err(Fate::Full) }
    }

    /// Uses up the submission's id and name.
    pub fn remember(&mut self, candidate: &Candidate, admission: Admission, stamp: Stamp) {
        self.ids.push(candidate.id_memo(), stamp);
        if let Some(name) = admission.name {
            Arc::make_mut(&mut self.names_held)[name.member().index()] += 1;
            self.names.push(name.0, stamp);
        }
    }

    /// Forgets ids and names that can bear on no submission that is still in its window.
    pub fn forget(&mut self, now: Timestamp) {
        self.ids.forget(now, ID_EARLY_MAX + ID_LATE_MAX);
        for position in self.names.forget(now, NAME_LIFETIME + ID_LATE_MAX) {
            let member = NameMemo(*self.names.memo(position)).member();
            Arc::make_mut(&mut self.names_held)[member.index()] -= 1;
        }
    }
}
