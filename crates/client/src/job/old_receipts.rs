//! The receipts of a name that version 1 or 2 has used.
//!
//! Validators know only the first use of each part. But version 1 freed a name after a week, so a refused payment may have
//! settled under the same name later. Only the payer's movements show that.

use std::collections::BTreeMap;

use switchyard_api::Cause;
use switchyard_types::limits::VERSION_1_NAME_LIFETIME;
use switchyard_types::{
    Cut, FirstUse, FormatVersion, Header, Height, Lookup, Name, Outcome, Scope, Timestamp, job_mark,
};
use tokio::time::timeout;

use super::closed::results_of_actor;
use crate::movements::Pages;
use crate::{Client, Confirmation, Error, Holder, NamePart};

/// The error for a name from before the upgrade whose result cannot be found.
pub(super) fn used(height: Height) -> Error {
    let detail = format!(
        "an earlier run under this name is final in block {height}, from before the upgrade, whose result is pruned or \
         cannot be read. Only a statement from that block on shows whether it settled: do not pay it again without one"
    );
    Error::Refused { cause: Cause::Used, detail }
}

/// The error for a refusal from before the upgrade, if the blocks after it cannot be searched.
fn may_have_paid(height: Height) -> Error {
    let detail = format!(
        "the first try under this name did not settle in block {height}, but an earlier release may have paid the name \
         later, and the payer's movements of that time are pruned or could not be read in time. Only a statement from that \
         block on shows whether it was paid: do not pay it again without one"
    );
    Error::Unknown { last: None, detail }
}

fn is_success(receipt: &Confirmation) -> bool {
    receipt.outcomes().iter().all(|outcome| outcome.is_success())
}

fn name_of(receipt: &Confirmation) -> Option<&Name> {
    receipt.entry().submission.content.name.as_ref()
}

impl Client {
    /// Finds the receipt of a submission by its id or its name. The parts and lines of a job that an earlier release began are
    /// counted on through those that have finished it.
    pub async fn receipt(&self, scope: Scope, lookup: &Lookup) -> Result<Confirmation, Error> {
        let first = match (self.recorded_receipt(scope, lookup).await, lookup) {
            (found, Lookup::Id(_)) => return found,
            (
                Err(Error::Refused { cause: Cause::NotFound | Cause::Malformed, .. }),
                Lookup::Name { part: 1.., .. } | Lookup::Line { line: 1.., .. },
            ) => {
                let missing =
                    || Error::Refused { cause: Cause::NotFound, detail: "no block holds it so far".into() };
                Box::pin(self.later_part(scope, lookup)).await?.ok_or_else(missing)?
            }
            (found, _) => found?,
        };
        let height = first.height();
        let binding = self.binding_use(scope, first, None).await?.ok_or_else(|| used(height))?;
        Ok(Box::pin(self.use_as_further_payer(scope, &binding)).await?.unwrap_or(binding))
    }

    /// The receipt of the part that a `lookup` by name means.
    async fn later_part(&self, scope: Scope, lookup: &Lookup) -> Result<Option<Confirmation>, Error> {
        let (family, mut before) = match lookup {
            Lookup::Id(_) => return Ok(None),
            Lookup::Name { label, part } => {
                let parts = self.name_family(label, scope).await?.parts();
                let Some(part) = parts.get(*part as usize) else { return Ok(None) };
                return self.recorded_receipt(scope, &part.lookup).await.map(Some);
            }
            Lookup::Line { label, line } => (self.name_family(label, scope).await?, *line as usize),
        };
        let mut holds_line = |lines| before.checked_sub(lines).map(|left| before = left).is_none();
        let mut has_searched = false;
        for part in family.parts() {
            if let Some(lines) = family.lines_in(&part) {
                if holds_line(lines) {
                    return self.recorded_receipt(scope, &part.lookup).await.map(Some);
                }
            } else if !has_searched {
                let receipt = self.recorded_receipt(scope, &part.lookup).await?;
                let own = results_of_actor(&receipt, scope).len();
                if holds_line(own) {
                    return Ok(Some(receipt));
                }
                // A payer that has shared a submission may have further parts, after a gap in their numbers.
                has_searched = own < receipt.outcomes().len();
                if has_searched {
                    let mut later = self.parts_after(scope, &receipt).await?.into_iter();
                    if let Some(part) = later.find(|part| holds_line(results_of_actor(part, scope).len())) {
                        return Ok(Some(part));
                    }
                }
            }
        }
        Ok(None)
    }

