//! Decodes payments into the memory of earlier ones, so that a steady flow of them allocates nothing.

use std::io;

use borsh::BorshDeserialize;

use crate::ledger::glance::{LINES, TRANSFERS};
use crate::{Action, Content, Glance, Line, LineDetail, Submission, Transfer, limits};

/// A longer list costs little for each line, and would keep much memory.
const SPARE_LINES_MAX: usize = 4;
const SPARES_MAX: usize = 1024;

/// All that it keeps is empty.
#[derive(Default)]
pub struct SubmissionDecoder {
    lines: Vec<Vec<Line>>,
    transfers: Vec<Vec<Transfer>>,
    references: Vec<String>,
}

fn keep<T>(spares: &mut Vec<T>, spare: T) {
    if spares.len() < SPARES_MAX {
        spares.push(spare);
    }
}

impl SubmissionDecoder {
    /// Takes the lines out of a submission that is no longer needed.
    pub fn reuse(&mut self, submission: &mut Submission) {
        let mut keep_reference = |Transfer { mut reference, .. }| {
            if reference.capacity() > 0 {
                reference.clear();
                keep(&mut self.references, reference);
            }
        };
        match &mut submission.content.action {
            Action::Lines(lines) if lines.capacity() <= SPARE_LINES_MAX => {
                lines.drain(..).for_each(|line| keep_reference(line.transfer));
                keep(&mut self.lines, std::mem::take(lines));
            }
            Action::Transfers(transfers) if transfers.capacity() <= SPARE_LINES_MAX => {
                transfers.drain(..).for_each(keep_reference);
                keep(&mut self.transfers, std::mem::take(transfers));
            }
            _ => {}
        }
    }

    /// As [`Glance::decode`].
    #[inline]
    pub fn decode(&mut self, glance: &Glance) -> Submission {
        self.read(&mut { glance.encoding }).expect("a checked batch holds only well-formed submissions")
    }

    #[inline]
    fn read(&mut self, rest: &mut &[u8]) -> io::Result<Submission> {
        let (key, signature) = BorshDeserialize::deserialize_reader(rest)?;
        Ok(Submission { key, signature, content: Content::read_with(rest, |rest| self.read_action(rest))? })
    }

    #[inline]
    fn read_action(&mut self, rest: &mut &[u8]) -> io::Result<Action> {
        if !matches!(rest.first(), Some(&(LINES | TRANSFERS))) {
            return Action::deserialize_reader(rest);
        }
        let (kind, count) = <(u8, u32)>::deserialize_reader(rest)?;
        let room = limits::SUBMISSION_TRANSFERS_MAX.min(count as usize);
        if kind == TRANSFERS {
            let mut transfers = self.transfers.pop().unwrap_or_default();
            transfers.reserve_exact(room);
            for _ in 0..count {
                transfers.push(self.read_transfer(rest)?);
            }
            return Ok(Action::Transfers(transfers));
        }
        let mut lines = self.lines.pop().unwrap_or_default();
        lines.reserve_exact(room);
        for _ in 0..count {
            lines.push(Line {
                transfer: self.read_transfer(rest)?,
                detail: LineDetail::deserialize_reader(rest)?,
            });
        }
        Ok(Action::Lines(lines))
    }

    #[inline]
    fn read_transfer(&mut self, rest: &mut &[u8]) -> io::Result<Transfer> {
        let (from, to, amount, length): (_, _, _, u32) = BorshDeserialize::deserialize_reader(rest)?;
        let mut reference = String::new();
        if length > 0 {
            let text = rest.split_off(..length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
            reference = self.references.pop().unwrap_or_default();
            reference.push_str(str::from_utf8(text).map_err(io::Error::other)?);
        }
        Ok(Transfer { from, to, amount, reference })
    }
}
