//! The gateway's part in sending: it gathers submissions into batches, at the interval that the engine asks for.

use std::collections::VecDeque;

use switchyard_engine::Input;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use super::{Cluster, Job, MachineId};
use crate::Detail;
use crate::trace::Brief;

#[derive(Default)]
pub(super) struct Door {
    waiting: VecDeque<Submission>,
    waiting_bytes: usize,
    /// No batch leaves before this unless it is full.
    due: Time,
    /// Those that were ordered before what they come after.
    out_of_order: Vec<Submission>,
}

impl Door {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn push(&mut self, submission: Submission) {
        self.waiting_bytes += encode(&submission).len();
        self.waiting.push_back(submission);
    }

    /// As many of the oldest as fit a batch, if it is time for one.
    fn cut(&mut self, now: Time) -> Option<Vec<Submission>> {
        if self.waiting.is_empty() || now < self.due && self.waiting_bytes <= BATCH_BYTES_MAX {
            return None;
        }
        let mut bytes = 0;
        let fits = |submission: &&Submission| {
            bytes += encode(submission).len();
            bytes <= BATCH_BYTES_MAX
        };
        let count = self.waiting.iter().take_while(fits).count();
        let taken: Vec<_> = self.waiting.drain(..count).collect();
        self.waiting_bytes -= taken.iter().map(|submission| encode(submission).len()).sum::<usize>();
        Some(taken)
    }
}

impl Cluster {
    /// Hands a submission to the machine's gateway, if it is running. After a quiet spell it leaves at once,
    /// in a batch of its own.
    pub fn submit(&mut self, machine: MachineId, submission: &Submission) {
        let Some(process) = &mut self.machines[machine].process else { return };
        process.door.push(submission.clone());
        self.cut_batches(machine);
    }

    /// Ends the machine's own batches in `commit`. What was out of order goes back to the door once the submission that
    /// it comes after has been committed, or has gone back itself.
    pub(super) fn end_own_batches(&mut self, machine: MachineId, commit: &Commit) {
        let process = self.machines[machine].process.as_mut().expect("only a running machine commits");
        for Step { batches, execution, .. } in &commit.steps {
            let mut fates = execution.fates.iter();
            for batch in &batches[..execution.batches_used as usize] {
                let is_own = process.own_batches.remove(&batch.id()).is_some();
                if execution.fates.contains(&Fate::OutOfOrder) {
                    let early = batch
                        .submissions()
                        .zip(&mut fates)
                        .filter(|(_, fate)| is_own && **fate == Fate::OutOfOrder);
                    process.door.out_of_order.extend(early.map(|((submission, _), _)| submission));
                }
            }
        }
        let Some(newest) = commit.headers().next_back() else { return };
        let (door, books) = (&mut process.door, &self.witness.books);
        let is_committed =
            |after: After| books.height_of_id(after.scope, after.id).is_some_and(|its| its <= newest.height);
        let mut ready: VecDeque<_> = door
            .out_of_order
            .extract_if(.., |its| its.content.terms.after.is_some_and(is_committed))
            .collect();
        if ready.is_empty() {
            return;
        }
        while let Some(submission) = ready.pop_front() {
            let after = Some(After { scope: submission.content.scope(), id: submission.content.id });
            ready.extend(door.out_of_order.extract_if(.., |its| its.content.terms.after == after));
            door.push(submission);
        }
        self.schedule(machine, self.now(), Job::Door);
    }

    pub(super) fn cut_batches(&mut self, machine: MachineId) {
        let now = self.now();
        while let Some(submissions) = self.process(machine).door.cut(now) {
            let batch = Batch::of(&submissions).expect("they fit a batch");
            let process = self.process(machine);
            let due = now + process.engine.batch_interval();
            process.door.due = due;
            let ids = submissions.iter().map(|submission| submission.content.id).collect();
            process.own_batches.insert(batch.id(), ids);
            self.log(Detail::Events, format_args!("{machine} is given batch {}", Brief(&batch.id().digest)));
            self.give(
                machine,
                Input::Submit(batch.check(&self.network_id).expect("the signatures are good")),
            );
            self.schedule(machine, due, Job::Door);
        }
    }
}
