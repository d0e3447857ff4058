//! A name together with those that follow from it. Whoever reports on a name, or retries it, must read them all.

use futures_util::future::try_join;
use switchyard_types::{
    FirstResult, FirstUse, IncludedCut, JobProgress, Lookup, NameState, OldPart, Scope, claim_label,
    refused_label, rest_label,
};

use crate::names::history_unknown;
use crate::{Client, Error};

/// What one account or member has done under a name.
#[derive(Clone, Debug)]
pub struct NameFamily {
    label: String,
    pub(super) own: NameState,
    /// The lines that have finished a job which an earlier version began.
    pub(super) rest: Option<JobProgress>,
    is_claimed: bool,
    is_retried: bool,
}

/// One of the submissions under a name.
#[derive(Clone, Debug)]
pub struct NamePart {
    pub first: FirstUse,
    /// It finds the part's receipt.
    pub lookup: Lookup,
}

impl NameFamily {
    /// The names to read for [`Self::new`].
    pub fn labels(label: &str) -> [String; 4] {
        [label.into(), rest_label(label), claim_label(label, 0), refused_label(label)]
    }

    /// From the states of its [`labels`](Self::labels).
    pub fn new(label: &str, [own, rest, claim, retry]: [NameState; 4]) -> Self {
        let is_used = |state| matches!(state, NameState::Job(_) | NameState::Closed(_));
        let rest = match (&own, rest) {
            (NameState::Closed(old), NameState::Job(rest)) if rest.job == old.job => Some(rest),
            _ => None,
        };
        Self { label: label.into(), own, rest, is_claimed: is_used(claim), is_retried: is_used(retry) }
    }

    /// Whether a list has claimed the name, as every one has done since release 0.5.0.
    pub fn is_claimed(&self) -> bool {
        self.is_claimed
    }

    /// Whether refused lines have been tried again under [`refused_label`].
    pub fn is_retried(&self) -> bool {
        self.is_retried
    }

    /// Whether refused lines may have been paid in a way that no name shows. Releases before 0.7.0 told their users to take
    /// a new name for that, except for a list with claims.
    pub fn may_be_retried_elsewhere(&self) -> bool {
        matches!(self.own, NameState::Closed(_)) && !self.is_claimed && !self.is_retried
    }

    /// How many of the payer's lines this `part` has, if the ledger shows that. Version 1 kept no results, and those of a
    /// program's old submission may be of further payers' lines too.
    pub(super) fn lines_in(&self, part: &NamePart) -> Option<usize> {
        let is_own = self.is_claimed || !matches!(part.lookup, Lookup::Name { .. });
        part.first.result.as_ref().filter(|_| is_own).map(|kept| kept.outcomes().count())
    }

    /// Its submissions in order, without those of retries.
    pub fn parts(&self) -> Vec<NamePart> {
        let cuts = |label: String, job: &JobProgress| {
            let part = |cut: &IncludedCut| {
                let result = FirstResult::new(cut.id, cut.index, &Vec::from_iter(cut.results.outcomes()));
                NamePart {
                    first: FirstUse {
                        height: cut.height,
                        time: cut.time,
                        job: job.job,
                        result: Some(result),
                    },
                    lookup: Lookup::Line { label: label.clone(), line: cut.first },
                }
            };
            Vec::from_iter(job.cuts.iter().map(part))
        };
        match &self.own {
            NameState::Unused | NameState::HistoryUnknown => Vec::new(),
            NameState::Job(job) => cuts(self.label.clone(), job),
            NameState::Closed(name) => {
                let old = |(old, part): (&OldPart, _)| NamePart {
                    first: old.first.clone(),
                    lookup: Lookup::Name { label: self.label.clone(), part },
                };
                let rest = self.rest.iter().flat_map(|rest| cuts(rest_label(&self.label), rest));
                name.parts.iter().zip(0..).map(old).chain(rest).collect()
            }
        }
    }
}

impl Client {
    /// The family of the name `label` in each of `scopes`.
    pub async fn name_families(&self, label: &str, scopes: &[Scope]) -> Result<Vec<NameFamily>, Error> {
        let labels = NameFamily::labels(label);
        let [own, rest, claim, retry] =
            labels.each_ref().map(|label| Box::pin(self.name_states(label, None, scopes)));
        let ((own, rest), (claim, retry)) = try_join(try_join(own, rest), try_join(claim, retry)).await?;
        let family = |(((own, rest), claim), retry)| match [own, rest, claim, retry] {
            states if states.contains(&NameState::HistoryUnknown) => Err(history_unknown()),
            states => Ok(NameFamily::new(label, states)),
        };
        own.into_iter().zip(rest).zip(claim).zip(retry).map(family).collect()
    }

    /// The same for one `scope`.
    pub async fn name_family(&self, label: &str, scope: Scope) -> Result<NameFamily, Error> {
        Ok(self.name_families(label, &[scope]).await?.remove(0))
    }
}