    /// The first use of each later part of an old job that concerns `scope`, in order.
    async fn parts_after(&self, scope: Scope, part: &Confirmation) -> Result<Vec<Confirmation>, Error> {
        let Some(Name { label, job, cut: Cut::Part(number) }) = name_of(part) else { return Ok(Vec::new()) };
        let (mut pages, mut parts) =
            (self.old_pages(scope, part.height(), self.latest_header().await?), BTreeMap::new());
        let read = async {
            while let Some((_, page)) = pages.next().await? {
                for one in page {
                    if let Some(name @ &Name { cut: Cut::Part(its), .. }) = name_of(&one)
                        && (&name.label, &name.job) == (label, job)
                        && its > *number
                    {
                        parts.entry(its).or_insert(one);
                    }
                }
            }
            Ok::<_, Error>(())
        };
        let late =
            |_| Error::Unavailable { detail: "the payer's old movements were not read in time".into() };
        timeout(self.timeout, read).await.map_err(late)??;
        Ok(parts.into_values().collect())
    }

    /// The movements of `scope` from the height `first` to the end of version 2.
    fn old_pages(&self, scope: Scope, first: Height, newest: Header) -> Pages {
        let holder = match scope {
            Scope::Account(account) => Holder::Account(account),
            Scope::Member(member) => Holder::Member(member),
        };
        Pages::new(self, holder, first..=self.last_block_of(FormatVersion::V2).unwrap_or(newest).height)
    }

    /// What the ledger has kept of the submission with this number under a name, for a caller whose [receipt](Self::receipt)
    /// is pruned. It fails with [`Error::Unknown`] for a refusal that an earlier release may have paid later.
    pub async fn recall(&self, scope: Scope, label: &str, part: u32) -> Result<Option<FirstUse>, Error> {
        let family = self.name_family(label, scope).await?;
        let Some(NamePart { first, lookup }) = family.parts().into_iter().nth(part as usize) else {
            return Ok(None);
        };
        let is_refused = first.result.as_ref().is_some_and(|kept| !kept.outcomes().any(Outcome::is_success));
        match (scope, lookup) {
            (Scope::Account(_), Lookup::Name { .. }) if is_refused && !family.is_claimed() => {
                Err(may_have_paid(first.height))
            }
            _ => Ok(Some(first)),
        }
    }

    /// The same for the submission that holds this `line` of the payer. None if the ledger does not show which one that is.
    pub async fn recall_line(&self, scope: Scope, label: &str, line: u32) -> Result<Option<FirstUse>, Error> {
        let (family, mut lines) = (self.name_family(label, scope).await?, 0);
        for part in family.parts() {
            let Some(own) = family.lines_in(&part) else { break };
            lines += own;
            if lines > line as usize {
                return Ok(Some(part.first));
            }
        }
        Ok(None)
    }

    /// Release 0.4.0 checked only the name of a submission's first payer. So one that was `refused` may have settled later
    /// within another payer's submission.
    async fn use_as_further_payer(
        &self,
        scope: Scope,
        refused: &Confirmation,
    ) -> Result<Option<Confirmation>, Error> {
        let has_paid = |one: &Confirmation| {
            let mut lines = one.entry().submission.content.lines().zip(one.outcomes());
            lines.any(|(line, outcome)| Scope::Account(line.actor()) == scope && outcome.is_success())
        };
        match (scope, name_of(refused)) {
            (Scope::Account(_), Some(name @ Name { cut: Cut::Part(_), .. })) if !has_paid(refused) => {
                let is_alike = |other: &Name| (&other.label, &other.cut) == (&name.label, &name.cut);
                let counts = |one: &Confirmation| name_of(one).is_some_and(is_alike) && has_paid(one);
                let (height, newest) = (refused.height(), self.latest_header().await?);
                self.search_old_blocks(scope, height, newest, counts)
                    .await?
                    .ok_or_else(|| may_have_paid(height))
            }
            _ => Ok(None),
        }
    }

