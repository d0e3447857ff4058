//! The results of a job that version 1 or 2 has run. Those recorded submissions and not lines, so a part counts only once
//! its hash, or its receipt, shows which lines it held.

use switchyard_types::limits::{SUBMISSION_TRANSFERS_MAX, VERSION_1_NAME_LIFETIME};
use switchyard_types::{
    ClosedName, Cut, FirstUse, FormatVersion, Height, NameState, OldPart, Scope, Timestamp, contents_mark,
};

use super::lane::{Bar, Progress};
use super::{Job, LineResult, Verdict, actor_at, line_at};
use crate::{Client, Confirmation, Error, now};

fn has_lapsed(used_at: Timestamp) -> bool {
    now() > used_at + VERSION_1_NAME_LIFETIME
}

impl Confirmation {
    /// Whether this is a name's use in version 1 and over a week old. Under that version's rules, the name would
    /// have been free for a new payment by now.
    pub fn had_lapsed(&self) -> bool {
        let (header, name) = (self.header(), &self.entry().submission.content.name);
        name.is_some() && header.protocol.is_none() && has_lapsed(header.time)
    }
}

/// The results that the ledger has kept for the submission that `scope` led, if it has kept them and they are the last word.
fn kept_results(client: &Client, scope: Scope, first: &FirstUse) -> Option<Vec<LineResult>> {
    let (&FirstUse { height, time, .. }, kept) = (first, first.result.as_ref()?);
    if client.is_of_version_1(height)
        && client.was_freed(time)
        && kept.outcomes().any(|one| !one.is_success())
    {
        return None;
    }
    let result = |(outcome, position)| LineResult {
        outcome,
        height,
        time,
        index: kept.index + position,
        id: kept.id,
        scope,
        position,
        repeat: true,
    };
    Some(kept.outcomes().zip(0..).map(result).collect())
}

pub(super) fn results_of_actor(receipt: &Confirmation, actor: Scope) -> Vec<LineResult> {
    let action = &receipt.entry().submission.content.action;
    LineResult::of_receipt(receipt, true)
        .filter(|line| actor_at(action, line.position as usize) == actor)
        .collect()
}

impl Client {
    pub(super) fn is_of_version_1(&self, height: Height) -> bool {
        let epochs = self.epochs();
        let before = epochs.handoffs().iter().filter(|handoff| handoff.header.height < height);
        let mut begun = before.filter_map(|handoff| handoff.header.next_epoch.as_ref());
        self.network().genesis.version == 1 && begun.all(|epoch| epoch.version == FormatVersion::V1)
    }

    /// The results under a closed name, whatever its job was. It fails unless it can tell which are of the lines of `scope`.
    pub(super) async fn old_results(
        &self,
        scope: Scope,
        label: &str,
        name: &ClosedName,
        is_claimed: bool,
    ) -> Result<Vec<LineResult>, Error> {
        let mut results = Vec::new();
        for (old, part) in name.parts.iter().zip(0..) {
            let kept = kept_results(self, scope, &old.first).unwrap_or_default();
            // Those of a program's submission may be of further payers' lines too. The command, which claimed its names,
            // gave each payer submissions of its own.
            if kept.len() == 1 || !kept.is_empty() && is_claimed {
                results.extend(kept);
            } else if let Some(receipt) = self.old_receipt(scope, label, part, None).await? {
                results.extend(results_of_actor(&receipt, scope));
            } else {
                let detail = format!(
                    "an earlier release ran the job {label:?} in block {}, which is pruned, so nothing shows whose lines \
                     were refused. Nothing was sent. Check a statement of that time before you pay any under a new name",
                    old.first.height
                );
                return Err(Error::Unknown { last: None, detail });
            }
        }
        Ok(results)
    }

    pub(super) fn closed(&self, name: &ClosedName, verdicts: Vec<Verdict>, is_read: bool) -> Progress {
        let (since, time) =
            name.parts.first().map(|old| (old.first.height, old.first.time)).unwrap_or_default();
        let had_lapsed = has_lapsed(time) && self.is_of_version_1(since);
        Progress { verdicts, bar: Some(Bar::Closed { since, is_read }), old_lines: None, had_lapsed }
    }
}

impl Job {
    /// The verdicts of the lines at `places`, if the record `old` is that of a `part` which held just those.
    async fn match_part(
        &self,
        client: &Client,
        (old, part): (&OldPart, u32),
        places: &[usize],
    ) -> Result<Option<Vec<Verdict>>, Error> {
        if places.is_empty()
            || old.contents != contents_mark(&self.name(Cut::Part(part)), &self.action_at(places))
        {
            return Ok(None);
        }
        let scope = self.actor_at(places[0]);
        let results = match kept_results(client, scope, &old.first) {
            None => {
                let receipt = client.old_receipt(scope, &self.label, part, Some(old.first.job)).await?;
                receipt.map(|receipt| LineResult::of_receipt(&receipt, true).collect())
            }
            kept => kept,
        };
        let results = results.filter(|results| results.len() == places.len());
        Ok(Some(
            results.map_or(vec![Verdict::Used; places.len()], |all| {
                all.into_iter().map(Verdict::Final).collect()
            }),
        ))
    }

    /// A program may have sent a list with several payers as one submission, whose results only the first payer has.
    pub(super) async fn read_as_one_old_submission(
        &self,
        client: &Client,
        actors: &[usize],
        states: &[NameState],
    ) -> Result<Option<Vec<Progress>>, Error> {
        let lines = self.action().weight();
        let ([0, _, ..], [NameState::Closed(name), ..], ..=SUBMISSION_TRANSFERS_MAX) =
            (actors, states, lines)
        else {
            return Ok(None);
        };
        let Some(old) = name.parts.first() else { return Ok(None) };
        let all = self.match_part(client, (old, 0), &Vec::from_iter(0..lines)).await?;
        Ok(all.map(|all| {
            let own = |actor: usize| self.list.actors[actor].places.iter().map(|place| all[*place]).collect();
            actors.iter().map(|actor| client.closed(name, own(*actor), true)).collect()
        }))
    }

    pub(super) async fn read_closed(
        &self,
        client: &Client,
        actor: usize,
        name: &ClosedName,
    ) -> Result<Progress, Error> {
        let (actor, mut verdicts, mut is_read) = (&self.list.actors[actor], Vec::new(), true);
        for (old, part) in name.parts.iter().zip(0..) {
            let left = &actor.places[verdicts.len()..];
            let count =
                old.first.result.as_ref().map_or(SUBMISSION_TRANSFERS_MAX, |kept| kept.outcomes().count());
            if let Some(matched) =
                self.match_part(client, (old, part), &left[..count.min(left.len())]).await?
            {
                verdicts.extend(matched);
                continue;
            }
            // A payer that has shared submissions may have further parts, after a gap in their numbers.
            is_read = false;
            let Some(receipt) =
                client.old_receipt(actor.scope, &self.label, part, Some(old.first.job)).await?
            else {
                break;
            };
            let (sent, results) =
                (&receipt.entry().submission.content.action, results_of_actor(&receipt, actor.scope));
            let is_next = |(result, place): (&LineResult, &usize)| {
                line_at(sent, result.position as usize) == line_at(self.action(), *place)
            };
            if results.len() > left.len() || !results.iter().zip(left).all(is_next) {
                break;
            }
            verdicts.extend(results.into_iter().map(Verdict::Final));
        }
        Ok(client.closed(name, verdicts, is_read))
    }
}
