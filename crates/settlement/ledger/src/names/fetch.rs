//! Reads from the shelf, ahead of an execution, all that the execution will look up.

use std::sync::Arc;

use foldhash::HashMap;
use switchyard_types::{AccountId, Action, Batch, Cut, ImportStep, Name, Note, Offset, job_mark};

use super::claims::claim_keys;
use super::issues::{issue_stems, unnoted_keys};
use super::keys::{name_key, note_key, rival_key};
use super::reading::keys_near;
use super::retries::first_try_keys;
use super::{BookRecord, Shelf, Unreadable};
use crate::key_changes::key_notes;
use crate::prepare::{Prepared, Preparer};
use crate::register::Key;

/// The shelf as it is for one ledger until its next commit. It needs no lock on the ledger.
pub struct Shelved {
    pub(crate) shelf: Option<Arc<dyn Shelf>>,
    pub(crate) pages: u64,
    /// Those of the ledger's charter. Only a fetch needs them.
    pub(crate) unnoted_issuers: Arc<[AccountId]>,
}

/// Some batches, decoded, and what the shelf has under the keys that they need.
#[derive(Default)]
pub struct Fetched {
    pub(crate) prepared: Prepared,
    pub(super) pages: u64,
    pub(super) records: HashMap<Key, BookRecord>,
}

impl Shelved {
    /// Makes every read that the execution of `batches` will need, but those of a [lineage](super::lineage).
    /// A name's other records follow its first in the book,
    /// so they are sought only if the shelf has that one.
    pub fn fetch(self, batches: &[Batch]) -> Result<Fetched, Unreadable> {
        self.fetch_for(Preparer::default().prepare(batches))
    }

    /// The same for batches that have been prepared.
    pub fn fetch_for(self, prepared: Prepared) -> Result<Fetched, Unreadable> {
        if self.pages == 0 {
            return Ok(Fetched { prepared, ..Fetched::default() });
        }
        let (mut keys, mut names, mut stems) = (Vec::new(), Vec::new(), Vec::new());
        let windows = prepared.windows.iter().filter(|window| window.may_need_names);
        for candidate in windows.flat_map(|window| &window.candidates) {
            let content = &candidate.submission.content;
            if let Action::Import { step: ImportStep::Piece(piece), .. } = &content.action {
                keys.extend(piece.names.iter().flat_map(|name| [name.key, rival_key(&name.key, name.job)]));
            }
            keys.extend(key_notes(&candidate.submission).into_iter().map(note_key));
            if let Some(Name { label, job, cut: Cut::Offsets(offsets) }) = &content.name {
                let with_head = |((scope, _), offset)| (scope, name_key(scope, label, 0), offset);
                let actors: Vec<_> =
                    content.action.actors().into_iter().zip(offsets.iter().copied()).map(with_head).collect();
                keys.extend(actors.iter().map(|(_, head, _)| *head));
                keys.extend(claim_keys(content).chain(first_try_keys(content)));
                keys.extend(unnoted_keys(content, &self.unnoted_issuers).map(|(_, key)| key));
                stems.extend(issue_stems(content));
                names.push((label, job, actors));
            }
        }
        let (mut records, mut further) = (HashMap::from_iter(self.find(keys)?), Vec::new());
        for (label, job, actors) in names {
            for (scope, head, Offset { first, total }) in actors {
                match records.get(&head) {
                    Some(BookRecord::Old(_)) => further.push(rival_key(&head, job_mark(job))),
                    Some(_) if first > 0 => further.extend(keys_near(scope, label, first - 1, total)),
                    _ => {}
                }
            }
        }
        records.extend(self.find(further)?);
        let mut slot = 0;
        while !stems.is_empty() {
            records
                .extend(self.find(stems.iter().map(|stem| note_key(Note::Issue { stem, slot })).collect())?);
            stems.retain(|stem| records.contains_key(&note_key(Note::Issue { stem, slot })));
            slot += 1;
        }
        Ok(Fetched { prepared, pages: self.pages, records })
    }

    pub(super) fn find(&self, mut keys: Vec<Key>) -> Result<Vec<(Key, BookRecord)>, Unreadable> {
        if self.pages == 0 || keys.is_empty() {
            return Ok(Vec::new());
        }
        keys.sort_unstable();
        keys.dedup();
        self.shelf.as_ref().expect("a ledger that lacks pages has been given a shelf").find(&keys, self.pages)
    }
}
