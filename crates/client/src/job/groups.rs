//! Keeps a retry from settling a part of a linked group.
//!
//! The first try's receipt shows its groups, and from version 4 on so does a [note](Note::RefusedGroups). If an earlier block is
//! pruned, the outcomes under the name still show that each `linked_failed` line was linked to its neighbours, as far as the one
//! line of its group that has a refusal of its own. They do not show another payer's lines, so the caller must vouch for the rest.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_types::{FormatVersion, Height, Lookup, Note, Outcome, Scope, SubmissionError, SubmissionId};

use super::{Job, LineResult};
use crate::{Client, Error};

const RECEIPTS_AT_ONCE: usize = 16;
const UNCHECKED: &str = "the first try is from before version 4 and its block is pruned, so nothing shows whether a refused line was \
                         linked to another payer's. Nothing was sent. If your records show that this retry has all of each linked group, \
                         add --checked-groups to the command, or `checked_groups` to the call";

/// Where the chain has a submission of the first try.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sent {
    height: Height,
    index: u32,
    scope: Scope,
    id: SubmissionId,
}

impl Sent {
    fn of(LineResult { height, index, position, scope, id, .. }: LineResult) -> Self {
        Self { height, index: index - position, scope, id }
    }
}

/// What is known of one submission of the first try, by the positions of its lines.
#[derive(Default)]
struct FirstTry {
    outcomes: BTreeMap<u32, Outcome>,
    /// The lines that are tried again, each with its place and its group in the retry.
    retried: BTreeMap<u32, (usize, usize)>,
}

impl FirstTry {
    fn group(&self, position: u32) -> Option<usize> {
        self.retried.get(&position).map(|(_, group)| *group)
    }

    fn splits_at(&self, position: u32, linked: &BTreeSet<u32>) -> bool {
        let is_cut_after = |at: u32| linked.contains(&at) && self.group(at) != self.group(at + 1);
        (position.saturating_sub(1)..=position).any(is_cut_after)
    }

    fn may_split_at(&self, position: u32) -> bool {
        let has_failed_with_others = |at: &u32| self.outcomes.get(at) == Some(&Outcome::LinkedFailed);
        let is_left_out = |at: u32| has_failed_with_others(&at) && self.group(at).is_none();
        let reaches_its_cause = |way: &mut dyn Iterator<Item = u32>| {
            way.take_while(|at| self.group(*at) == self.group(position))
                .any(|at| !has_failed_with_others(&at))
        };
        (position.saturating_sub(1)..=position + 1).any(is_left_out)
            || !(reaches_its_cause(&mut (position..)) || reaches_its_cause(&mut (0..position).rev()))
    }
}

impl Client {
    /// A line of a [job of refused lines](Job::of_refused) that would settle without the rest of its first try's linked group.
    /// It fails as [`Self::refusals`] does.
    pub async fn line_without_its_group(&self, job: &Job) -> Result<Option<usize>, Error> {
        let (refusals, known) = self.refusals_among(job).await?;
        let (mut tries, mut group) = (BTreeMap::<_, FirstTry>::new(), 0);
        for (place, line) in refusals.into_iter().enumerate() {
            tries.entry(Sent::of(line)).or_default().retried.insert(line.position, (place, group));
            group += usize::from(!job.is_linked(place));
        }
        for line in known {
            tries
                .entry(Sent::of(line))
                .and_modify(|first| _ = first.outcomes.insert(line.position, line.outcome));
        }
        // Versions 1 and 2 had no groups.
        tries.retain(|_, first| !first.outcomes.is_empty());
        let finding = Vec::from_iter(
            tries.into_iter().map(|(sent, first)| self.split_in(sent, first, job.has_checked_groups)),
        );
        let found: Vec<_> = stream::iter(finding).buffered(RECEIPTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().min())
    }

    async fn split_in(&self, sent: Sent, first: FirstTry, is_checked: bool) -> Result<Option<usize>, Error> {
        let linked = Box::pin(self.linked_lines(sent)).await?;
        let is_split =
            |at| linked.as_ref().map_or_else(|| first.may_split_at(at), |all| first.splits_at(at, all));
        match first.retried.iter().find(|(at, _)| is_split(**at)) {
            None if linked.is_none() && !is_checked => {
                Err(SubmissionError::Inconsistent { reason: UNCHECKED }.into())
            }
            split => Ok(split.map(|(_, (place, _))| *place)),
        }
    }

    /// The positions of the refused lines that were linked to the next, unless nothing shows them any more.
    async fn linked_lines(
        &self,
        Sent { height, index, scope, id }: Sent,
    ) -> Result<Option<BTreeSet<u32>>, Error> {
        let is_noted = self.shared.chain.version_at(&self.network().genesis, height) >= FormatVersion::V4;
        // One validator can prove a receipt, but not that there is no note.
        if !is_noted || self.only.is_some() {
            match self.recorded_receipt(scope, &Lookup::Id(id)).await {
                Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => {}
                receipt => {
                    let receipt = receipt?;
                    let lines = (0..).zip(receipt.entry().submission.content.lines());
                    return Ok(Some(
                        lines.filter(|(_, line)| line.detail.linked).map(|(at, _)| at).collect(),
                    ));
                }
            }
        }
        Ok(match self.unbound().note(Note::RefusedGroups { height, index }).await? {
            Some(cut) => Some(cut.results.iter().map(|(at, _)| at - index).collect()),
            None => is_noted.then(BTreeSet::new),
        })
    }
}

impl Job {
    pub(super) async fn require_whole_groups(&self, client: &Client) -> Result<(), Error> {
        let reason = "a refused line was to settle only together with other lines, so nothing was sent. Retry its whole linked \
                      group";
        match Box::pin(client.line_without_its_group(self)).await? {
            Some(_) => Err(SubmissionError::Inconsistent { reason }.into()),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each line has `-` if it failed with others, `x` for a refusal of its own, or `?` if it is another payer's. In the
    /// retry it has the number of its group, or a space.
    fn may_split(outcomes: &str, groups: &str) -> bool {
        let outcome = |(at, sign)| Some((at, [Outcome::LinkedFailed, Outcome::Frozen]["-x".find(sign)?]));
        let group = |(at, digit): (u32, char)| Some((at, (0, digit.to_digit(10)? as usize)));
        let first = FirstTry {
            outcomes: (0..).zip(outcomes.chars()).filter_map(outcome).collect(),
            retried: (0..).zip(groups.chars()).filter_map(group).collect(),
        };
        first.retried.keys().any(|at| first.may_split_at(*at))
    }

    #[test]
    fn outcomes_alone_show_that_a_group_lacks_a_line() {
        for (outcomes, groups) in
            [("--x", "111"), ("-x-x", "1122"), ("xx", " 1"), ("x-x", "11 "), ("-xx-", "  11")]
        {
            assert!(!may_split(outcomes, groups), "{outcomes} {groups}");
        }
        for (outcomes, groups) in
            [("--x", "11 "), ("--x", " 11"), ("--x", "  1"), ("-x-", "112"), ("-?", "1 ")]
        {
            assert!(may_split(outcomes, groups), "{outcomes} {groups}");
        }
    }
}
