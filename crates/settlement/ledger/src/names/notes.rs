//! Writing and finding the ledger's own [notes](Note).

use switchyard_types::{Action, Content, IncludedCut, LineResults, Note, Outcome, Scope, SubmissionId};

use super::keys::note_key;
use super::{BookRecord, CutRecord};
use crate::register::Stamp;
use crate::state::State;

impl State {
    pub fn note(&self, note: Note) -> Option<IncludedCut> {
        match self.book.find(&note_key(note))? {
            BookRecord::Cut(record) => Some(record.cut),
            _ => None,
        }
    }

    /// Notes nothing unless there are some `lines`, each with its place in the block.
    pub fn take_note(
        &mut self,
        note: Note,
        scope: Scope,
        stamp: Stamp,
        lines: impl IntoIterator<Item = (u32, Outcome)>,
    ) {
        self.take_note_with(note, (scope, SubmissionId([0; 16])), stamp, lines);
    }

    /// As [`Self::take_note`], with 16 bytes in place of an id.
    pub fn take_note_with(
        &mut self,
        note: Note,
        (scope, id): (Scope, SubmissionId),
        Stamp { height, time }: Stamp,
        lines: impl IntoIterator<Item = (u32, Outcome)>,
    ) {
        let results = LineResults::from_iter(lines);
        let Some((index, _)) = results.iter().next() else { return };
        let total = results.count();
        let cut = IncludedCut { height, time, id, scope, index, first: 0, results };
        self.book
            .push(note_key(note), &BookRecord::Cut(CutRecord { contents: [0; 8], job: [0; 8], total, cut }));
    }

    /// A retry must keep these groups whole, and a name shows only one payer's outcomes.
    pub fn note_refused_groups(&mut self, content: &Content, stamp: Stamp, index: u32, outcomes: &[Outcome]) {
        let (Some(_), Action::Lines(lines)) = (&content.name, &content.action) else { return };
        let results = (index..).zip(outcomes.iter().copied()).zip(lines);
        let mut refused =
            results.filter(|((_, its), line)| line.detail.linked && !its.is_success()).peekable();
        if refused.peek().is_some() {
            let note = Note::RefusedGroups { height: stamp.height, index };
            self.take_note(note, content.scope(), stamp, refused.map(|(result, _)| result));
        }
    }
}
