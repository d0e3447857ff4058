//! Issuing and redeeming. The ledger takes those only under a name, and itself sees to it that a name counts once. They share
//! their names with the commands `issue` and `redeem`. The adapter adds only that a refused name stays so after a rollback.

use switchyard_client::{Cause, Error, Fence, Job, LineResult};
use switchyard_types::{Action, Line, Outcome};
use tokio::task::block_in_place;

use super::claims::Subject;
use super::unpaid::Fate;
use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::books::refused_names::name_key;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

pub struct Supplied {
    pub booked: Booked,
    pub fate: Fate,
    pub is_repeat: bool,
}

fn problem_of(error: Error) -> Problem {
    if error.is_refusal(Cause::Conflict) { Kind::Conflict.because(error) } else { error.into() }
}

impl Adapter {
    /// Has `line` included, unless its issuer has used the `name` before.
    pub async fn supply(&self, caller: &Caller, name: &str, line: Line, unit: Unit) -> Result<Supplied> {
        let (key, job) =
            (name_key(line.transfer.from, name), Job::of(name, Action::of_lines(vec![line.clone()])));
        let _claim = self.claims.take(Subject::Key(key)).await?;
        let result = match Box::pin(self.client.payment(&job)).await.map_err(problem_of)? {
            Some(earlier) => Some(earlier.results[0]),
            None if self.index.refused_name(key)?.is_some() => None,
            None => Some(self.supply_anew(caller, job, &line, unit).await?),
        };
        let is_repeat = result.is_none_or(|result| result.repeat);
        let booked = match result {
            Some(LineResult { outcome, height, index, time, id, scope, .. }) => {
                require!(
                    outcome != Outcome::Paused,
                    Paused,
                    "since a rollback, it waits until the members have resumed"
                );
                let booked = Booked { height, time, index, id, line, outcome, hold: None };
                if !outcome.is_success() {
                    require!(
                        !Box::pin(self.client.name_family(name, scope)).await?.is_retried(),
                        Conflict,
                        "it was refused, and a command has tried it again with --retry, which may have settled"
                    );
                    block_in_place(|| self.writer.lock().refuse_names(&[(key, booked.clone())]))?;
                }
                booked
            }
            None => {
                let undone = self.index.refused_name(key)?.filter(|undone| undone.line == line);
                undone.ok_or_else(|| Kind::Conflict.because("this name has been used for another order"))?
            }
        };
        let state = State::of(booked.outcome, booked.line.transfer.amount);
        let fate = self.fate_in(state, |index| Ok(index.refused_name(key)?.is_some())).await?;
        Ok(Supplied { booked, fate, is_repeat })
    }

    /// A tenure begins only once every gap is accepted, and its fence lets no signing pass the next rollback.
    async fn supply_anew(&self, caller: &Caller, job: Job, line: &Line, unit: Unit) -> Result<LineResult> {
        self.accounts.forget_key(line.transfer.from);
        let licence = self.licence(caller, line.transfer.from, unit).await;
        let (tenure, key) = licence.map_err(|problem| match problem.kind {
            // Another adapter may have the key, and this very order on its way.
            Kind::Forbidden => Kind::WrongKey.because(problem),
            _ => problem,
        })?;
        let terms = tenure.terms(key).expect("a licence has the fence of its key");
        let job = job.fence(Fence { since: terms.generation, number: terms.fence.unwrap_or_default() });
        let made = Box::pin(self.client.pay(&*self.keys.get(key).signer, &job)).await;
        Ok(made.map_err(problem_of)?.results[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_was_never_sent_says_why() {
        let refused = |cause| Error::Refused { cause, detail: String::new() };
        let errors = [
            Error::Device { detail: String::new(), may_pass: true },
            refused(Cause::OutOfNames),
            refused(Cause::Conflict),
        ];
        assert_eq!(
            errors.map(|error| problem_of(error).kind),
            [Kind::Device, Kind::Unavailable, Kind::Conflict]
        );
    }
}
