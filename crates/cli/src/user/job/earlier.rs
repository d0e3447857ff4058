//! What earlier runs under a job's name have made final.

use std::collections::{BTreeMap, HashMap};

use switchyard_client::{Cause, Error, FirstUses};
use switchyard_types::*;

use super::{Job, Keys, Paid, Results, Verdict, finals};
use crate::failure::Failure;
use crate::user::sending::conflict;

const CUT_OTHERWISE: &str = "a program has sent this very list under this name, cut into other parts, so some or all of it \
                             is paid. This run has sent nothing. Run that program again: it alone can finish the list and \
                             give each line's result. A new name would pay lines twice";

#[derive(Default)]
pub struct Earlier {
    /// By payer, the verdicts of its first lines, on the validators' word.
    pub(super) verdicts: HashMap<usize, Vec<Verdict>>,
    /// Lines from this block on are sent again for their receipts, since they rest on one validator's word.
    doubted_from: Option<Height>,
    /// By payer, why its other lines must not be sent.
    pub(super) withheld: BTreeMap<usize, Error>,
    /// Some are from so long ago that release 0.3.0 would have paid them anew.
    pub had_lapsed: bool,
    /// Release 0.3.0 has used the name for some payer.
    pub(super) is_old: bool,
}

impl Earlier {
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty()
    }

    /// The block of the payer's last final line.
    pub(super) fn reached(&self, payer: usize) -> Height {
        match self.verdicts.get(&payer).and_then(|verdicts| verdicts.last()) {
            Some(Verdict::Final { height, .. }) => *height,
            _ => Height(0),
        }
    }

    /// Where a run starts with `payer`. Without its key, there is nothing to send.
    pub(super) fn start(&self, payer: usize, has_key: bool) -> Paid {
        let error = self.withheld.get(&payer).cloned();
        let is_done = |verdict: &&Verdict| match verdict {
            _ if !has_key || error.is_some() => true,
            Verdict::Final { height, .. } => self.doubted_from.is_none_or(|doubted| *height < doubted),
            _ => false,
        };
        let verdicts = self.verdicts.get(&payer).into_iter().flatten().take_while(is_done).copied().collect();
        Paid { payer, verdicts, error }
    }
}

impl Job {
    /// Looks up every part. Fails if the name has been used for another list, and for this one not at all.
    pub async fn check_name(&self) -> Result<Earlier, Failure> {
        let parts_of = |payer| (0..self.parts_of(payer).len()).map(move |part| self.part(payer, part));
        let parts: Vec<_> = (0..self.payers.len()).flat_map(parts_of).collect();
        let found = self.client.uses_by_job(&self.name.label, &self.name.job, &parts).await?;
        let checkpoint =
            self.client.network().checkpoint.as_ref().map(|epochs| epochs.current().first_height);
        let provable_from = found.oldest.max(checkpoint.unwrap_or_default());
        let doubted_from = (self.client.witnesses() == 1).then_some(provable_from);
        let mut earlier = Earlier { doubted_from, ..Earlier::default() };
        earlier.is_old = found.uses.iter().flatten().any(|first| found.is_old(first));
        // A program may have sent the whole list as one submission, whose result only the first payer keeps.
        let is_one = self.payers.len() > 1 && self.transfers.len() <= limits::SUBMISSION_TRANSFERS_MAX;
        let whole =
            is_one.then(|| self.verdicts_of(&found, 0, (0, &Vec::from_iter(0..self.transfers.len()))));
        if let Some(all) = whole.flatten() {
            let own = |lines: &Vec<usize>| lines.iter().map(|line| all[*line]).collect();
            let verdicts = self.payers.iter().map(own).enumerate().collect();
            let had_lapsed = found.uses[0].as_ref().is_some_and(|first| found.had_lapsed(first));
            return Ok(Earlier { verdicts, had_lapsed, ..Earlier::default() });
        }
        let mut uses = found.uses.iter().enumerate();
        for payer in 0..self.payers.len() {
            let mut verdicts = Vec::new();
            for ((part, lines), (place, first)) in self.parts_of(payer).enumerate().zip(&mut uses) {
                let Some(first) = first.as_ref().filter(|first| first.job == job_mark(&self.name.job)) else {
                    continue;
                };
                let own = self.verdicts_of(&found, place, (part, lines));
                let own = own.ok_or_else(|| Failure::unknown("unknown", CUT_OTHERWISE))?;
                if verdicts.len() == part * limits::SUBMISSION_TRANSFERS_MAX {
                    verdicts.extend(own);
                    earlier.had_lapsed |= part == 0 && found.had_lapsed(first);
                }
            }
            if !verdicts.is_empty() {
                earlier.verdicts.insert(payer, verdicts);
            }
        }
        match found.uses.iter().flatten().next() {
            Some(other) if earlier.is_empty() => Err(conflict(&self.name.label, other, &found)),
            _ => Ok(earlier),
        }
    }

