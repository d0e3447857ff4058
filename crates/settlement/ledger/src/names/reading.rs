//! What the book says of a name. Admission and clients' reads use the same code, on different views of the book.

use borsh::BorshDeserialize;
use switchyard_types::{
    ClosedName, Content, Cut, Digest, Fate, FirstUse, IncludedCut, JobProgress, Name, NameState, Offset,
    OldPart, Scope, contents_mark, job_mark,
};

use super::keys::*;
use super::{BookRecord, CutRecord, Unreadable};
use crate::register::Key;

/// One state's view of the book.
pub trait Names {
    /// The records under any of `keys`, in any order.
    fn records(&self, keys: &[Key]) -> Result<Vec<BookRecord>, Unreadable>;

    /// Whether an earlier version may have used names of `scope` that the book lacks.
    fn is_history_unknown(&self, scope: Scope) -> bool;

    /// How the named hold or deal with this `id` has ended, once that is in the book.
    fn end_of<End: BorshDeserialize>(&self, id: &Digest) -> Result<Option<End>, Unreadable> {
        match self.records(&[end_key(id)])?.pop() {
            Some(BookRecord::End(end)) => borsh::from_slice(&end).map(Some).map_err(|_| Unreadable),
            _ => Ok(None),
        }
    }
}

/// Which results of a name a reader wants.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// Among several jobs that an earlier version let use the name, the one with this [`job_mark`] goes first.
    pub job: Option<[u8; 8]>,
    /// The first line or old part.
    pub start: u32,
    pub submissions_max: usize,
}

/// One scope's name.
pub struct NameReader<'a, N> {
    pub names: &'a N,
    pub scope: Scope,
    pub label: &'a str,
}

/// A name's first record.
enum Head {
    Unused,
    Unknown,
    Old(OldPart),
    Cut(CutRecord),
}

/// The keys under which the cuts can be that hold `line` or the line after it, in a job of `total` lines.
pub(super) fn keys_near(scope: Scope, label: &str, line: u32, total: u32) -> impl Iterator<Item = Key> {
    anchors_near(line).filter(move |anchor| *anchor < total).map(move |anchor| cut_key(scope, label, anchor))
}

