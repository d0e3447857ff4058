//! What a block has done to each institution's accounts, under a root in its header. So an institution can check that it has
//! all its own rows, and sees no others.
//!
//! The tree has a leaf for every institution, and each leaf has a salt. So a path does not even show who else had any rows.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all};

use crate::{
    AccountId, Action, Content, Digest, Header, Height, Institution, InstitutionId, Line, LineRef,
    MerkleTree, Operation, OrderNotice, Outcome, Registry, Submission, SubmissionId, Transfer, encode,
    hold_id,
};

const LEAF: HashDomain = HashDomain::new("switchyard 1 rows");
const SALTS: HashDomain = HashDomain::new("switchyard 1 row salts");
/// The header's extension that holds a [`RowsMark`], if an earlier block has opened a record.
const MARK: u16 = 14;
const INFALLIBLE: &str = "writing to memory cannot fail";
/// A leaf begins with its salt and the length of its rows.
const HEAD_BYTES: usize = size_of::<RowsSalt>() + size_of::<u32>();

pub type RowsSalt = [u8; 16];

/// A line, or the [notice](OrderNotice) of an order, that concerns one institution.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstitutionRow {
    /// The line's place in its block, and in its submission.
    pub index: u32,
    pub number: u16,
    pub id: SubmissionId,
    /// Whether the submission has signed a fence.
    pub is_fenced: bool,
    /// 0 for a line, and otherwise one more than a place in [`OrderNotice::OPERATIONS`].
    pub notice: u8,
    pub line: Line,
    pub outcome: Outcome,
    /// Those of the [concerned](LineRef::concerned) accounts that are the institution's.
    pub accounts: Vec<AccountId>,
}

impl InstitutionRow {
    /// None unless the `bytes` are rows, end to end.
    pub fn all_in(mut bytes: &[u8]) -> Option<Vec<Self>> {
        std::iter::from_fn(|| (!bytes.is_empty()).then(|| Self::deserialize(&mut bytes).ok())).collect()
    }

    pub fn notice(&self) -> Option<OrderNotice> {
        let operation = *OrderNotice::OPERATIONS.get(usize::from(self.notice).checked_sub(1)?)?;
        Some(OrderNotice { operation, transfer: self.line.transfer.clone() })
    }

    /// The id of the line's hold or deal, if it has one. `header` is that of its block.
    pub fn hold(&self, header: &Header) -> Option<Digest> {
        match &self.line.detail.operation {
            Operation::Hold { .. } => {
                Some(hold_id(header.generation?.mark(), self.line.transfer.from, self.id, self.number.into()))
            }
            other => other.record_id(),
        }
    }
}

impl<'a> LineRef<'a> {
    /// The accounts whose institutions get it as a row. One may come twice. A refusal concerns only its actor, so no payee learns
    /// that its payer lacked funds.
    #[inline]
    pub fn concerned(self, outcome: Outcome) -> impl Iterator<Item = AccountId> + use<'a> {
        let (actor, &Transfer { from, to, .. }) = (self.actor(), self.transfer);
        let other = Some(if actor == from { to } else { from }).filter(|_| outcome.is_success());
        [actor].into_iter().chain(other).chain(self.deal_postings(outcome).map(|posting| posting.account))
    }
}

/// `visit` gets each line with its outcome, or the notice of an order with its number.
#[inline]
fn each_line(content: &Content, outcomes: &[Outcome], mut visit: impl FnMut(LineRef, Outcome, u8)) {
    match &content.action {
        Action::Transfers(transfers) => {
            transfers
                .iter()
                .zip(outcomes)
                .for_each(|(transfer, outcome)| visit(transfer.into(), *outcome, 0));
        }
        Action::Lines(lines) => {
            lines.iter().zip(outcomes).for_each(|(line, outcome)| visit(line.as_ref(), *outcome, 0));
        }
        order => {
            if let Some(OrderNotice { operation, transfer }) = OrderNotice::of(order, outcomes) {
                let place = OrderNotice::OPERATIONS.iter().position(|its| *its == operation);
                visit((&transfer).into(), outcomes[0], 1 + place.expect("the list has them all") as u8);
            }
        }
    }
}

/// Names the accounts about which [`BlockRows::push`] will ask, in the same order.
#[inline]
pub fn each_concerned(content: &Content, outcomes: &[Outcome], mut note: impl FnMut(AccountId)) {
    each_line(content, outcomes, |line, outcome, _| line.concerned(outcome).for_each(&mut note));
}

/// Sorts one block's rows by institution.
#[derive(Default)]
pub struct BlockRows {
    bytes: Vec<u8>,
    places: Vec<(InstitutionId, Range<u32>)>,
    /// Of one line.
    owners: Vec<(InstitutionId, AccountId)>,
    /// No institution knows it, unless it has seen every entry of the block.
    secret: [u8; 32],
}

