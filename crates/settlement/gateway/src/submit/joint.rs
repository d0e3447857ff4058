//! Joins the inclusions of one message, so that those of a block share one proof.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::BorshDeserialize;
use switchyard_api::{JointAnswer, Neighbours};
use switchyard_types::{Digest, Height, Outcome, PathJoiner};
use tokio::time::Instant;

/// A client needs every submission of a joint answer to check it, and forgets those that it has given up after four seconds.
const AGE_MAX: Duration = Duration::from_secs(2);
const AGE_STEP: Duration = Duration::from_millis(250);
const RUN_BYTES: usize = 20;
const INFALLIBLE: &str = "this validator has encoded the inclusion";

#[derive(Default)]
pub struct Joiner {
    /// From when on the submissions from each number on have come, oldest first.
    arrivals: VecDeque<(Instant, u64)>,
    arrived: u64,
    blocks: Vec<Block>,
    count: usize,
}

#[derive(Default)]
struct Block {
    height: Height,
    runs: Vec<Neighbours>,
    outcomes: Vec<u8>,
    paths: PathJoiner,
}

impl Joiner {
    /// So many more submissions have come.
    pub fn note_arrivals(&mut self, now: Instant, count: usize) {
        self.forget_old(now);
        if self.arrivals.back().is_none_or(|(since, _)| *since + AGE_STEP < now) {
            self.arrivals.push_back((now, self.arrived));
        }
        self.arrived += count as u64;
    }

    pub fn forget_old(&mut self, now: Instant) {
        while self.arrivals.pop_front_if(|(since, _)| *since + AGE_MAX < now).is_some() {}
    }

    /// Takes an `inclusion` that holds exactly the submission that was sent, which has `sent_bytes`. Returns about how many
    /// bytes the message has gained, unless the submission is too old.
    pub fn push(&mut self, number: u64, mut inclusion: &[u8], sent_bytes: usize) -> Option<usize> {
        self.arrivals.front().filter(|(_, first)| *first <= number)?;
        let (height, position) = <(Height, u32)>::deserialize(&mut inclusion).expect(INFALLIBLE);
        let mut rest = &inclusion[sent_bytes..];
        let (index, lines) = <(u32, u32)>::deserialize(&mut rest).expect(INFALLIBLE);
        let outcomes = rest;
        (0..lines).for_each(|_| _ = Outcome::deserialize(&mut rest).expect(INFALLIBLE));
        let (outcomes, path) =
            (&outcomes[..outcomes.len() - rest.len()], rest[size_of::<u32>()..].as_chunks().0);

        let mut bytes = outcomes.len();
        if !self.blocks.last().is_some_and(|last| last.height == height && last.paths.takes(position)) {
            self.blocks.push(Block { height, ..Block::default() });
        }
        let block = self.blocks.last_mut().expect("there is one now");
        match block.runs.last_mut() {
            Some(run)
                if (run.number + u64::from(run.count), run.position + run.count) == (number, position) =>
            {
                run.count += 1
            }
            _ => {
                block.runs.push(Neighbours { count: 1, number, position, index });
                bytes += RUN_BYTES + size_of_val(path);
            }
        }
        block.outcomes.extend_from_slice(outcomes);
        block.paths.push(position, path);
        self.count += 1;
        Some(bytes)
    }

    /// How many answers it holds.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn take(&mut self) -> Vec<JointAnswer> {
        self.count = 0;
        let answer = |Block { height, runs, outcomes, paths }| {
            let joint_path =
                Vec::from_iter(paths.finish().into_iter().map(|Digest(node)| node)).into_flattened();
            JointAnswer { height: height.0, runs, outcomes: outcomes.into(), joint_path: joint_path.into() }
        };
        std::mem::take(&mut self.blocks).into_iter().map(answer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submission_that_its_client_may_have_forgotten_is_not_joined() {
        let (mut joiner, began) = (Joiner::default(), Instant::now());
        let inclusion = switchyard_types::encode(&(Height(1), 0_u32, 0_u32, vec![Outcome::Settled], 0_u32));
        joiner.note_arrivals(began, 2);
        joiner.note_arrivals(began + AGE_MAX, 1);
        let mut joins = |number, now| {
            joiner.forget_old(now);
            joiner.push(number, &inclusion, 0).is_some()
        };
        let later = began + AGE_MAX + AGE_STEP;
        assert_eq!([joins(0, began + AGE_MAX), joins(1, later), joins(2, later)], [true, false, true]);
    }
}
