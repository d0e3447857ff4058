//! Keeps a name that release 0.3.0 has paid and forgotten from paying again. The ledger does not know such a name, so
//! only the validator that is given its rerun refuses that, and a liar could have it ordered. It is therefore not sent.

use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use switchyard_api::{Cause, UsedBy};
use switchyard_types::*;
use tokio::time::{Instant, sleep};

use crate::{Client, Confirmation, Error, FirstUses};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What is known of a submission's name before it is sent.
pub(crate) enum Past {
    /// Version 1 has not used it, or there is no name.
    New,
    /// It is safe to send, and the ledger judges it.
    Unknown,
    Paid(Confirmation),
}

pub(crate) fn may_hold_use(validator: ValidatorId) -> String {
    format!(
        "release 0.3.0 let this name be used several times. The others know it only with other contents, but validator \
         {validator} may hold a use with these, and cannot say now. Do not pay them under a new name: ask again"
    )
}

impl Client {
    /// A clone for names that release 0.3.0 is known not to have used. It spares each a question to the witnesses.
    #[must_use]
    pub fn for_new_names(&self) -> Self {
        Self { has_new_names: true, ..self.clone() }
    }

    pub(crate) async fn past_of(&self, content: &Content) -> Result<Past, Error> {
        let Some(name) = content.name.as_ref().filter(|_| self.may_meet_old_names()) else {
            return Ok(Past::New);
        };
        let past = match name.part() {
            0 => Box::pin(self.look_up_old_name(content, name)).await?,
            // The ledger takes the first payer's later part only after the one before.
            _ => Past::Unknown,
        };
        if !matches!(past, Past::Paid(_)) {
            Box::pin(self.require_free_at_further_payers(content, name)).await?;
        }
        Ok(past)
    }

    async fn require_free_at_further_payers(&self, content: &Content, name: &Name) -> Result<(), Error> {
        let sift = async |(payer, part)| {
            let place = (Scope::Account(payer), part);
            let may_be_old = self.patiently(|client| client.may_be_old(&name.label, place)).await?;
            Ok::<_, Error>(may_be_old.then_some(place))
        };
        let sifted = try_join_all(content.further_parts().into_iter().map(sift)).await?;
        let parts: &Vec<_> =
            &[(content.scope(), name.part())].into_iter().chain(sifted.into_iter().flatten()).collect();
        if parts.len() == 1 {
            return Ok(());
        }
        let uses = |client: Self| async move { client.witnessed_uses(&name.label, &name.job, parts).await };
        let found = self.patiently(uses).await.map_err(|error| match error {
            Error::Pruned { detail } | Error::MaybePruned { detail } => {
                Error::Unknown { last: Some(Cause::Pruned), detail }
            }
            error => error,
        })?;
        let is_own = |first: &FirstUse| first.job == job_mark(&name.job);
        // An earlier release may have paid it despite a further payer's use, and a rerun must get that receipt.
        if found.uses[0].as_ref().is_some_and(is_own) {
            return Ok(());
        }
        let mut used = parts
            .iter()
            .zip(&found.uses)
            .skip(1)
            .filter_map(|((_, part), first)| Some((part, first.as_ref()?)));
        match used.find(|(part, first)| found.is_old(first) && (**part == name.part() || !is_own(first))) {
            Some((_, first)) => Err(Error::Refused {
                cause: Cause::Conflict,
                detail: format!("a further payer has used this name, in block {}", first.height),
            }),
            None => Ok(()),
        }
    }

    pub(crate) fn may_meet_old_names(&self) -> bool {
        let genesis = &self.network().genesis;
        genesis.version == 1
            && !self.has_new_names
            && self.witnesses() > 1
            && self.shared.chain.upgrade_time().is_none_or(|time| time > genesis.names_kept_until())
    }

