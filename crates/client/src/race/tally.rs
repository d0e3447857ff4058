//! Counts the setbacks of one request, and says what they amount to.

use switchyard_api::Cause;
use switchyard_types::{Committee, ValidatorId, ValidatorSet};

use super::Kind;
use crate::absent::Dispensable;
use crate::members::witnesses_among;
use crate::setback::Setback;
use crate::{Client, Error};

pub(crate) struct Tally {
    /// One more than can lie.
    witnesses: usize,
    committee: Committee,
    first_observer: Option<ValidatorId>,
    /// The user has chosen the one validator to ask.
    sole_source: bool,
    /// How many validators may stay unheard while a block is still called pruned.
    excused: usize,
    /// Each validator's latest, the newest last.
    setbacks: Vec<(ValidatorId, Setback)>,
    /// A copy may have left this process.
    pub sent: bool,
    /// An attempt has waited in vain although bytes had come on a connection for long answers.
    pub was_arriving: bool,
    /// Those whose good answers did not settle the matter.
    pub answered: ValidatorSet,
    /// The observers that could serve this read, and have not said that they cannot.
    pub unheard_observers: ValidatorSet,
}

/// Whether every honest validator would give this refusal, and asking again now would not help.
pub(crate) fn is_final(cause: Cause) -> bool {
    use Cause::*;
    matches!(
        cause,
        NotFound
            | Malformed
            | TooLarge
            | BadSignature
            | Conflict
            | Expired
            | UnknownPayer
            | Unauthorised
            | Used
            | OutOfNames
            | Overtaken
            | Paused
    )
}

/// Whether a final refusal could be different on another chain.
pub(super) fn rests_on_chain(cause: Cause) -> bool {
    !matches!(cause, Cause::Malformed | Cause::TooLarge | Cause::BadSignature)
}

/// Whether a copy that is held up, or held back, settles once the key or the account is there, or its currency is resumed.
pub(crate) fn is_for_now(cause: Cause) -> bool {
    matches!(cause, Cause::Unauthorised | Cause::UnknownPayer | Cause::Paused)
}

impl Tally {
    pub fn new(client: &Client) -> Self {
        let committee = client.committee();
        Self {
            witnesses: witnesses_among(committee),
            committee,
            first_observer: client.observers().next(),
            sole_source: client.only.is_some(),
            excused: match client.dispensable == Dispensable::FaultyValidators {
                true => committee.size().saturating_sub(client.epochs().current().quorum()),
                false => 0,
            },
            setbacks: Vec::new(),
            sent: false,
            was_arriving: false,
            answered: ValidatorSet::default(),
            unheard_observers: ValidatorSet::default(),
        }
    }

    /// For `setbacks` that have not settled the matter.
    pub fn of(client: &Client, setbacks: Vec<(ValidatorId, Setback)>) -> Self {
        Self { setbacks, ..Self::new(client) }
    }

    /// Fails once a refusal stands. For one that does not yet, returns how many validators to ask next:
    /// one after the first, which may be a lone liar's, and then all that it takes.
    pub fn record(&mut self, kind: Kind, validator: ValidatorId, setback: Setback) -> Result<usize, Error> {
        self.sent |= !matches!(setback, Setback::Unreachable { sent: false, .. });
        self.setbacks.retain(|(other, _)| *other != validator);
        self.setbacks.push((validator, setback.clone()));
        let newer = || self.setbacks.iter().filter(|(_, setback)| matches!(setback, Setback::Newer));
        if matches!(setback, Setback::Newer) && (self.sole_source || newer().count() >= self.witnesses) {
            let detail = format!("newer_format: validator {validator} {setback}: upgrade this program");
            return Err(match kind {
                Kind::Read => Error::NewerFormat { detail },
                Kind::Submit => Error::Unknown { last: Some(Cause::NewerFormat), detail },
            });
        }
        let Setback::Refused { cause, detail } = setback else { return Ok(0) };
        // Each validator has its own roles and its own release. Even if all refuse, a liar may have passed the submission on.
        let habit = match cause {
            Cause::ReadOnly => Some("lets this client only read"),
            Cause::NewerFormat => Some("runs a release that cannot read this submission"),
            _ => None,
        };
        if let Some(habit) = habit
            && (self.sole_source || self.saying(cause).count() == self.committee.size())
        {
            let detail = format!("{}: every validator that was asked {habit}", cause.name());
            return Err(Error::Unknown { last: Some(cause), detail });
        }
        if !is_final(cause) {
            return Ok(0);
        }
        let agreeing = self.saying(cause).count();
        // A read is `paused` if only a suspended member's record admits this client. It leaves nothing that could settle.
        let may_settle = is_for_now(cause) && !matches!((kind, cause), (Kind::Read, Cause::Paused));
        if may_settle && (self.sole_source || agreeing >= self.witnesses) {
            let detail =
                format!("{}: {detail}. It can still settle if that changes within its minute", cause.name());
            return Err(Error::Unknown { last: Some(cause), detail });
        }
        if agreeing >= self.witnesses {
            return Err(Error::Refused { cause, detail });
        }
        if self.sole_source {
            let detail = format!("{detail} (on the word of validator {validator} alone)");
            return Err(match cause {
                Cause::Expired => Error::Unknown { last: Some(cause), detail },
                _ => Error::Refused { cause, detail },
            });
        }
        Ok(if agreeing == 1 { 1 } else { self.witnesses - agreeing })
    }