    /// The receipt of an old `part`, of this `job` or of any. None if no validator that answers can find it.
    pub(super) async fn old_receipt(
        &self,
        scope: Scope,
        label: &str,
        part: u32,
        job: Option<[u8; 8]>,
    ) -> Result<Option<Confirmation>, Error> {
        match self.recorded_receipt(scope, &Lookup::Name { label: label.into(), part }).await {
            Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => Ok(None),
            Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
            first => self.binding_use(scope, first?, job).await,
        }
    }

    /// The error for a rerun that may well be meant as a new payment, given the name's `first` use.
    pub(crate) async fn lapsed(&self, first: Confirmation) -> Error {
        let (scope, height) = (first.entry().submission.content.scope(), first.height());
        let job = name_of(&first).map(|name| job_mark(&name.job));
        match self.binding_use(scope, first, job).await {
            Ok(Some(first)) => Error::UsedBeforeUpgrade { first },
            _ => used(height),
        }
    }

    /// Whether version 1 lasted until it had freed a name that was used at this `time`.
    pub(super) fn was_freed(&self, time: Timestamp) -> bool {
        self.last_block_of(FormatVersion::V1).is_some_and(|last| last.time >= time + VERSION_1_NAME_LIFETIME)
    }

    /// None unless the network began in `version` or an earlier one, and has left it.
    fn last_block_of(&self, version: FormatVersion) -> Option<Header> {
        let epochs = self.epochs();
        let mut headers = epochs.handoffs().iter().map(|handoff| &handoff.header);
        let ends = |header: &&Header| header.next_epoch.as_ref().is_some_and(|next| next.version > version);
        headers.find(ends).cloned()
    }

    /// Among the uses of one part of a name, from the `first` on, the earliest that has succeeded, or else the newest. If a
    /// `job` is given, only its uses count. None if they cannot all be read.
    async fn binding_use(
        &self,
        scope: Scope,
        first: Confirmation,
        job: Option<[u8; 8]>,
    ) -> Result<Option<Confirmation>, Error> {
        let Some(&Name { ref label, cut: Cut::Part(part), .. }) = name_of(&first) else {
            return Ok(Some(first));
        };
        let lookup = Lookup::Name { label: label.clone(), part };
        let counts = |one: &Confirmation| {
            one.entry().submission.content.is_found_by(scope, &lookup)
                && job.is_none_or(|job| name_of(one).is_some_and(|name| job_mark(&name.job) == job))
        };
        if counts(&first) && (is_success(&first) || first.header().protocol.is_some()) {
            return Ok(Some(first));
        }
        // This also proves the handoffs that have ended the old versions.
        let newest = self.latest_header().await?;
        if counts(&first) && !self.was_freed(first.header().time) {
            return Ok(Some(first));
        }
        Ok(self.search_old_blocks(scope, first.height(), newest, counts).await?.flatten())
    }

    /// Among the entries from the height `first` on that `counts` takes, the earliest that has succeeded, or else the newest.
    /// The outer None says that they cannot all be read.
    async fn search_old_blocks(
        &self,
        scope: Scope,
        first: Height,
        newest: Header,
        counts: impl Fn(&Confirmation) -> bool + Copy,
    ) -> Result<Option<Option<Confirmation>>, Error> {
        let (mut pages, mut binding) = (self.old_pages(scope, first, newest), None);
        let read = Box::pin(async {
            while let Some((_, page)) = pages.next().await? {
                for one in page.into_iter().filter(counts) {
                    if is_success(binding.insert(one)) {
                        return Ok(());
                    }
                }
            }
            Ok(())
        });
        match timeout(self.timeout, read).await {
            Err(_) | Ok(Err(Error::Pruned { .. } | Error::MaybePruned { .. })) => Ok(None),
            Ok(read) => read.map(|()| Some(binding)),
        }
    }
}
