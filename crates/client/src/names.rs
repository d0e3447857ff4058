//! What the chain has made of a name, even if its blocks are pruned. There is no proof of that, so it rests on
//! the validators' word.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use switchyard_api::question::Call;
use switchyard_api::{
    NamePart, NamesReply, NamesRequest, READ_NAMES_MAX, REPLY_NAMES_BYTES, UsedBy, name_part,
};
use switchyard_types::*;

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::{Setback, decode};
use crate::{Client, Confirmation, Error, now};

const REQUESTS_AT_ONCE: usize = 4;
const BULK_PARTS_MIN: usize = 100;
const ANY_JOB: [u8; 16] = [0; 16];

#[derive(Clone, Debug, Default)]
pub struct FirstUses {
    /// In the order asked. None stands for a part that has not been used so far.
    pub uses: Vec<Option<FirstUse>>,
    /// One for each of `uses`. It is empty where the validators have not said.
    pub(crate) used_by: Vec<UsedBy>,
    /// A validator that answered says that it has no receipts from before this block.
    pub oldest: Height,
    /// The blocks before this one are of version 1.
    upgrade: Height,
}

fn has_lapsed(used_at: Timestamp) -> bool {
    now() > used_at + limits::VERSION_1_NAME_LIFETIME
}

impl Confirmation {
    /// Whether this is a name's use in version 1 and over a week old. Under that version's rules, the name would
    /// have been free for a new payment by now.
    pub fn had_lapsed(&self) -> bool {
        let (header, name) = (self.header(), &self.entry().submission.content.name);
        name.is_some() && header.protocol.is_none() && has_lapsed(header.time)
    }
}

impl FirstUses {
    /// Whether the use is in a block of version 1.
    pub fn is_old(&self, first: &FirstUse) -> bool {
        first.height < self.upgrade
    }

    /// As [`Confirmation::had_lapsed`].
    pub fn had_lapsed(&self, first: &FirstUse) -> bool {
        self.is_old(first) && has_lapsed(first.time)
    }

    /// Whether the use at this `place` is of a submission that another payer led. That payer has its result.
    pub fn is_further_payer(&self, place: usize) -> bool {
        let is_plainly_so = |first: &FirstUse| first.result.is_none() && !self.is_old(first);
        self.used_by[place].is_further_payer || self.uses[place].as_ref().is_some_and(is_plainly_so)
    }

    /// Whether the validators say that the use at this `place` is of a submission with another name or action than those
    /// whose hash is `mark`.
    pub fn has_other_contents(&self, place: usize, mark: [u8; 8]) -> bool {
        let contents = &self.used_by[place].contents;
        self.is_further_payer(place) || !contents.is_empty() && *contents != mark[..]
    }

    fn extend(&mut self, more: Self) {
        self.uses.extend(more.uses);
        self.used_by.extend(more.used_by);
        (self.oldest, self.upgrade) = (self.oldest.max(more.oldest), more.upgrade);
    }
}

impl Client {
    /// The first uses of any number of a name's parts, each the same from more validators than can lie.
    pub async fn first_uses(&self, label: &str, parts: &[(Scope, u32)]) -> Result<FirstUses, Error> {
        self.witnessed_uses(label, &ANY_JOB, parts).await
    }

    /// The same. But where version 1 let the name be used several times, a use by this `job` goes before a newer one.
    /// An old use by another job then takes every validator's answer, and the error is [`Error::MaybePruned`] without.
    pub async fn uses_by_job(
        &self,
        label: &str,
        job: &[u8; 16],
        parts: &[(Scope, u32)],
    ) -> Result<FirstUses, Error> {
        let mut found = self.witnessed_uses(label, job, parts).await?;
        self.prefer_own_uses(label, job, parts, &mut found).await?;
        Ok(found)
    }

    pub(crate) async fn witnessed_uses(
        &self,
        label: &str,
        job: &[u8; 16],
        parts: &[(Scope, u32)],
    ) -> Result<FirstUses, Error> {
        let name =
            &NamesRequest { name: label.into(), job: Bytes::copy_from_slice(job), ..Default::default() };
        let prefer = parts.first().and_then(|(scope, _)| self.validator_for(*scope));
        let plan = Plan { kind: Kind::Read, prefer, width: self.witnesses(), queues: false };
        let client = if parts.len() >= BULK_PARTS_MIN { &self.for_bulk() } else { self };
        let pages: Vec<_> =
            parts.chunks(READ_NAMES_MAX).map(|page| client.agreed_uses(name, page, plan)).collect();
        let (mut all, mut pages) = (FirstUses::default(), stream::iter(pages).buffered(REQUESTS_AT_ONCE));
        while let Some(page) = pages.try_next().await? {
            all.extend(page);
        }
        Ok(all)
    }