    /// For a good answer that has not settled the matter.
    pub fn record_answer(&mut self, validator: ValidatorId) {
        self.answered.insert(validator);
        self.setbacks.retain(|(other, setback)| *other != validator || !setback.lacks_quorum());
    }

    /// Those whose latest word is that they hear no quorum.
    pub fn out_of_touch(&self) -> impl Iterator<Item = ValidatorId> {
        self.setbacks.iter().filter(|(_, setback)| setback.lacks_quorum()).map(|(validator, _)| *validator)
    }

    /// Whether an honest validator hears no quorum, although one of `quorum` validators may well be up.
    pub fn is_stall(&self, quorum: usize) -> bool {
        let count = |is_such: fn(&Setback) -> bool| {
            let seated =
                self.setbacks.iter().filter(|(one, _)| self.first_observer.is_none_or(|first| *one < first));
            seated.filter(|(_, setback)| is_such(setback)).count()
        };
        count(Setback::lacks_quorum) >= self.witnesses
            && count(|setback| matches!(setback, Setback::Unreachable { .. })) + quorum
                <= self.committee.size()
    }

    fn saying(&self, cause: Cause) -> impl Iterator<Item = &(ValidatorId, Setback)> {
        self.setbacks.iter().filter(move |(_, setback)| setback.cause() == Some(cause))
    }

    /// Those whose latest word is a final refusal.
    pub fn refusers(&self) -> impl Iterator<Item = ValidatorId> {
        let refusals = self.setbacks.iter().filter(|(_, setback)| setback.cause().is_some_and(is_final));
        refusals.map(|(validator, _)| *validator)
    }

    pub fn laggards(&self) -> impl Iterator<Item = ValidatorId> {
        self.saying(Cause::Behind).map(|(validator, _)| *validator)
    }

    pub fn busy_observers(&self) -> impl Iterator<Item = ValidatorId> {
        self.saying(Cause::Busy)
            .map(|(source, _)| *source)
            .filter(|one| self.unheard_observers.contains(*one))
    }

    fn name(&self, source: ValidatorId) -> String {
        match self.first_observer.and_then(|first| source.0.checked_sub(first.0)) {
            Some(observer) => format!("observer {observer}"),
            None => format!("validator {source}"),
        }
    }

    /// Names those that still hold what the others have pruned, though they are too few to be believed.
    fn holders(&self) -> String {
        let Some(first) = self.answered.iter().next() else { return String::new() };
        let all: Vec<_> = self.answered.iter().map(|validator| validator.to_string()).collect();
        let who = if all.len() == 1 {
            format!("validator {first} holds")
        } else {
            format!("validators {} hold", all.join(", "))
        };
        format!(
            ". Only {who} it, and it takes the word of {}. To take one's word alone, ask only it: --validator {first}",
            self.witnesses
        )
    }

    /// Whether the verdict turns on those that have yet to answer, since any one may hold what the others lack.
    pub fn has_heard_pruned(&self) -> bool {
        self.saying(Cause::Pruned).next().is_some()
    }

    /// If not, one that has yet to answer may be the only validator within this client's reach.
    pub fn has_heard_honest_one(&self) -> bool {
        let spoken =
            self.setbacks.iter().filter(|(_, setback)| !matches!(setback, Setback::Unreachable { .. }));
        spoken.count() + self.answered.len() >= self.witnesses
    }

