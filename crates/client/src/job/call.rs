//! What one call has signed. A recovery may keep any of it, so the call remembers it through all its attempts.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_types::{Generation, SubmissionId};

use super::{LineResult, Verdict};
use crate::{Client, Error};

/// Clones share the ids.
#[derive(Clone, Default)]
pub(crate) struct Signed(Arc<Mutex<HashSet<SubmissionId>>>);

impl Signed {
    pub fn add(&self, ids: impl Iterator<Item = SubmissionId>) {
        self.0.lock().extend(ids);
    }

    /// A line is a repeat unless this call has signed its submission.
    pub fn mark(&self, result: &mut LineResult) {
        result.repeat = self.lacks(result.id);
    }

    pub fn lacks(&self, id: SubmissionId) -> bool {
        !self.0.lock().contains(&id)
    }

    pub fn mark_all(&self, verdicts: &mut [Verdict]) {
        for verdict in verdicts {
            if let Verdict::Final(result) = verdict {
                self.mark(result);
            }
        }
    }
}

impl Client {
    /// Repeats `attempt` until the client has learnt of no recovery during it. Once an earlier attempt has `signed`
    /// something, no error may say that nothing was sent.
    pub(super) async fn in_one_generation<T, F: Future<Output = Result<T, Error>>>(
        &self,
        signed: &Signed,
        attempt: impl Fn(Generation) -> F,
    ) -> Result<T, Error> {
        loop {
            let (generation, has_sent) = (self.generation(), !signed.0.lock().is_empty());
            match attempt(generation).await {
                _ if self.generation() != generation => {}
                Err(
                    Error::Behind { detail }
                    | Error::Unavailable { detail }
                    | Error::Undecided { detail }
                    | Error::MaybePruned { detail }
                    | Error::Signing { detail },
                ) if has_sent => {
                    let detail =
                        format!("a recovery may have kept what was sent before it. Since then: {detail}");
                    return Err(Error::Unknown { last: None, detail });
                }
                Err(Error::Device { detail, .. }) if !signed.0.lock().is_empty() => {
                    let detail =
                        format!("what was sent earlier may have been included. Since then: {detail}");
                    return Err(Error::Unknown { last: None, detail });
                }
                answer => return answer,
            }
        }
    }
}
