//! Reads what most threads need of a submission straight from its bytes, in a tenth of the time that decoding takes.

use crate::{
    AccountId, Digest, GenerationMark, HoldId, LineRef, Offset, Scope, Submission, SubmissionId, Timestamp,
};

/// What a submission is, without its contents. It says nothing of whether the submission is well-formed.
#[derive(Clone, Copy, Debug)]
pub struct Glance<'a> {
    pub encoding: &'a [u8],
    pub id: SubmissionId,
    pub scope: Scope,
    pub weight: usize,
    pub is_named: bool,
    /// Its action is something other than lines.
    pub is_order: bool,
    /// What it [costs](crate::Action::cost) beyond its bytes.
    pub surcharge: usize,
}

struct Rest<'a>(&'a [u8]);

impl Rest<'_> {
    #[inline]
    fn take<const BYTES: usize>(&mut self) -> Option<[u8; BYTES]> {
        self.0.split_off(..BYTES)?.try_into().ok()
    }

    #[inline]
    fn number(&mut self) -> Option<u32> {
        self.take().map(u32::from_le_bytes)
    }

    #[inline]
    fn skip(&mut self, bytes: usize) -> Option<()> {
        self.0.split_off(..bytes).map(drop)
    }

    #[inline]
    fn skip_list(&mut self, item_bytes: usize) -> Option<()> {
        self.number().and_then(|items| self.skip(items as usize * item_bytes))
    }

    #[inline]
    fn flags(&mut self) -> Option<[usize; 4]> {
        self.take().map(|[flags]| [0, 1, 2, 3].map(|bit| usize::from(flags >> bit & 1)))
    }
}

impl<'a> Glance<'a> {
    /// The submission at the front of `bytes`.
    #[inline]
    pub fn at(bytes: &'a [u8]) -> Option<Self> {
        Self::at_payments(bytes, |_| {}).or_else(|| Self::by_decoding(bytes))
    }

    /// Calls `note` with each of its lines' [accounts](LineRef::accounts).
    #[inline]
    pub fn accounts(&self, mut note: impl FnMut(AccountId)) {
        if Self::at_payments(self.encoding, |_| {}).is_some() {
            Self::at_payments(self.encoding, &mut note);
        } else {
            self.decode().content.lines().flat_map(LineRef::accounts).for_each(note);
        }
    }

    /// Panics unless it is from a checked batch.
    pub fn decode(&self) -> Submission {
        borsh::from_slice(self.encoding).expect("a checked batch holds only well-formed submissions")
    }

    fn by_decoding(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        let content = Submission::read(&mut rest).ok()?.content;
        let encoding = &bytes[..bytes.len() - rest.len()];
        Some(Self {
            encoding,
            surcharge: content.action.cost(encoding.len()) - encoding.len(),
            id: content.id,
            scope: content.scope(),
            weight: content.weight(),
            is_named: content.name.is_some(),
            is_order: content.lines().next().is_none(),
        })
    }

    /// None unless it is of version 3, and each of its lines pays, holds, accepts or rejects.
    #[inline]
    fn at_payments(bytes: &'a [u8], mut note: impl FnMut(AccountId)) -> Option<Self> {
        let mut rest = Rest(bytes.get(Submission::CONTENT_OFFSET..)?);
        let id = SubmissionId(rest.take()?);
        let [3, ..] = rest.take::<{ 1 + size_of::<GenerationMark>() }>()? else { return None };
        let [name, after, deadline, fence] = rest.flags()?;
        if name == 1 {
            rest.skip_list(1)?;
            rest.skip(16)?;
            rest.skip_list(size_of::<Offset>())?;
        }
        if after == 1 {
            let [0, ..] = rest.take::<{ 1 + size_of::<(AccountId, SubmissionId)>() }>()? else { return None };
        }
        rest.skip((deadline + fence) * size_of::<u64>())?;
        let [action @ (TRANSFERS | LINES)] = rest.take()? else { return None };
        let (weight, mut actor) = (rest.number()? as usize, None);
        for _ in 0..weight {
            let (from, to) = (AccountId(rest.number()?), AccountId(rest.number()?));
            rest.skip(size_of::<u64>())?;
            rest.skip_list(1)?;
            let mut operation = PAY;
            if action == LINES {
                let [tag, digest, ..] = rest.flags()?;
                rest.skip(tag * 16 + digest * size_of::<Digest>())?;
                [operation] = rest.take()?;
            }
            let (its_actor, operands_bytes) = match operation {
                PAY => (from, 0),
                HOLD => (from, size_of::<Timestamp>()),
                ACCEPT => (to, size_of::<HoldId>() + size_of::<u64>()),
                REJECT => (to, size_of::<HoldId>() + 4),
                _ => return None,
            };
            rest.skip(operands_bytes)?;
            actor.get_or_insert(its_actor);
            note(from);
            note(to);
        }
        let (encoding, scope) = (&bytes[..bytes.len() - rest.0.len()], Scope::Account(actor?));
        Some(Self { encoding, id, scope, weight, is_named: name == 1, is_order: false, surcharge: 0 })
    }
}

// The numbers of variants of `Action` and of `Operation`.
pub(crate) const TRANSFERS: u8 = 0;
pub(crate) const LINES: u8 = 4;
const PAY: u8 = 0;
const HOLD: u8 = 1;
const ACCEPT: u8 = 2;
const REJECT: u8 = 3;
