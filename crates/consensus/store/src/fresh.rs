//! The steps that were committed last. The index of accounts, followers and questions about payments all want each
//! step just after it was written, and would otherwise each read, unpack and hash it again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_types::{Batch, BatchRef, BatchStart, Digest, Fate, Release, Step};

use crate::frame::Place;

/// About two seconds of 100,000 payments a second.
const BYTES_MAX: usize = 64 << 20;
/// In block time.
const AGE_MAX: Duration = Duration::from_secs(2);
const STEP_OVERHEAD_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(crate) struct Fresh(Mutex<Steps>);

#[derive(Default)]
struct Steps {
    /// Each comes with the place of its execution, and those ascend.
    steps: VecDeque<(Place, Arc<Step>)>,
    bytes: usize,
}

fn bytes_of(Step { proposal, batches, execution }: &Step) -> usize {
    STEP_OVERHEAD_BYTES
        + proposal.batch_bytes()
        + batches.len() * size_of::<(Batch, BatchRef, BatchStart)>()
        + execution.fates.len() * size_of::<(Fate, [Digest; 2])>()
        + execution.releases.len() * size_of::<(Release, [Digest; 2])>()
        + size_of_val(&execution.outcomes[..])
}

impl Fresh {
    /// Readers have a low priority, so the log waits for none of them. A step that is not kept is read from the disk.
    pub fn keep(&self, execution: Place, step: &Step) {
        let Some(mut kept) = self.0.try_lock() else { return };
        let Steps { steps, bytes } = &mut *kept;
        if steps.back().is_none_or(|(last, _)| *last < execution) {
            steps.push_back((execution, Arc::new(step.clone())));
            *bytes += bytes_of(step);
        }
        while let Some((_, gone)) = steps
            .pop_front_if(|(_, old)| *bytes > BYTES_MAX || old.proposal.time + AGE_MAX < step.proposal.time)
        {
            *bytes -= bytes_of(&gone);
        }
    }

    pub fn get(&self, execution: Place) -> Option<Arc<Step>> {
        let steps = &self.0.lock().steps;
        Some(steps[steps.binary_search_by_key(&execution, |(place, _)| *place).ok()?].1.clone())
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Proposal, ProposalContent, ProposalId, Round, Sequence, Timestamp, ValidatorId};

    use super::*;

    fn step(time_ms: u64, batches: Vec<Batch>) -> Step {
        let proposal = Proposal::new(ProposalContent {
            parent: ProposalId::default(),
            sequence: Sequence(1),
            round: Round(0),
            proposer: ValidatorId(0),
            time: Timestamp(time_ms * 1000),
            memo: Vec::new(),
            batches: batches.iter().map(|its| BatchRef { id: its.id(), source: ValidatorId(0) }).collect(),
        });
        Step { proposal, batches, execution: Arc::default() }
    }

    #[test]
    fn steps_leave_when_they_are_old_or_take_too_much_memory() {
        let (fresh, place) = (Fresh::default(), |offset| Place { segment: 1, offset });
        let held = || Vec::from_iter((0..200).filter(|offset| fresh.get(place(*offset)).is_some()));
        (0..4).for_each(|number| fresh.keep(place(number), &step(u64::from(number) * 900, Vec::new())));
        assert_eq!(held(), [1, 2, 3]);
        assert_eq!(*fresh.get(place(2)).unwrap(), step(1800, Vec::new()));
        let mebibyte = step(3000, vec![Batch::new(vec![0; 64 << 10].into()).unwrap(); 16]);
        (100..200).for_each(|number| fresh.keep(place(number), &mebibyte));
        assert_eq!(held(), Vec::from_iter(137..200));
    }
}
