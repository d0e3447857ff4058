//! Keeps a name that release 0.3.0 has paid and forgotten from paying again. The ledger does not know such a name, so
//! only the validator that is given its rerun refuses that, and a liar could have it ordered. It is therefore not sent.

use std::time::Duration;

use switchyard_api::Cause;
use switchyard_types::*;
use tokio::time::{Instant, sleep};

use crate::{Client, Confirmation, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Client {
    /// A clone for names that release 0.3.0 is known not to have used. It spares each a question to the witnesses.
    #[must_use]
    pub fn for_new_names(&self) -> Self {
        Self { has_new_names: true, ..self.clone() }
    }

    /// None if `content` is safe to send. A later part always is, since the ledger takes it only after the one before.
    pub(crate) async fn receipt_of_old_name(&self, content: &Content) -> Result<Option<Confirmation>, Error> {
        match &content.name {
            Some(name @ Name { part: 0, .. }) if self.may_meet_old_names() => {
                Box::pin(self.look_up_old_name(content, name)).await
            }
            _ => Ok(None),
        }
    }

    fn may_meet_old_names(&self) -> bool {
        let genesis = &self.network().genesis;
        genesis.version == 1
            && !self.has_new_names
            && self.witnesses() > 1
            && self.shared.chain.upgrade_time().is_none_or(|time| time > genesis.names_kept_until())
    }

    async fn look_up_old_name(&self, content: &Content, name: &Name) -> Result<Option<Confirmation>, Error> {
        let (scope, by_name) = (content.scope(), Lookup::Name { label: name.label.clone(), part: 0 });
        if !self.patiently(|client| client.may_be_old(scope, name)).await? {
            return Ok(None);
        }
        let uses =
            |client: Self| async move { client.uses_by_job(&name.label, &name.job, &[(scope, 0)]).await };
        let found = match self.patiently(uses).await {
            Ok(found) => found,
            // Too few have a record, but a receipt needs only one.
            Err(Error::Pruned { detail } | Error::MaybePruned { detail }) => {
                let receipt = self.receipt(scope, &by_name).await.ok().filter(|first| first.is_for(content));
                return receipt.map(Some).ok_or(Error::Unknown { last: Some(Cause::Pruned), detail });
            }
            Err(error) => return Err(error),
        };
        // An old use without a result is the ledger's own record.
        let old = found.uses[0].as_ref().filter(|first| found.is_old(first));
        let Some(FirstUse { height, job, result: Some(result), .. }) = old else { return Ok(None) };
        let refused = |cause, detail| Err(Error::Refused { cause, detail });
        let conflict =
            || refused(Cause::Conflict, format!("block {height} has this name with other contents"));
        if *job != job_mark(&name.job) {
            return conflict();
        }
        match self.receipt(scope, &Lookup::Id(result.id)).await {
            Ok(first) if first.is_for(content) => Ok(Some(first)),
            Ok(_) => conflict(),
            Err(error) => refused(Cause::Used, format!("it is final in block {height}, but {error}")),
        }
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
