//! Reads a job's progress so that no linked group is done in part.
//!
//! Its payers' names are read page by page, while another run may be paying. A group is included whole, so one that seems
//! split shows that the pages are of different heights.

use super::Job;
use super::lane::Progress;
use crate::{Client, Error};

impl Job {
    /// Reads how far these `actors` have come. They include all that share a group with one of them.
    pub(super) async fn read(&self, client: &Client, actors: &[usize]) -> Result<Vec<Progress>, Error> {
        let mut before = None;
        loop {
            let all = self.read_each(client, actors).await?;
            let done =
                Vec::from_iter(actors.iter().zip(&all).map(|(actor, its)| (*actor, its.verdicts.len())));
            if self.is_settled_view(&done, &mut before) {
                return Ok(all);
            }
        }
    }

    /// `done` has each actor's number of final lines, and `before` their sum at the last reading. A reading that has not grown
    /// is of one height, so a finite job is read only so often.
    fn is_settled_view(&self, done: &[(usize, usize)], before: &mut Option<usize>) -> bool {
        let sum = done.iter().map(|(_, lines)| lines).sum();
        if done.len() < 2 || sum == 0 || before.replace(sum) >= Some(sum) {
            return true;
        }
        let places = done.iter().flat_map(|(actor, lines)| {
            self.list.actors[*actor].places.iter().enumerate().map(move |(nth, place)| (*place, nth < *lines))
        });
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places
            .array_windows()
            .all(|[(place, is_done), next]| !self.is_linked(*place) || *next != (place + 1, !is_done))
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{AccountId, Action, Line, LineDetail, Transfer};

    use super::*;

    #[test]
    fn a_split_group_is_read_again_while_the_job_gets_on() {
        let line = |(from, linked)| Line {
            transfer: Transfer {
                from: AccountId(from),
                to: AccountId(9),
                amount: 1,
                reference: String::new(),
            },
            detail: LineDetail { linked, ..LineDetail::default() },
        };
        let lines = [(0, true), (1, false), (1, true), (0, false), (0, false)].map(line);
        let job = Job::of("pairs", Action::of_lines(lines.into()));
        let mut before = None;
        let mut is_taken =
            |[first, second]: [usize; 2]| job.is_settled_view(&[(0, first), (1, second)], &mut before);
        assert_eq!([[0, 1], [2, 1], [2, 2]].map(&mut is_taken), [false, false, true]);
        before = None;
        assert_eq!(
            [[3, 1]; 2].map(|[first, second]| job.is_settled_view(&[(0, first), (1, second)], &mut before)),
            [false, true]
        );
    }
}