    async fn look_up_old_name(&self, content: &Content, name: &Name) -> Result<Past, Error> {
        let (scope, by_name) = (content.scope(), Lookup::Name { label: name.label.clone(), part: 0 });
        if !self.patiently(|client| client.may_be_old(&name.label, (scope, 0))).await? {
            return Ok(Past::New);
        }
        let uses =
            |client: Self| async move { client.uses_by_job(&name.label, &name.job, &[(scope, 0)]).await };
        let found = match self.patiently(uses).await {
            Ok(found) => found,
            // Too few have a record, but a receipt needs only one.
            Err(Error::Pruned { detail } | Error::MaybePruned { detail }) => {
                let receipt = self.receipt(scope, &by_name).await.ok().filter(|first| first.is_for(content));
                return receipt.map(Past::Paid).ok_or(Error::Unknown { last: Some(Cause::Pruned), detail });
            }
            Err(error) => return Err(error),
        };
        // An old use without a result is the ledger's own record.
        let old = found.uses[0].as_ref().filter(|first| found.is_old(first));
        let Some(FirstUse { height, job, result: Some(result), .. }) = old else { return Ok(Past::Unknown) };
        let refused = |cause, detail| Err(Error::Refused { cause, detail });
        let conflict =
            || refused(Cause::Conflict, format!("block {height} has this name with other contents"));
        // A job that was sent payer by payer has only that payer's lines here.
        if *job != job_mark(&name.job) || result.outcomes().count() < content.transfers().len() {
            return conflict();
        }
        match self.receipt(scope, &Lookup::Id(result.id)).await {
            Ok(first) if first.is_for(content) => Ok(Past::Paid(first)),
            Ok(_) => conflict(),
            Err(error) => refused(Cause::Used, format!("it is final in block {height}, but {error}")),
        }
    }

    /// Version 1 let a name be used several times, and all but one validator may have lost the use by this `job`. So
    /// an old use by another job stands only once every validator has said that it knows none by this one.
    pub(crate) async fn prefer_own_uses(
        &self,
        label: &str,
        job: &[u8; 16],
        parts: &[(Scope, u32)],
        found: &mut FirstUses,
    ) -> Result<(), Error> {
        let is_own = |first: &FirstUse| first.job == job_mark(job);
        let is_doubtful = |found: &FirstUses, place: usize| {
            found.uses[place].as_ref().is_some_and(|first| found.is_old(first) && !is_own(first))
        };
        let places: Vec<_> = (0..parts.len()).filter(|place| is_doubtful(found, *place)).collect();
        if places.is_empty() || !self.may_meet_old_names() {
            return Ok(());
        }
        let asked: Vec<_> = places.iter().map(|place| parts[*place]).collect();
        let ask = async |validator| {
            let client = self.surveying(validator);
            let (mut proved, claimed) = (Vec::new(), client.witnessed_uses(label, job, &asked).await?.uses);
            for (&place, first) in places.iter().zip(claimed) {
                if let Some(first) = first.filter(is_own) {
                    let (scope, part) = parts[place];
                    let name = Name { label: label.into(), cut: Cut::Part(part), job: *job };
                    proved.push((place, self.proved_use(scope, &name, first).await?));
                }
            }
            Ok::<_, Error>(proved)
        };
        let mut answers: FuturesUnordered<_> = self
            .validators()
            .map(|validator| ask(validator).map(move |answer| (validator, answer)))
            .collect();
        let mut unsure = None;
        while let Some((validator, answer)) = answers.next().await {
            match answer {
                Ok(proved) => {
                    for (place, (first, by)) in proved {
                        (found.uses[place], found.used_by[place]) = (Some(first), by);
                    }
                }
                Err(_) => unsure = Some(validator),
            }
            if !places.iter().any(|place| is_doubtful(found, *place)) {
                return Ok(());
            }
        }
        unsure.map_or(Ok(()), |validator| Err(Error::MaybePruned { detail: may_hold_use(validator) }))
    }

    /// One validator's word for a use counts only with its receipt.
    async fn proved_use(
        &self,
        scope: Scope,
        name: &Name,
        claimed: FirstUse,
    ) -> Result<(FirstUse, UsedBy), Error> {
        let unproved = || Error::Unavailable { detail: "no receipt shows that use".into() };
        let receipt = self.receipt(scope, &Lookup::Id(claimed.result.ok_or_else(unproved)?.id)).await?;
        let content = &receipt.entry().submission.content;
        if content.name.as_ref() != Some(name) {
            return Err(unproved());
        }
        let result = Some(FirstResult::new(receipt.id(), receipt.index(), receipt.outcomes()));
        let first =
            FirstUse { height: receipt.height(), time: receipt.header().time, job: claimed.job, result };
        let contents = contents_mark(name, &content.action).to_vec().into();
        Ok((first, UsedBy { contents, is_further_payer: false }))
    }

    /// Unlike a read, a submission waits out an outage.
    async fn patiently<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(Self) -> F,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match ask(self.with_timeout(deadline - Instant::now())).await {
                Err(Error::Behind { .. } | Error::Unavailable { .. })
                    if Instant::now() + RETRY_PAUSE < deadline =>
                {
                    sleep(RETRY_PAUSE).await
                }
                found => return found,
            }
        }
    }
}