impl<N: Names> NameReader<'_, N> {
    pub fn state(&self, wanted: Wanted) -> Result<NameState, Unreadable> {
        Ok(match self.head(wanted.job)? {
            Head::Unused => NameState::Unused,
            Head::Unknown => NameState::HistoryUnknown,
            Head::Old(OldPart { first: FirstUse { job, .. }, .. }) => {
                NameState::Closed(self.closed(job, wanted)?)
            }
            Head::Cut(head) => NameState::Job(self.progress(&head, wanted)?),
        })
    }

    /// Whether the line with this offset has been included, whatever the job.
    pub fn is_done(&self, line: u32) -> Result<bool, Unreadable> {
        Ok(self.cuts_near(line, u32::MAX)?.iter().any(|its| its.cut.offsets().contains(&line)))
    }

    fn record(&self, key: Key) -> Result<Option<BookRecord>, Unreadable> {
        Ok(self.names.records(&[key])?.pop())
    }

    fn head(&self, job: Option<[u8; 8]>) -> Result<Head, Unreadable> {
        // This comes first, since the import may end between the two reads.
        let is_unknown = self.names.is_history_unknown(self.scope);
        Ok(match (self.record(name_key(self.scope, self.label, 0))?, job) {
            (Some(BookRecord::Cut(head)), _) => Head::Cut(head),
            (Some(BookRecord::Old(other)), Some(job)) if other.first.job != job => {
                match self.old_part(0, job)? {
                    None if is_unknown => Head::Unknown,
                    own => Head::Old(own.unwrap_or(other)),
                }
            }
            (Some(BookRecord::Old(part)), _) => Head::Old(part),
            _ if is_unknown => Head::Unknown,
            _ => Head::Unused,
        })
    }

    fn old_part(&self, part: u32, job: [u8; 8]) -> Result<Option<OldPart>, Unreadable> {
        let key = name_key(self.scope, self.label, part);
        Ok(self.names.records(&[key, rival_key(&key, job)])?.into_iter().find_map(|record| match record {
            BookRecord::Old(part) if part.first.job == job => Some(part),
            _ => None,
        }))
    }

    fn closed(&self, job: [u8; 8], wanted: Wanted) -> Result<ClosedName, Unreadable> {
        let mut all = (wanted.start..u32::MAX).map_while(|part| self.old_part(part, job).transpose()).fuse();
        let parts = all.by_ref().take(wanted.submissions_max).collect::<Result<_, _>>()?;
        Ok(ClosedName { job, parts, has_more: all.next().transpose()?.is_some() })
    }

    /// Among them are the cuts that hold `line` and the line after it.
    fn cuts_near(&self, line: u32, total: u32) -> Result<Vec<CutRecord>, Unreadable> {
        let keys: Vec<_> = keys_near(self.scope, self.label, line, total).collect();
        let cut = |record| if let BookRecord::Cut(cut) = record { Some(cut) } else { None };
        Ok(self.names.records(&keys)?.into_iter().filter_map(cut).collect())
    }

    fn cut_holding(&self, head: &CutRecord, line: u32) -> Result<Option<IncludedCut>, Unreadable> {
        if head.cut.offsets().contains(&line) {
            return Ok(Some(head.cut.clone()));
        }
        let mut near = self.cuts_near(line, head.total)?.into_iter().map(|record| record.cut);
        Ok(near.find(|cut| cut.offsets().contains(&line)))
    }

    /// A binary search, which tries the last line first, since most jobs are finished.
    fn lines_done(&self, head: &CutRecord) -> Result<u32, Unreadable> {
        let (mut done, mut first_open, mut probe) = (head.cut.offsets().end, head.total, head.total - 1);
        while done < first_open {
            match self.cut_holding(head, probe)? {
                Some(cut) => done = cut.offsets().end,
                None => first_open = probe,
            }
            probe = done.midpoint(first_open);
        }
        Ok(done)
    }

    fn progress(&self, head: &CutRecord, wanted: Wanted) -> Result<JobProgress, Unreadable> {
        let (done, mut line, mut cuts) = (self.lines_done(head)?, wanted.start, Vec::new());
        while line < done && cuts.len() < wanted.submissions_max {
            let cut = self.cut_holding(head, line)?.ok_or(Unreadable)?;
            line = cut.offsets().end;
            cuts.push(cut);
        }
        Ok(JobProgress { job: head.job, total: head.total, done, cuts })
    }

    /// Why this actor's lines of `content` cannot come next. They start at `offset` in the `job`.
    fn objection(&self, content: &Content, job: [u8; 8], offset: Offset) -> Result<Option<Fate>, Unreadable> {
        let name = content.name.as_ref().expect("only a name has offsets");
        let overtaken_by = |contents, first, name: Option<&Name>| {
            let is_rerun = name.is_some_and(|name| contents_mark(name, &content.action) == contents);
            if is_rerun { Fate::Duplicate { first } } else { Fate::Overtaken }
        };
        // The first actor alone tells a rerun, so a long submission is hashed once.
        let own_name = (self.scope == content.scope()).then_some(name);
        let head = match self.head(Some(job))? {
            Head::Unused => return Ok((offset.first > 0).then_some(Fate::OutOfOrder)),
            Head::Unknown => return Ok(Some(Fate::HistoryUnknown)),
            Head::Old(OldPart { first, contents }) if first.job == job => {
                let old_name = own_name.and_then(Name::as_first_part);
                return Ok(Some(overtaken_by(contents, first.height, old_name.as_ref())));
            }
            Head::Old(OldPart { first, .. }) => return Ok(Some(Fate::Conflict { first: first.height })),
            Head::Cut(head) if (head.job, head.total) == (job, offset.total) => head,
            Head::Cut(other) => return Ok(Some(Fate::Conflict { first: other.cut.height })),
        };
        let near = match offset.first.checked_sub(1) {
            Some(before) => self.cuts_near(before, head.total)?,
            None => vec![head],
        };
        if let Some(taken) = near.iter().find(|its| its.cut.offsets().contains(&offset.first)) {
            return Ok(Some(overtaken_by(taken.contents, taken.cut.height, own_name)));
        }
        Ok(near.iter().all(|its| its.cut.offsets().end != offset.first).then_some(Fate::OutOfOrder))
    }
}

/// The fate that its name gives a submission, unless every actor's lines come next.
///
/// `Conflict` invites its sender to choose a new name, so it yields to any fate which says that some lines may be paid.
pub fn fate_by_name(names: &impl Names, content: &Content) -> Result<Option<Fate>, Unreadable> {
    let Some(Name { label, job, cut: Cut::Offsets(offsets) }) = &content.name else { return Ok(None) };
    let precedence = |fate: &Option<Fate>| match fate {
        None => 0,
        Some(Fate::OutOfOrder) => 1,
        Some(Fate::Conflict { .. }) => 2,
        Some(_) => 3,
    };
    let (job, mut fate) = (job_mark(job), None);
    for ((scope, _), offset) in content.action.actors().into_iter().zip(offsets) {
        match (NameReader { names, scope, label }).objection(content, job, *offset)? {
            taken @ Some(Fate::Duplicate { .. } | Fate::Overtaken) => return Ok(taken),
            objection if precedence(&objection) > precedence(&fate) => fate = objection,
            _ => {}
        }
    }
    Ok(fate)
}
