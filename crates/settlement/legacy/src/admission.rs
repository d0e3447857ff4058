//! Whether a submission enters a block. One that does not leaves no trace in the state.

use crate::formats::*;
use crate::memo::{Candidate, NameMemo};
use crate::register::Stamp;
use crate::shares::Turn;
use crate::state::State;

/// Leave to include a submission.
pub struct Admission {
    name: Option<NameMemo>,
    turn: Option<Turn>,
}

impl State {
    /// A retry learns of its first inclusion even if it has since become late or lost its authority.
    pub fn admit(&self, candidate: &Candidate, now: Timestamp) -> Result<Admission, Fate> {
        let content = &candidate.submission.content;
        if content.terms.generation.is_some() {
            return Err(Fate::OtherGeneration);
        }
        let authority = self.authorise(&candidate.submission);
        let name = candidate.name_memo(authority.unwrap_or_default());
        let clash = self.clash(candidate, name.as_ref());
        if let Some(duplicate @ Fate::Duplicate { .. }) = clash {
            return Err(duplicate);
        }
        if now > content.id.time() + ID_LATE_MAX || self.is_outdated(content) {
            return Err(Fate::Late);
        }
        if now + ID_EARLY_MAX < content.id.time() {
            return Err(Fate::Early);
        }
        let member = authority?;
        if let Some(conflict) = clash {
            return Err(conflict);
        }
        if let Action::Member { order: MemberOrder::RekeyValidatorAlone { .. }, .. } = content.action
            && self.governance.is_rekeying_other_than(member, content.id.time())
        {
            return Err(Fate::Crowded);
        }
        if let Some(name) = &name {
            self.admit_name(content, name, now)?;
        }
        Ok(Admission { name, turn: self.admit_id(content, member, now)? })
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
            _ => Err(Fate::Unauthorised),
        }
    }

    /// The fate that an earlier use of the id, or else of the name, gives it.
    fn clash(&self, candidate: &Candidate, name: Option<&NameMemo>) -> Option<Fate> {
        let fate = |same_contents, first| match same_contents {
            true => Fate::Duplicate { first },
            false => Fate::Conflict { first },
        };
        if let Some((first, stamp)) = self.ids.find(&candidate.id_key, &self.ids.extent()) {
            return Some(fate(*first == candidate.id_memo(), stamp.height));
        }
        let name = name?;
        let earlier = self.name_in_force(name.key(), &candidate.submission.content.id)?;
        Some(fate(earlier.contents == name.contents(), earlier.first.height))
    }

    /// Uses up the id and the name of a submission that stands at `index` in its block.
    pub fn remember(
        &mut self,
        candidate: &Candidate,
        admission: Admission,
        stamp: Stamp,
        index: u32,
        outcomes: &[Outcome],
    ) {
        self.ids.push(candidate.id_memo(), stamp);
        if let Some(turn) = admission.turn {
            self.take_turn(turn, stamp);
        }
        if let Some(name) = admission.name {
            self.use_name(&candidate.submission.content, name, stamp, index, outcomes);
        }
    }

    /// Forgets the ids that can bear on no submission that is still in its window.
    pub fn forget_ids(&mut self, now: Timestamp) {
        self.ids.forget(now, ID_EARLY_MAX + ID_LATE_MAX);
    }
}