    /// Whether an honest validator has said that it cannot answer yet.
    pub fn is_too_early(&self) -> bool {
        self.saying(Cause::Behind).count() >= self.witnesses
    }

    /// Whether those that have neither failed nor answered may all be liars.
    pub fn may_wait_on_liars(&self) -> bool {
        let spent: ValidatorSet =
            self.setbacks.iter().map(|(validator, _)| *validator).chain(self.answered.iter()).collect();
        !self.sole_source
            && self.committee.validators().filter(|one| !spent.contains(*one)).count() < self.witnesses
    }

    /// A source without whose word nothing is called pruned.
    pub fn possible_holder(&self) -> Option<ValidatorId> {
        let pruners = self.saying(Cause::Pruned).map(|(validator, _)| *validator);
        let heard: ValidatorSet = pruners.chain(self.answered.iter()).collect();
        let validators = self.committee.validators().filter(|one| !heard.contains(*one)).skip(self.excused);
        validators.chain(self.unheard_observers.iter()).find(|one| !self.sole_source && !heard.contains(*one))
    }

    fn pruned(&self, detail: String) -> Error {
        match self.possible_holder() {
            None => Error::Pruned { detail: detail + &self.holders() },
            Some(other) => Error::MaybePruned {
                detail: format!("{detail}. But {} may still hold it, and cannot say now", self.name(other)),
            },
        }
    }

    /// The newest with the reason for which most are out of reach, since a few may be down whatever keeps this client from the rest.
    fn typical_failure(&self) -> Option<&(ValidatorId, Setback)> {
        let mut counts = foldhash::HashMap::<&str, usize>::default();
        self.setbacks.iter().max_by_key(|(_, setback)| match setback {
            Setback::Unreachable { reason, .. } => {
                *counts.entry(reason).and_modify(|count| *count += 1).or_insert(1)
            }
            _ => 0,
        })
    }

    fn last_spoken(&self) -> Option<&(ValidatorId, Setback)> {
        self.setbacks.iter().rfind(|(_, setback)| !matches!(setback, Setback::Unreachable { .. }))
    }

    fn quote(&self, (source, setback): &(ValidatorId, Setback)) -> String {
        format!("{} {setback}", self.name(*source))
    }

    /// Why there is no answer. `silent` is a validator whose own is still outstanding.
    pub fn describe(&self, silent: Option<ValidatorId>) -> String {
        let (name, describe) = (|source| self.name(source), |setback| self.quote(setback));
        let mut detail = self
            .last_spoken()
            .map(describe)
            .or(silent.map(|source| format!("{} has not answered", name(source))))
            .or_else(|| self.typical_failure().map(describe))
            .unwrap_or_else(|| "the validators' answers differ".into());
        match (self.answered.len() + self.refusers().count(), self.witnesses) {
            (0, _) => {}
            (heard, needed) if heard < needed => {
                detail += &format!("; {heard} answered, and it takes the word of {needed}");
            }
            (heard, needed) => detail += &format!("; {heard} answered, but no {needed} of them agree"),
        }
        if self.was_arriving {
            detail += "; long answers need an uplink of at least 1 Mbit/s, so check this client's";
        }
        detail
    }

    pub fn give_up(&self, kind: Kind, silent: Option<ValidatorId>) -> Error {
        let (detail, describe) = (self.describe(silent), |setback| self.quote(setback));
        if kind == Kind::Submit {
            let last = self
                .last_spoken()
                .and_then(|(_, setback)| setback.cause())
                .filter(|cause| !is_for_now(*cause));
            let left = self.sent || silent.is_some();
            return if left { Error::Unknown { last, detail } } else { Error::Unavailable { detail } };
        }
        let believed = if self.sole_source { 1 } else { self.witnesses };
        let lies = self.setbacks.iter().filter(|(_, setback)| matches!(setback, Setback::Lie { .. }));
        let mut clocks =
            self.setbacks.iter().filter(|(_, setback)| matches!(setback, Setback::OtherTime { .. }));
        if let Some(clock) = clocks.nth(believed - 1) {
            return Error::Unavailable { detail: describe(clock) };
        }
        match (self.saying(Cause::Pruned).nth(believed - 1), self.saying(Cause::Behind).next()) {
            (Some(pruner), _) => self.pruned(describe(pruner)),
            (_, Some(laggard)) => Error::Behind { detail: describe(laggard) },
            _ if lies.count() >= believed => Error::Wrong { detail },
            _ => Error::Unavailable { detail },
        }
    }
}