    /// Each part needs the word of as many validators as `plan` is wide.
    async fn agreed_uses(
        &self,
        name: &NamesRequest,
        parts: &[(Scope, u32)],
        plan: Plan,
    ) -> Result<FirstUses, Error> {
        let mut all = FirstUses::default();
        while all.uses.len() < parts.len() {
            let parts = parts[all.uses.len()..].iter().map(name_part).collect();
            let (request, mut answers) = (NamesRequest { parts, ..name.clone() }, Vec::new());
            let judge = |answer| {
                answers.push(answer);
                match agreed(&answers, plan.width) {
                    agreed if agreed.uses.is_empty() => {
                        Verdict::Needs(plan.width.saturating_sub(answers.len()).max(1))
                    }
                    agreed => Verdict::Done(agreed),
                }
            };
            all.extend(
                self.race(plan, |validator| ask(self.link(validator).clone(), request.clone()), judge)
                    .await?,
            );
        }
        Ok(all)
    }
}

/// As far as so many `witnesses` agree on each part. Honest answers differ while a job is running, so whole
/// answers might never agree.
fn agreed(answers: &[FirstUses], witnesses: usize) -> FirstUses {
    fn common<T: PartialEq>(words: impl Iterator<Item = T> + Clone, witnesses: usize) -> Option<T> {
        words.clone().find(|word| words.clone().filter(|other| other == word).count() >= witnesses)
    }
    let Some(upgrade) = common(answers.iter().map(|answer| answer.upgrade), witnesses) else {
        return FirstUses::default();
    };
    let agreed = |place: usize| {
        let words = answers.iter().filter_map(|answer| answer.uses.get(place).zip(answer.used_by.get(place)));
        common(words, witnesses).map(|(first, by)| (first.clone(), by.clone()))
    };
    let oldest = answers.iter().map(|answer| answer.oldest).min().unwrap_or_default();
    let (uses, used_by) = (0..).map_while(agreed).unzip();
    FirstUses { uses, used_by, oldest, upgrade }
}

pub(crate) fn name_part(&(scope, part): &(Scope, u32)) -> NamePart {
    let scope = match scope {
        Scope::Account(account) => name_part::Scope::Account(account.0),
        Scope::Member(member) => name_part::Scope::Member(member.0.into()),
    };
    NamePart { scope: Some(scope), part }
}

async fn ask(link: Arc<Link>, request: NamesRequest) -> Result<FirstUses, Setback> {
    let asked = request.parts.len();
    let mut reply: NamesReply = link.witness(Call::GetNames(request)).await?;
    let is_full = reply.first_uses.iter().map(|first| first.len()).sum::<usize>() >= REPLY_NAMES_BYTES;
    if reply.first_uses.len() > asked || reply.first_uses.len() < asked && !is_full {
        return Err(Setback::lie("it answers another question"));
    }
    reply.used_by.resize(reply.first_uses.len(), UsedBy::default());
    let uses = reply.first_uses.iter().map(|first| (!first.is_empty()).then(|| decode(first)).transpose());
    Ok(FirstUses {
        uses: uses.collect::<Result<_, _>>()?,
        used_by: reply.used_by,
        oldest: Height(reply.oldest_height),
        upgrade: Height(reply.upgrade_height),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answer(heights: &[Option<u64>], oldest: u64) -> FirstUses {
        let first =
            |height| FirstUse { height: Height(height), time: Timestamp(0), job: [0; 8], result: None };
        FirstUses {
            uses: heights.iter().map(|height| height.map(first)).collect(),
            used_by: vec![UsedBy::default(); heights.len()],
            oldest: Height(oldest),
            upgrade: Height(0),
        }
    }

    #[test]
    fn a_liar_decides_no_part_and_honest_answers_need_not_agree_on_all() {
        let liar = answer(&[None, Some(9), Some(9)], 99);
        let (earlier, later) =
            (answer(&[Some(1), Some(2), None], 5), answer(&[Some(1), Some(2), Some(3)], 6));
        assert_eq!(agreed(&[liar.clone(), earlier.clone()], 2).uses, []);
        let agreed = agreed(&[liar, earlier, later], 2);
        assert_eq!((agreed.uses, agreed.oldest), (answer(&[Some(1), Some(2)], 0).uses, Height(5)));
    }
}
