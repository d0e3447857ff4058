//! From version 4 on, a retry cannot begin before its first try, nor after one that has wholly settled.
//!
//! Our clients check that line by line. Without this, a program that signs its own bytes could pay twice after a rollback.

use switchyard_types::{Content, Cut, Fate, Name, Outcome, retried_label};

use super::keys::name_key;
use super::{BookRecord, CutRecord};
use crate::register::Key;
use crate::state::State;

fn first_label(content: &Content) -> Option<&str> {
    retried_label(&content.name.as_ref()?.label)
}

/// All that [`State::check_first_try`] can look up.
pub(super) fn first_try_keys(content: &Content) -> impl Iterator<Item = Key> {
    let keys = |label| content.action.actors().into_iter().map(move |(actor, _)| name_key(actor, label, 0));
    first_label(content).into_iter().flat_map(keys)
}

impl State {
    pub fn check_first_try(&self, content: &Content) -> Result<(), Fate> {
        let Some(Name { cut: Cut::Offsets(offsets), .. }) = &content.name else { return Ok(()) };
        let may_be_hash =
            |label: &str| label.len() == 32 && label.bytes().all(|byte| byte.is_ascii_hexdigit());
        for (key, _) in first_try_keys(content).zip(offsets).filter(|(_, offset)| offset.first == 0) {
            match self.book.find(&key) {
                None if !first_label(content).is_some_and(may_be_hash) => return Err(Fate::OutOfOrder),
                Some(BookRecord::Cut(CutRecord { total, cut, .. }))
                    if cut.results.count() == total
                        && cut.results.outcomes().all(|its| its == Outcome::Settled) =>
                {
                    return Err(Fate::Overtaken);
                }
                _ => {}
            }
        }
        Ok(())
    }
}