impl BlockRows {
    /// Takes each of the block's entries in turn.
    pub fn push(
        &mut self,
        Submission { content, signature, .. }: &Submission,
        index: u32,
        outcomes: &[Outcome],
        mut institution_of: impl FnMut(AccountId) -> Option<InstitutionId>,
    ) {
        let Self { bytes, places, owners, secret } = self;
        secret.iter_mut().zip(signature.0).for_each(|(own, its)| *own ^= its);
        // Before version 6, the signature of a release is all zeros.
        secret.iter_mut().zip(content.id.0).for_each(|(own, its)| *own ^= its);
        let mut number = 0_u16;
        each_line(content, outcomes, |line, outcome, notice| {
            owners.clear();
            line.concerned(outcome).for_each(|its| owners.extend(institution_of(its).map(|id| (id, its))));
            owners.sort_unstable();
            owners.dedup();
            let mut common = None;
            for own in owners.chunk_by(|a, b| a.0 == b.0) {
                let start = bytes.len();
                match common.clone() {
                    Some(common) => bytes.extend_from_within::<Range<usize>>(common),
                    None => {
                        let place = (index + u32::from(number), number, content.id);
                        let row = (place, content.terms.fence.is_some(), notice, line, outcome);
                        borsh::to_writer(&mut *bytes, &row).expect(INFALLIBLE);
                        common = Some(start..bytes.len());
                    }
                }
                bytes.extend_from_slice(&(own.len() as u32).to_le_bytes());
                own.iter().for_each(|(_, account)| bytes.extend_from_slice(&account.0.to_le_bytes()));
                places.push((own[0].0, start as u32..bytes.len() as u32));
            }
            number += 1;
        });
    }

    /// It has a leaf for each of so many `institutions`, and no row may be a later one's.
    pub fn into_tree(self, institutions: u16) -> RowTree {
        let place_of = |id: InstitutionId| usize::from(id.0) - 1;
        let mut lengths = vec![0; institutions.into()];
        self.places.iter().for_each(|(id, place)| lengths[place_of(*id)] += place.len());
        let mut salts = vec![RowsSalt::default(); lengths.len()];
        SALTS.expand(&self.secret, salts.as_flattened_mut());
        let mut starts = vec![0];
        lengths.iter().for_each(|rows| starts.push(starts[starts.len() - 1] + leaf_bytes(*rows)));
        let (mut leaves, mut ends) = (vec![0; starts[lengths.len()]], Vec::with_capacity(lengths.len()));
        for ((start, salt), length) in starts.iter().zip(&salts).zip(&lengths) {
            leaves[*start..][..HEAD_BYTES].copy_from_slice(&head(salt, *length));
            ends.push(start + HEAD_BYTES);
        }
        for (id, Range { start, end }) in self.places {
            let (row, end) = (&self.bytes[start as usize..end as usize], &mut ends[place_of(id)]);
            leaves[*end..][..row.len()].copy_from_slice(row);
            *end += row.len();
        }
        let inputs = Vec::from_iter(starts.windows(2).map(|bounds| &leaves[bounds[0]..bounds[1]]));
        RowTree { tree: MerkleTree::new(hash_all(&LEAF, &inputs)), leaves, starts, ends }
    }
}

/// Leaves are padded with zeros to whole BLAKE3 blocks, so that many can be hashed at once.
fn leaf_bytes(rows_bytes: usize) -> usize {
    (HEAD_BYTES + rows_bytes).next_multiple_of(64)
}

fn head(salt: &RowsSalt, rows_bytes: usize) -> [u8; HEAD_BYTES] {
    let mut head = [0; HEAD_BYTES];
    borsh::to_writer(&mut head[..], &(salt, rows_bytes as u32)).expect("they fit");
    head
}

pub struct RowTree {
    leaves: Vec<u8>,
    /// Where each leaf begins, and where its rows end.
    starts: Vec<usize>,
    ends: Vec<usize>,
    tree: MerkleTree,
}

impl RowTree {
    pub fn mark(&self) -> RowsMark {
        RowsMark { institutions: self.ends.len() as u16, root: self.tree.root() }
    }

    /// The institution's rows end to end, and their proof. Panics unless it has a leaf.
    pub fn rows_of(&self, institution: InstitutionId) -> (&[u8], RowsProof) {
        let place = usize::from(institution.0) - 1;
        let leaf = &self.leaves[self.starts[place]..self.ends[place]];
        let salt = *leaf.first_chunk().expect("a leaf begins with its salt");
        (&leaf[HEAD_BYTES..], RowsProof { salt, path: self.tree.path(place as u32) })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.leaves.len() + self.ends.len() * 2 * (size_of::<Digest>() + size_of::<usize>())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowsMark {
    /// How many are enrolled after the block.
    pub institutions: u16,
    pub root: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowsProof {
    pub salt: RowsSalt,
    pub path: Vec<Digest>,
}

impl RowsProof {
    /// Whether `rows` are all that the block of `header` has for this `institution`. An earlier block must have opened its
    /// record, since its leaf is empty until then.
    pub fn proves(&self, rows: &[u8], institution: InstitutionId, header: &Header) -> bool {
        let mut leaf = [&head(&self.salt, rows.len()), rows].concat();
        leaf.resize(leaf_bytes(rows.len()), 0);
        let place = u32::from(institution.0).wrapping_sub(1);
        header.rows().is_some_and(|RowsMark { institutions, root }| {
            MerkleTree::root_from(LEAF.hash(&leaf), place, institutions.into(), &self.path) == Some(root)
        })
    }
}

impl Header {
    pub fn rows(&self) -> Option<RowsMark> {
        borsh::from_slice(self.extensions.get(MARK)?).ok()
    }

    pub fn set_rows(&mut self, mark: &RowsMark) {
        self.extensions.set(MARK, encode(mark));
    }
}

impl Registry {
    /// For each institution by its number, whether the block at `height` has its rows under its root. Any later registry gives
    /// the same answer.
    pub fn with_rows_at(&self, height: Height) -> Vec<bool> {
        let has_rows = |(_, its): (_, &Institution)| its.opened.is_some_and(|opened| opened < height);
        [false].into_iter().chain(self.institutions().map(has_rows)).collect()
    }
}
