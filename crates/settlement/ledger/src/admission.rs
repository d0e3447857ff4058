//! Whether a submission enters a block. One that does not leaves no trace in the state.

use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{
    Account, AccountId, Action, After, Content, EpochConfig, Fate, FormatVersion, ImportStep, LineRef,
    MemberOrder, Outcome, PublicKey, Registry, Scope, Submission, Timestamp, ValidatorId,
};

use crate::governance::Governance;
use crate::memo::id_key;
use crate::names::fate_by_name;
use crate::prepare::Candidate;
use crate::register::Stamp;
use crate::shares::Turn;
use crate::state::State;

/// Leave to include a submission.
pub struct Admission {
    turn: Option<Turn>,
}

/// Whether the submission signs the generation of `epoch`. The bytes of versions 1 and 2 sign none.
pub fn is_of_generation(content: &Content, epoch: &EpochConfig) -> bool {
    content.terms.generation.is_some() && content.terms.generation == epoch.generation.map(|its| its.mark())
}

/// For a submission that has authority. Only the keys of accounts have fences.
///
/// A higher number than the key's is no good either, since it may be from a raise that a rollback has undone.
pub fn check_fence(
    content: &Content,
    registry: &Registry,
    account: impl Fn(AccountId) -> Option<Account>,
) -> Result<(), Fate> {
    let (Some(signed), Scope::Account(actor)) = (content.terms.fence, content.scope()) else { return Ok(()) };
    let Some(first) = account(actor) else { return Ok(()) };
    // Its actors share a key, so they share a fence unless they differ in their institutions.
    let fenced_as =
        |its: &Account| its.institution.filter(|_| registry.open_record(its.institution).is_some());
    let is_mixed = || {
        let others = content.lines().map(LineRef::actor).filter(|other| *other != actor);
        others.filter_map(&account).any(|other| fenced_as(&other) != fenced_as(&first))
    };
    match registry.fence_of(&first) {
        fence if signed < fence => Err(Fate::Fenced),
        fence if signed > fence || registry.has_institutions() && is_mixed() => Err(Fate::Unauthorised),
        _ => Ok(()),
    }
}

impl State {
    /// A retry learns of its first inclusion even if it has since become late, fenced or unauthorised.
    ///
    /// Authority is checked before every fate that no gateway can foresee. So whoever can have such a submission ordered
    /// could have had a payment included instead.
    pub fn admit(&self, candidate: &Candidate, now: Timestamp) -> Result<Admission, Fate> {
        let content = &candidate.submission.content;
        if !is_of_generation(content, &self.governance.epoch) {
            return Err(Fate::OtherGeneration);
        }
        let clash = self.clash(candidate);
        if let Some(duplicate @ Fate::Duplicate { .. }) = clash {
            return Err(duplicate);
        }
        if now > content.last_time() {
            return Err(Fate::Late);
        }
        if now + ID_EARLY_MAX < content.id.time() {
            return Err(Fate::Early);
        }
        let member = self.authorise(&candidate.submission, &self.governance, |id| self.accounts.get(id))?;
        check_fence(content, self.registry(), |id| self.accounts.get(id))?;
        self.check_key_changes(&candidate.submission, &self.ids.extent())?;
        // A conflict would invite a new name, under which the job would issue again.
        let heeds_issuers_first = content.name.is_some() && self.follows(FormatVersion::V5);
        if heeds_issuers_first && clash != Some(Fate::Overtaken) {
            self.check_former_issuers(content)?;
            self.check_lineage(content)?;
        }
        if let Some(fate) = clash {
            return Err(fate);
        }
        if self.follows(FormatVersion::V4) {
            if !heeds_issuers_first {
                self.check_former_issuers(content)?;
            }
            self.check_first_try(content)?;
            self.check_claims(content)?;
            self.check_later_tries(content, now)?;
        }
        if let Some(After { scope, id }) = &content.terms.after
            && self.ids.find(&id_key(*scope, id), &self.ids.extent()).is_none()
        {
            return Err(Fate::OutOfOrder);
        }
        if let Action::Member { order: MemberOrder::RekeyValidatorAlone { .. }, .. } = content.action
            && self.governance.is_rekeying_other_than(member, content.id.time())
        {
            return Err(Fate::Crowded);
        }
        if content.name.is_some() {
            self.check_name_quota(content, now)?;
            if self.meets_a_pause(content) || self.meets_a_suspension(content) {
                return Err(Fate::Paused);
            }
        }
        Ok(Admission { turn: self.admit_id(content, member, now)? })
    }