    /// After a recovery, or after a program has taken the name, what a run has collected gives way to what the chain holds.
    pub async fn confirm(&self, results: Results) -> Results {
        let is_taken = results.stopped_by.as_ref().is_some_and(|error| error.is_refusal(Cause::Conflict));
        let stopped_by = match self.require_same_chain() {
            Err(recovery) => Some(recovery),
            Ok(()) if is_taken => results.stopped_by,
            Ok(()) => return results,
        };
        let (earlier, rest) = match self.check_name().await {
            Err(failure) if failure.is_conflict() => (Earlier::default(), Verdict::Conflict),
            found => (found.unwrap_or_default(), Verdict::Unknown),
        };
        Results { stopped_by, ..self.results_of(&earlier, rest) }
    }

    /// Whether a program could send the whole list as one submission, whose result the first payer then has.
    pub(super) fn fits_one_submission(&self, keys: &Keys) -> bool {
        let Keys::ByPayer(keys) = keys else { return false };
        let one = keys.values().next().map(|key| key.public_key());
        self.transfers.len() <= limits::SUBMISSION_TRANSFERS_MAX
            && keys.values().all(|key| Some(key.public_key()) == one)
    }

    /// The payers that have lines left.
    pub(super) fn unfinished(&self, earlier: &Earlier) -> impl Iterator<Item = usize> {
        (0..self.payers.len()).filter(|payer| !self.is_finished(*payer, earlier))
    }

    pub(super) fn is_finished(&self, payer: usize, earlier: &Earlier) -> bool {
        earlier.verdicts.get(&payer).is_some_and(|verdicts| verdicts.len() == self.payers[payer].len())
    }

    /// The accounts whose keys a run cannot do without.
    pub fn owing(&self, earlier: &Earlier) -> impl Iterator<Item = AccountId> {
        self.unfinished(earlier)
            .map(|payer| self.account(payer))
            .chain(self.also_claimed.filter(|_| earlier.is_empty()))
    }

    /// What was final `earlier`. All other lines get the verdict `rest`.
    pub fn results_of(&self, earlier: &Earlier, rest: Verdict) -> Results {
        let mut verdicts = vec![rest; self.transfers.len()];
        for (payer, known) in &earlier.verdicts {
            self.payers[*payer].iter().zip(known).for_each(|(line, known)| verdicts[*line] = *known);
        }
        let withheld = earlier.withheld.values().next().cloned();
        Results { verdicts, stopped_by: None, had_lapsed: earlier.had_lapsed, withheld }
    }

    /// None unless the use at this `place` is of this job's `part` with exactly these `lines`.
    fn verdicts_of(
        &self,
        found: &FirstUses,
        place: usize,
        (part, lines): (usize, &[usize]),
    ) -> Option<Vec<Verdict>> {
        let first = found.uses[place].as_ref().filter(|first| first.job == job_mark(&self.name.job))?;
        let verdicts: Vec<_> = match &first.result {
            Some(result) => finals(result.outcomes(), (first.height, result.index), result.id, true)
                .take(lines.len() + 1)
                .collect(),
            None => vec![Verdict::Used; lines.len()],
        };
        let action = Action::Transfers(lines.iter().map(|line| self.transfers[*line].clone()).collect());
        let mark = contents_mark(&Name { cut: Cut::Part(part as u32), ..self.name.clone() }, &action);
        (verdicts.len() == lines.len() && !found.has_other_contents(place, mark)).then_some(verdicts)
    }

    /// Adds the verdicts of the payer's next part, which is final in a block that has been pruned.
    pub(super) async fn recall_next(&self, paid: &mut Paid) -> Result<(), Error> {
        let part = paid.next_part();
        let lines = self.parts_of(paid.payer).nth(part).expect("it was just sent");
        let found =
            self.client.uses_by_job(&self.name.label, &self.name.job, &[self.part(paid.payer, part)]).await;
        let verdicts = found.ok().and_then(|found| self.verdicts_of(&found, 0, (part, lines)));
        let detail = "a part is final from an earlier run, but its result could not be read".into();
        paid.verdicts.extend(verdicts.ok_or(Error::Unknown { last: Some(Cause::Used), detail })?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use switchyard_client::{Addresses, Client, Network, Options, now};

    use super::*;
    use crate::user::job::Recoveries;

    #[tokio::test]
    async fn a_rerun_that_gets_no_answer_still_reports_all_that_was_final() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let api = silent.local_addr().unwrap().to_string();
        let test = TestNetwork::new(1, 8, 10);
        let genesis = test.genesis(Committee::new(1), "pbft", FaultModel::Byzantine, now());
        let network =
            Network::new(genesis, vec![Addresses { peer: String::new(), api, http: String::new() }]);
        let client =
            Client::new(network, Options { only: None, timeout: Duration::from_millis(100) }).unwrap();
        let pay =
            |from| Transfer { from: AccountId(from), to: AccountId(0), amount: 1, reference: String::new() };
        let job = Arc::new(Job::new(client, Recoveries::default(), "wages".into(), vec![pay(1), pay(2)]));
        let known = finals([Outcome::Settled].into_iter(), (Height(5), 0), SubmissionId([1; 16]), true);
        let earlier = Earlier { verdicts: [(0, known.collect())].into(), ..Earlier::default() };
        let results =
            job.run(&Arc::new(Keys::Derived(test)), earlier, &indicatif::ProgressBar::hidden()).await;
        assert!(results.verdicts[0].status() == "settled" && results.verdicts[1].is_open());
    }
}
