//! The results of a job whose submissions in version 1 or 2 had several payers.
//!
//! One payer's records do not show all the parts that hold its lines. But the ledger took a part only if its first payer had a
//! record of the part before. So every part is reached from some payer's part 0, by asking each payer of a part for the next.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_types::{ClosedName, Cut, Name, NameState, OldPart, job_mark};

use super::lane::Progress;
use super::{Job, LineResult, Verdict, actor_at, line_at};
use crate::{Client, Confirmation, Error};

impl Job {
    /// How far each actor has come. None unless receipts show every part, and those hold each payer's first lines.
    pub(super) async fn read_shared_parts(&self, client: &Client) -> Result<Option<Vec<Progress>>, Error> {
        let states = self.states(client, &self.label, &Vec::from_iter(0..self.list.actors.len())).await?;
        let Some(receipts) = self.old_receipts(client, &states).await? else { return Ok(None) };
        let mut verdicts = vec![Vec::new(); states.len()];
        for receipt in &receipts {
            let sent = &receipt.entry().submission.content.action;
            for (position, result) in LineResult::of_receipt(receipt, true).enumerate() {
                let Some(&actor) = self.list.numbers.get(&actor_at(sent, position)) else { return Ok(None) };
                let next = self.list.actors[actor].places.get(verdicts[actor].len());
                if next.is_none_or(|place| line_at(self.action(), *place) != line_at(sent, position)) {
                    return Ok(None);
                }
                verdicts[actor].push(Verdict::Final(result));
            }
        }
        let progress = |(actor, (state, verdicts)): (usize, (&NameState, Vec<_>))| match self.closed_in(state)
        {
            Some(name) => (!verdicts.is_empty()).then(|| client.closed(name, verdicts, true)),
            None => {
                verdicts.is_empty().then(|| self.progress_in(state, self.list.actors[actor].places.len()))
            }
        };
        Ok(states.iter().zip(verdicts).enumerate().map(progress).collect())
    }

    fn closed_in<'a>(&self, state: &'a NameState) -> Option<&'a ClosedName> {
        match state {
            NameState::Closed(name) if name.job == job_mark(&self.digest) => Some(name),
            _ => None,
        }
    }

    /// In the order of the chain. None if one is pruned.
    async fn old_receipts(
        &self,
        client: &Client,
        states: &[NameState],
    ) -> Result<Option<Vec<Confirmation>>, Error> {
        let (mut unread, mut asked) = (Vec::new(), BTreeSet::new());
        for (scope, state) in self.actors().zip(states) {
            let parts = self.closed_in(state).map_or(&[][..], |name| &name.parts);
            unread.extend((0..).zip(parts).map(|(part, old)| (scope, part, old.clone())));
            asked.extend((0..=parts.len() as u32).map(|part| (scope, part)));
        }
        let (mut receipts, mut seen) = (BTreeMap::new(), BTreeSet::new());
        while let Some((scope, part, OldPart { contents, first })) = unread.pop() {
            if !seen.insert((first.height, contents)) {
                continue;
            }
            let Some(receipt) = client.old_receipt(scope, &self.label, part, Some(first.job)).await? else {
                return Ok(None);
            };
            let content = &receipt.entry().submission.content;
            let Some(Name { cut: Cut::Part(part), .. }) = content.name else { return Ok(None) };
            let mut next =
                Vec::from_iter(content.action.actors().into_iter().map(|(payer, _)| (payer, part + 1)));
            next.retain(|query| asked.insert(*query));
            for ((payer, part), state) in
                next.iter().zip(client.states_from(&self.label, &self.digest, &next).await?)
            {
                let old = self.closed_in(&state).and_then(|name| name.parts.first());
                unread.extend(old.map(|old| (*payer, *part, old.clone())));
            }
            receipts.insert((receipt.height(), receipt.index()), receipt);
        }
        Ok(Some(receipts.into_values().collect()))
    }
}
