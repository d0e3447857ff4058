//! Holds one validator's word on a name against receipts. Otherwise a liar could call an unpaid line settled, or call a
//! settled one refused and so have it paid again. It can still leave results out, but the ledger then refuses those lines.

use switchyard_api::Cause;
use switchyard_types::*;

use crate::{Client, Confirmation, Error};

/// Which results need a receipt.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Proven {
    /// Names outlive their blocks, so a report can ask for no more. A liar can call any block pruned.
    UnlessPruned,
    /// This is for the results on which a new payment rests.
    All,
}

impl Client {
    /// Fails unless receipts bear out the results in `state`.
    pub(crate) async fn prove_name(
        &self,
        scope: Scope,
        label: &str,
        state: &NameState,
        proven: Proven,
    ) -> Result<(), Error> {
        let require = |holds: bool| {
            let detail =
                format!("the validator's word on the name {label:?} is at odds with its own receipts");
            holds.then_some(()).ok_or(Error::Unavailable { detail })
        };
        match state {
            NameState::Unused | NameState::HistoryUnknown => Ok(()),
            NameState::Job(job) => {
                let mut line = 0;
                for cut in &job.cuts {
                    let receipt =
                        self.proof(scope, Lookup::Line { label: label.into(), line }, proven).await?;
                    let is_shown =
                        |receipt| cut_in(&receipt, scope) == Some((job.job, job.total, cut.clone()));
                    require(cut.first == line && receipt.is_none_or(is_shown))?;
                    line = cut.offsets().end;
                }
                require(line > 0 && line == job.done)
            }
            NameState::Closed(name) => {
                for (old, part) in name.parts.iter().zip(0..) {
                    let receipt =
                        self.proof(scope, Lookup::Name { label: label.into(), part }, proven).await?;
                    require(
                        old.first.job == name.job && receipt.is_none_or(|receipt| is_part_in(&receipt, old)),
                    )?;
                }
                require(!name.parts.is_empty())
            }
        }
    }

    async fn proof(
        &self,
        scope: Scope,
        lookup: Lookup,
        proven: Proven,
    ) -> Result<Option<Confirmation>, Error> {
        let error = match self.receipt(scope, &lookup).await {
            Ok(receipt) => return Ok(Some(receipt)),
            Err(
                Error::Pruned { .. } | Error::MaybePruned { .. } | Error::Refused { cause: Cause::Used, .. },
            ) if proven == Proven::UnlessPruned => return Ok(None),
            Err(error) => error,
        };
        Err(match error {
            Error::Pruned { .. } | Error::Refused { cause: Cause::NotFound | Cause::Used, .. } => {
                let detail = format!(
                    "the one validator that was asked cannot prove what it says of this name ({error}). Ask them \
                     all, as by leaving out --validator"
                );
                Error::MaybePruned { detail }
            }
            // The caller would take a refusal for that of its own payment.
            Error::Refused { .. } => Error::Unavailable { detail: error.to_string() },
            error => error,
        })
    }
}

/// The job, the number of lines and the cut that the ledger has recorded for `actor`.
fn cut_in(receipt: &Confirmation, actor: Scope) -> Option<([u8; 8], u32, IncludedCut)> {
    let (content, &Header { height, time, .. }) = (&receipt.entry().submission.content, receipt.header());
    let Some(Name { job, cut: Cut::Offsets(offsets), .. }) = &content.name else { return None };
    let &Offset { first, total } =
        offsets.get(content.action.actors().iter().position(|(one, _)| *one == actor)?)?;
    let (id, scope, index) = (content.id, content.scope(), receipt.index());
    // An order has no line, and one outcome.
    let actors = content.lines().map(|line| Scope::Account(line.actor())).chain([scope]);
    let all = (index..).zip(receipt.outcomes().iter().copied());
    let results = all.zip(actors).filter(|(_, one)| *one == actor).map(|(result, _)| result).collect();
    Some((job_mark(job), total, IncludedCut { height, time, id, scope, index, first, results }))
}

fn is_part_in(receipt: &Confirmation, OldPart { first, contents }: &OldPart) -> bool {
    let Content { id, name: Some(name), action, .. } = &receipt.entry().submission.content else {
        return false;
    };
    let result = FirstResult::new(*id, receipt.index(), receipt.outcomes());
    (first.height, first.time) == (receipt.height(), receipt.header().time)
        && (first.job, *contents) == (job_mark(&name.job), contents_mark(name, action))
        && first.result.as_ref().is_none_or(|kept| *kept == result)
}
