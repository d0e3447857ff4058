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
const HASHED_TOGETHER_BYTES: usize = 512 << 10;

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

/// Where a row's two parts lie. A deal's line can concern a thousand institutions, so they share its bytes.
#[derive(Clone, Default)]
struct Row {
    line: Range<u32>,
    accounts: Range<u32>,
}

/// Sorts one block's rows by institution.
#[derive(Default)]
pub struct BlockRows {
    bytes: Vec<u8>,
    places: Vec<(InstitutionId, Row)>,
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
            let start = bytes.len() as u32;
            if !owners.is_empty() {
                let place = (index + u32::from(number), number, content.id);
                let row = (place, content.terms.fence.is_some(), notice, line, outcome);
                borsh::to_writer(&mut *bytes, &row).expect(INFALLIBLE);
            }
            let line = start..bytes.len() as u32;
            for own in owners.chunk_by(|a, b| a.0 == b.0) {
                let start = bytes.len() as u32;
                bytes.extend_from_slice(&(own.len() as u32).to_le_bytes());
                own.iter().for_each(|(_, account)| bytes.extend_from_slice(&account.0.to_le_bytes()));
                places.push((own[0].0, Row { line: line.clone(), accounts: start..bytes.len() as u32 }));
            }
            number += 1;
        });
    }

    /// It has a leaf for each of so many `institutions`, and no row may be a later one's.
    pub fn into_tree(self, institutions: u16) -> RowTree {
        let place_of = |id: InstitutionId| usize::from(id.0) - 1;
        let mut starts = vec![0; usize::from(institutions) + 1];
        self.places.iter().for_each(|(id, _)| starts[place_of(*id) + 1] += 1);
        (1..starts.len()).for_each(|place| starts[place] += starts[place - 1]);
        let (mut rows, mut ends) = (vec![Row::default(); self.places.len()], starts.clone());
        for (id, row) in self.places {
            rows[ends[place_of(id)]] = row;
            ends[place_of(id)] += 1;
        }
        let mut salts = vec![RowsSalt::default(); institutions.into()];
        SALTS.expand(&self.secret, salts.as_flattened_mut());
        let sorted = SortedRows { bytes: self.bytes, rows, starts, salts };
        RowTree { tree: MerkleTree::new(sorted.leaf_hashes()), sorted }
    }
}

struct SortedRows {
    bytes: Vec<u8>,
    rows: Vec<Row>,
    /// Where each institution's rows begin, and where the last one's end.
    starts: Vec<usize>,
    salts: Vec<RowsSalt>,
}

impl SortedRows {
    fn write_rows(&self, place: usize, out: &mut Vec<u8>) {
        for Row { line, accounts } in &self.rows[self.starts[place]..self.starts[place + 1]] {
            for part in [line, accounts] {
                out.extend_from_slice(&self.bytes[part.start as usize..part.end as usize]);
            }
        }
    }

    /// All leaves together can be a thousand times as long as their block, so only a few exist at a time.
    fn leaf_hashes(&self) -> Vec<Digest> {
        let (mut hashes, mut leaves, mut bounds) = (Vec::new(), Vec::new(), Vec::new());
        for (place, salt) in self.salts.iter().enumerate() {
            let start = leaves.len();
            leaves.resize(start + HEAD_BYTES, 0);
            self.write_rows(place, &mut leaves);
            let rows_bytes = leaves.len() - start - HEAD_BYTES;
            leaves[start..][..HEAD_BYTES].copy_from_slice(&head(salt, rows_bytes));
            leaves.resize(start + leaf_bytes(rows_bytes), 0);
            bounds.push(start..leaves.len());
            if leaves.len() >= HASHED_TOGETHER_BYTES || place + 1 == self.salts.len() {
                hashes.extend(hash_all(&LEAF, &Vec::from_iter(bounds.drain(..).map(|leaf| &leaves[leaf]))));
                leaves.clear();
            }
        }
        hashes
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
    sorted: SortedRows,
    tree: MerkleTree,
}

impl RowTree {
    pub fn mark(&self) -> RowsMark {
        RowsMark { institutions: self.sorted.salts.len() as u16, root: self.tree.root() }
    }

    /// The institution's rows end to end, and their proof. Panics unless it has a leaf.
    pub fn rows_of(&self, institution: InstitutionId) -> (Vec<u8>, RowsProof) {
        let (place, mut rows) = (usize::from(institution.0) - 1, Vec::new());
        self.sorted.write_rows(place, &mut rows);
        (rows, RowsProof { salt: self.sorted.salts[place], path: self.tree.path(place as u32) })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let SortedRows { bytes, rows, salts, .. } = &self.sorted;
        let leaf_bytes = 2 * size_of::<Digest>() + size_of::<usize>() + size_of::<RowsSalt>();
        bytes.capacity() + size_of_val(&rows[..]) + salts.len() * leaf_bytes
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
