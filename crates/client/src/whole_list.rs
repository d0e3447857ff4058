//! A list with several payers can be paid as one submission, or payer by payer, as `switchyard submit` does. The two share
//! a name and a job, but no contents, so the ledger calls the one a conflict of the other.

use std::collections::BTreeSet;

use switchyard_api::Cause;
use switchyard_types::*;

use crate::{Client, Error};

impl Client {
    /// Keeps a `conflict` from telling a program that a list is unpaid when that very list may be paid.
    pub(crate) async fn unless_paid_by_payer(&self, content: &Content, error: Error) -> Error {
        let Some(name) = content.name.as_ref().filter(|_| error.is_refusal(Cause::Conflict)) else {
            return error;
        };
        let payers: BTreeSet<_> = content.transfers().iter().map(|transfer| transfer.from).collect();
        if payers.len() < 2 || *name != Name::of_job(&name.label, &content.action) {
            return error;
        }
        let parts: Vec<_> = payers.into_iter().map(|payer| (Scope::Account(payer), 0)).collect();
        let detail = match self.uses_by_job(&name.label, &name.job, &parts).await {
            Ok(found) if found.uses.iter().flatten().all(|first| first.job != job_mark(&name.job)) => return error,
            Ok(_) => "this list has been sent payer by payer under this name. `switchyard submit` finishes it, and gives \
                      each line's result"
                .into(),
            Err(unread) => format!("the name is taken, perhaps by this very list: {unread}"),
        };
        Error::Unknown { last: Some(Cause::Conflict), detail }
    }
}