    /// The member that answers for the submission, if its key owns all that it acts on. `governance` and `account`
    /// are those of one height.
    pub fn authorise(
        &self,
        submission: &Submission,
        governance: &Governance,
        account: impl Fn(AccountId) -> Option<Account>,
    ) -> Result<ValidatorId, Fate> {
        let listed = |keys: &[PublicKey], member: ValidatorId| {
            if keys.get(member.index()) == Some(&submission.key) && governance.epoch.committee().has(member) {
                Ok(member)
            } else {
                Err(Fate::Unauthorised)
            }
        };
        let owned = |actor: AccountId| match account(actor) {
            Some(actor) if actor.key == submission.key => Ok(actor.member),
            Some(_) => Err(Fate::Unauthorised),
            None => Err(Fate::UnknownPayer),
        };
        match &submission.content.action {
            Action::Member { member, .. } => listed(&governance.epoch.operators, *member),
            Action::Rejoin(rejoin) => listed(governance.validators(), rejoin.validator),
            Action::Upgrade { validator, .. } => listed(governance.validators(), *validator),
            Action::Import { member, step } => {
                listed(governance.validators(), *member).or_else(|fate| match step {
                    ImportStep::Piece(_) => listed(&governance.epoch.operators, *member),
                    ImportStep::Vouch { .. } => Err(fate),
                })
            }
            Action::Account { account, .. } => owned(*account),
            action @ (Action::Transfers(_) | Action::Lines(_)) => {
                let mut actors = action.lines().map(LineRef::actor);
                let first = actors.next().expect("a submission has a line");
                let member = owned(first)?;
                let check = |last, actor| if actor == last { Ok(last) } else { owned(actor).map(|_| actor) };
                actors.try_fold(first, check).map(|_| member)
            }
        }
    }

    /// The fate that an earlier use of its id, or the state of its name, gives it.
    fn clash(&self, candidate: &Candidate) -> Option<Fate> {
        let named = Some(&candidate.submission.content).filter(|content| content.name.is_some());
        let by_name = || fate_by_name(self, named?).expect("its names have been fetched");
        let Some((memo, Stamp { height: first, .. })) = self.ids.find(&candidate.id_key, &self.ids.extent())
        else {
            return by_name();
        };
        if *memo == candidate.id_memo() {
            return Some(Fate::Duplicate { first });
        }
        let is_paid = |fate: &Fate| matches!(fate, Fate::Duplicate { .. } | Fate::Overtaken);
        by_name().filter(is_paid).or(Some(Fate::Conflict { first }))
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
        self.use_name(candidate, stamp, index, outcomes);
        if self.follows(FormatVersion::V4) {
            self.note_issues(&candidate.submission.content, stamp, index, outcomes);
            self.note_refused_groups(&candidate.submission.content, stamp, index, outcomes);
            self.record_refused_try(&candidate.submission.content, stamp, outcomes[0]);
        }
        if candidate.submission.content.name.is_some() && self.follows(FormatVersion::V5) {
            self.note_former_issuers(&candidate.submission.content, stamp, index);
        }
    }

    /// Forgets the ids that can bear on no submission that is still in its window.
    pub fn forget_ids(&mut self, now: Timestamp) {
        self.ids.forget(now, ID_EARLY_MAX + ID_LATE_MAX);
    }
}
