//! Holds one validator's word on a name against receipts. Otherwise a liar could call an unpaid line settled, or call a
//! settled one refused and so have it paid again. It can still leave results out, but the ledger then refuses those lines.

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use switchyard_api::{Cause, NameQuery};
use switchyard_types::{
    Content, Cut, FirstResult, Header, IncludedCut, Lookup, Name, NameState, Offset, OldPart, Scope,
    contents_mark, job_mark,
};

use crate::names::leads_to;
use crate::witness::unproved;
use crate::{Client, Confirmation, Error};

const PROOFS_AT_ONCE: usize = 16;

impl Client {
    /// Fails unless receipts bear out the results in `states`. Names outlive their blocks, and the book of names has no
    /// short proofs, so a result without a receipt takes the word of more validators than can lie.
    pub(crate) async fn prove_names(
        &self,
        name: &NameQuery,
        scopes: &[Scope],
        states: &mut [NameState],
    ) -> Result<(), Error> {
        let prove = |(scope, state): (&Scope, _)| self.has_receipts(*scope, &name.name, state).boxed();
        let proofs: Vec<_> = scopes.iter().zip(&*states).map(prove).collect();
        let proved: Vec<bool> = stream::iter(proofs).buffered(PROOFS_AT_ONCE).try_collect().await?;
        let (places, scopes): (Vec<_>, Vec<_>) =
            scopes.iter().copied().enumerate().filter(|(place, _)| !proved[*place]).unzip();
        let witnessed = self.unbound().whole_states(name, &scopes).await.map_err(unproved)?;
        for (place, state) in places.into_iter().zip(witnessed) {
            if !leads_to(&states[place], &state) && !leads_to(&state, &states[place]) {
                return Err(unproved("they contradict it"));
            }
            states[place] = state;
        }
        Ok(())
    }

    /// False if the validator lacks a receipt for some result in `state`. Fails if one contradicts it.
    async fn has_receipts(&self, scope: Scope, label: &str, state: &NameState) -> Result<bool, Error> {
        let require = |holds: bool| {
            let detail =
                format!("the validator's word on the name {label:?} is at odds with its own receipts");
            holds.then_some(()).ok_or(Error::Unavailable { detail })
        };
        match state {
            NameState::Unused | NameState::HistoryUnknown => {}
            NameState::Job(job) => {
                let mut line = 0;
                for cut in &job.cuts {
                    let lookup = Lookup::Line { label: label.into(), line };
                    let Some(receipt) = self.proof(scope, lookup).await? else { return Ok(false) };
                    require(
                        cut.first == line
                            && cut_in(&receipt, scope) == Some((job.job, job.total, cut.clone())),
                    )?;
                    line = cut.offsets().end;
                }
                require(line > 0 && line == job.done)?;
            }
            NameState::Closed(name) => {
                for (old, part) in name.parts.iter().zip(0..) {
                    let lookup = Lookup::Name { label: label.into(), part };
                    let Some(receipt) = self.proof(scope, lookup).await? else { return Ok(false) };
                    require(old.first.job == name.job && is_part_in(&receipt, old))?;
                }
                require(!name.parts.is_empty())?;
            }
        }
        Ok(true)
    }

    async fn proof(&self, scope: Scope, lookup: Lookup) -> Result<Option<Confirmation>, Error> {
        match self.recorded_receipt(scope, &lookup).await {
            Err(
                Error::Pruned { .. }
                | Error::MaybePruned { .. }
                | Error::Refused { cause: Cause::NotFound | Cause::Used, .. },
            ) => Ok(None),
            // The caller would take a refusal for that of its own payment.
            Err(error @ Error::Refused { .. }) => Err(Error::Unavailable { detail: error.to_string() }),
            receipt => receipt.map(Some),
        }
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
