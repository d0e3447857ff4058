//! History on its way between validators. A page is as many steps as fit one reply, or one step in parts.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{History, Passage, Point};
use switchyard_types::encode;
use switchyard_types::limits::{BATCH_BYTES_MAX, PROPOSAL_BYTES_MAX};

use super::Flaw;

const PART_BYTES_MAX: usize = BATCH_BYTES_MAX - (1 << 10);
/// Holds the largest proposal with its batches, its execution and a certificate.
pub(super) const PAGE_BYTES_MAX: usize = PROPOSAL_BYTES_MAX + PROPOSAL_BYTES_MAX / 4;
/// A sender reads a step anew for each part.
pub(super) const READS_PER_BYTE_MAX: usize = PAGE_BYTES_MAX.div_ceil(PART_BYTES_MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageAsk {
    pub after: Point,
    /// How many of the page's bytes the asker has.
    pub offset: u32,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Page {
    pub ask: PageAsk,
    /// Of passages, end to end. Empty if the sender lacks them.
    pub bytes: Vec<u8>,
    pub is_last_part: bool,
}

impl Page {
    pub fn read(history: &History, ask: PageAsk) -> Self {
        let mut page = Vec::new();
        for passage in history.passages_after(ask.after).map_while(Result::ok) {
            let passage = encode(&passage);
            if !page.is_empty() && page.len() + passage.len() > PART_BYTES_MAX {
                break;
            }
            page.extend(passage);
            if page.len() >= PART_BYTES_MAX {
                break;
            }
        }
        let rest = page.get(ask.offset as usize..).unwrap_or_default();
        let bytes = rest[..rest.len().min(PART_BYTES_MAX)].to_vec();
        Self { ask, is_last_part: bytes.len() == rest.len(), bytes }
    }

    /// Adds this part to the `earlier` ones. The last part takes them, and gives the page's passages.
    pub(super) fn join(self, earlier: &mut Vec<u8>) -> Result<Vec<Passage>, Flaw> {
        if self.bytes.is_empty() {
            return Err(Flaw::Missing);
        }
        if earlier.len() + self.bytes.len() > PAGE_BYTES_MAX {
            return Err(Flaw::TooLong);
        }
        earlier.extend(self.bytes);
        let page = if self.is_last_part { std::mem::take(earlier) } else { Vec::new() };
        let mut rest = &page[..];
        let passages = std::iter::from_fn(|| (!rest.is_empty()).then(|| Passage::deserialize(&mut rest)));
        passages.collect::<Result<_, _>>().map_err(|_| Flaw::Malformed)
    }
}
