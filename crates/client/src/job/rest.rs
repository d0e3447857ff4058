//! Finishing a job whose name the upgrade has closed.
//!
//! A payer's open lines go under a name that follows from the job's, and are counted from 0 there. A chain's closed names
//! never change once its import has ended, and a run signs the generation in which it has read them. So all senders agree
//! on which lines are open, and a rollback that changes those has undone the second name too.

use switchyard_types::{Cut, Name, rest_label};

use super::Job;
use super::lane::{Bar, Progress};
use crate::{Client, Error};

/// The name of one payer's cut, if an earlier version has included its first `old_lines`.
pub(super) fn name_of_rest(mut name: Name, old_lines: usize) -> Name {
    if let Cut::Offsets(offsets) = &mut name.cut {
        offsets[0].first -= old_lines as u32;
        offsets[0].total -= old_lines as u32;
    }
    Name { label: rest_label(&name.label), ..name }
}

impl Job {
    /// Reads how far these `actors` have come, under both names. Each may be read at another height.
    pub(super) async fn read_each(&self, client: &Client, actors: &[usize]) -> Result<Vec<Progress>, Error> {
        let has_rest = |actor: usize, progress: &Progress| {
            matches!(progress.bar, Some(Bar::Closed { is_read: true, .. }))
                && !self.left(actor, progress).is_empty()
        };
        let all = self.read_own_name(client, actors).await?;
        if !actors.iter().zip(&all).any(|(actor, progress)| has_rest(*actor, progress)) {
            return Ok(all);
        }
        let rests = self.states(client, &rest_label(&self.label), actors).await?;
        // That has waited for the import, which may have added old parts.
        let mut all = self.read_own_name(client, actors).await?;
        for ((&actor, progress), state) in actors.iter().zip(&mut all).zip(rests) {
            if !has_rest(actor, progress) {
                continue;
            }
            let rest = self.progress_in(&state, self.left(actor, progress).len());
            match &mut progress.bar {
                // One validator can prove the old parts that it shows, but not that there are no more.
                Some(Bar::Closed { is_read, .. }) if client.only.is_some() && rest.verdicts.is_empty() => {
                    *is_read = false;
                }
                bar => {
                    *bar = rest.bar.or(*bar);
                    progress.old_lines = rest.bar.is_none().then_some(progress.verdicts.len());
                    progress.verdicts.extend(rest.verdicts);
                }
            }
        }
        Ok(all)
    }
}
