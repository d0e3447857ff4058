//! What the ledger keeps of holds and deals, and the entries by which it frees their money.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_each};

use crate::{
    AccountId, Action, Content, DealId, Digest, Generation, GenerationMark, Header, Height, HoldLabels, Line,
    LineSalt, Operation, PublicKey, Signature, Submission, SubmissionId, Table, Terms, Timestamp,
    ValidatorId, encode, optional,
};

const HOLD: HashDomain = HashDomain::new("switchyard 1 hold");
const RELEASE_SALT: HashDomain = HashDomain::new("switchyard 6 release salt");
const CELL_BYTES: usize = Table::Holds.cell_bytes();
/// The header extension that holds [`Header::due`].
const DUE: u16 = 4;

pub type HoldId = Digest;

/// Stands for all of a submission's lines.
const ANY_LINE: u32 = u32::MAX;

/// The id of the hold that line number `line` of a submission places, counted from 0.
pub fn hold_id(generation: GenerationMark, payer: AccountId, submission: SubmissionId, line: u32) -> HoldId {
    let [kin, own] =
        [ANY_LINE, line].map(|line| HOLD.hash(&padded_hold(generation, payer, submission, line)).0);
    joined(&kin, own)
}

/// One payer's holds in one submission share the second half of their ids, so that a ledger can keep them close together.
fn joined(kin: &[u8; 32], mut own: [u8; 32]) -> HoldId {
    own[16..].copy_from_slice(&kin[16..]);
    Digest(own)
}

/// Inputs of exactly one BLAKE3 block can be hashed many at once.
fn padded_hold(
    generation: GenerationMark,
    payer: AccountId,
    submission: SubmissionId,
    line: u32,
) -> [u8; 64] {
    let mut padded = [0; 64];
    borsh::to_writer(&mut padded[..], &(generation, payer, submission, line)).expect("they fit");
    padded
}

impl Operation {
    /// The id of the hold or the deal that it names. That of a new hold follows from where its line stands.
    #[inline(always)]
    pub fn record_id(&self) -> Option<Digest> {
        match self {
            Self::Accept { hold, .. } | Self::Reject { hold, .. } | Self::Release { hold } => Some(*hold),
            Self::Join(deal) | Self::Cancel(deal) => Some(deal.id()),
            Self::Pay | Self::Hold { .. } | Self::Issue | Self::Redeem => None,
        }
    }
}

impl Content {
    /// For each line, the id of the hold or the deal that it concerns, if any.
    pub fn record_ids(&self) -> Vec<Option<Digest>> {
        Self::record_ids_of([self])
    }

    /// The [`Self::record_ids`] of several contents, end to end.
    pub fn record_ids_of<'a>(contents: impl IntoIterator<Item = &'a Self>) -> Vec<Option<Digest>> {
        let (mut ids, mut placed) = (Vec::new(), Vec::new());
        for content in contents {
            let (start, generation, mut payer) = (ids.len(), content.terms.generation, None);
            ids.resize(start + content.lines().count(), None);
            let Action::Lines(lines) = &content.action else { continue };
            for (number, Line { transfer, detail }) in lines.iter().enumerate() {
                if let Some(id) = detail.operation.record_id() {
                    ids[start + number] = Some(id);
                } else if let (Operation::Hold { .. }, Some(generation)) = (&detail.operation, generation) {
                    let padded = |line| padded_hold(generation, transfer.from, content.id, line);
                    if payer.replace(transfer.from) != Some(transfer.from) {
                        placed.push((None, padded(ANY_LINE)));
                    }
                    placed.push((Some(start + number), padded(number as u32)));
                }
            }
        }
        let mut kin = [0; 32];
        let note = |i: usize, hash| match placed[i].0 {
            Some(place) => ids[place] = Some(joined(&kin, hash)),
            None => kin = hash,
        };
        hash_each(&HOLD, placed.len(), |i| &placed[i].1, note);
        ids
    }
}

/// A hold, a deal, or one party's share of a deal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldRecord {
    /// A [`hold_id`], a [`Deal::id`] or a [`share_id`].
    pub id: Digest,
    /// Once a block's time is later, an open record can only expire. A cancelled deal's shares have 0.
    pub until: Timestamp,
    /// The block that made the record.
    pub placed: Height,
    pub ended: Option<Height>,
    pub room: HoldRoom,
    /// Its end is remembered for good. From version 5 on, so is that of every deal.
    pub is_named: bool,
    pub kind: HoldKind,
}

/// The shares against which a record counts until it is forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HoldRoom {
    pub member: ValidatorId,
    /// Long-lived records have a pool and members' parts of their own.
    pub is_long: bool,
    /// Whether it lies in the pool, or in its member's own part.
    pub is_pooled: bool,
    /// The start of the key that signed for it, if its member's room was scarce then. A cell has space for no more.
    pub key: Option<[u8; 7]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldKind {
    Hold {
        payer: AccountId,
        payee: AccountId,
        amount: u64,
        state: HoldState,
    },
    Deal {
        parties: u16,
        joined: u16,
        state: DealState,
    },
    /// It exists from when the party joins until its debit is paid or freed.
    Share {
        account: AccountId,
        amount: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HoldState {
    Open,
    Accepted { amount: u64 },
    Rejected { reason: [u8; 4] },
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DealState {
    Open,
    Settled,
    Cancelled,
    Expired,
}

/// The id of `account`'s share in `deal`. From a share's id, it gives the deal's. The two differ for every account below
/// [`ACCOUNTS_MAX`].
pub fn share_id(mut deal: DealId, account: AccountId) -> Digest {
    deal.0.iter_mut().zip((!account.0).to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    deal
}

impl HoldRecord {
    /// None for a free cell. It reads what the derived decoder does, several times as fast, since a caller pays only for
    /// the fields that it uses.
    #[inline(always)]
    pub fn read(mut cell: &[u8]) -> Option<Self> {
        let cell = &mut cell;
        let flag = |cell: &mut &[u8]| take(cell).and_then(|[byte]| (byte < 2).then_some(byte == 1));
        let short = |cell: &mut &[u8]| take(cell).map(u16::from_le_bytes);
        let long = |cell: &mut &[u8]| take(cell).map(u64::from_le_bytes);
        let account = |cell: &mut &[u8]| take(cell).map(u32::from_le_bytes).map(AccountId);
        Some(Self {
            id: take(cell).map(Digest).filter(|id| *id != Digest::ZERO)?,
            until: Timestamp(long(cell)?),
            placed: Height(long(cell)?),
            ended: if flag(cell)? { Some(Height(long(cell)?)) } else { None },
            room: HoldRoom {
                member: ValidatorId(short(cell)?),
                is_long: flag(cell)?,
                is_pooled: flag(cell)?,
                key: if flag(cell)? { Some(take(cell)?) } else { None },
            },
            is_named: flag(cell)?,
            kind: match take(cell)? {
                [0] => HoldKind::Hold {
                    payer: account(cell)?,
                    payee: account(cell)?,
                    amount: long(cell)?,
                    state: match take(cell)? {
                        [0] => HoldState::Open,
                        [1] => HoldState::Accepted { amount: long(cell)? },
                        [2] => HoldState::Rejected { reason: take(cell)? },
                        [3] => HoldState::Expired,
                        _ => return None,
                    },
                },
                [1] => HoldKind::Deal {
                    parties: short(cell)?,
                    joined: short(cell)?,
                    state: borsh::from_slice(&take::<1>(cell)?).ok()?,
                },
                [2] => HoldKind::Share { account: account(cell)?, amount: long(cell)? },
                _ => return None,
            },
        })
    }

    pub fn bytes(&self) -> [u8; CELL_BYTES] {
        let mut cell = [0; CELL_BYTES];
        self.write(&mut cell);
        cell
    }

    #[inline(always)]
    pub fn write(&self, cell: &mut [u8; CELL_BYTES]) {
        *cell = [0; CELL_BYTES];
        self.serialize(&mut CellWriter { cell, filled: 0 }).expect("writing to memory cannot fail");
    }
}

#[inline(always)]
fn take<const BYTES: usize>(cell: &mut &[u8]) -> Option<[u8; BYTES]> {
    cell.split_off(..BYTES)?.try_into().ok()
}

/// A slice's own writer may take only a part of a field, and so calls `memcpy` for each.
struct CellWriter<'a> {
    cell: &'a mut [u8; CELL_BYTES],
    filled: usize,
}

impl std::io::Write for CellWriter<'_> {
    #[inline(always)]
    fn write_all(&mut self, field: &[u8]) -> std::io::Result<()> {
        self.cell[self.filled..][..field.len()].copy_from_slice(field);
        self.filled += field.len();
        Ok(())
    }

    fn write(&mut self, field: &[u8]) -> std::io::Result<usize> {
        self.write_all(field).map(|()| field.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Money that the ledger itself gives back to a payer: an expired hold, or a share of a deal that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    pub payer: AccountId,
    /// For a share of a deal, the payer again.
    pub payee: AccountId,
    pub amount: u64,
    /// The id of the hold or of the deal.
    pub hold: HoldId,
    /// Those of a hold that was placed in version 5 or later.
    pub labels: HoldLabels,
    /// From version 6 on, it keeps whoever holds the hash of its entry from guessing the rest, as a signature does in other entries.
    pub salt: Option<LineSalt>,
}

/// No account's number has these bits. In a release's payer they say what follows.
const HAS_LABELS: u32 = 1 << 31;
const HAS_SALT: u32 = 1 << 30;

impl BorshSerialize for Release {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let labels = Some(&self.labels).filter(|labels| **labels != HoldLabels::BLANK);
        let flags = labels.map_or(0, |_| HAS_LABELS) | self.salt.map_or(0, |_| HAS_SALT);
        (self.payer.0 | flags, self.payee, self.amount, self.hold).serialize(writer)?;
        optional::write_if(&labels, writer)?;
        optional::write_if(&self.salt, writer)
    }
}

impl BorshDeserialize for Release {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (payer, payee, amount, hold): (u32, _, _, _) = BorshDeserialize::deserialize_reader(reader)?;
        let labels = match optional::read_if(payer & HAS_LABELS != 0, reader)? {
            Some(HoldLabels::BLANK) => {
                return Err(std::io::Error::other("a release announces labels, and has none"));
            }
            labels => labels.unwrap_or(HoldLabels::BLANK),
        };
        // Zeros would give the entry of a release without a salt, so a stored commit could be changed under its hashes.
        let salt = optional::read_if(payer & HAS_SALT != 0, reader)?;
        if salt == Some(LineSalt::default()) {
            return Err(std::io::Error::other("a release announces a salt, and has none"));
        }
        Ok(Self { payer: AccountId(payer & !(HAS_LABELS | HAS_SALT)), payee, amount, hold, labels, salt })
    }
}

impl Release {
    /// The length of its encoding, if it has labels and a salt.
    pub const BYTES_MAX: usize = 48 + size_of::<HoldLabels>() + size_of::<LineSalt>();

    /// Its salt shows nothing of the `secret`, or of another release's salt.
    pub fn salted(self, secret: &Digest) -> Self {
        let hash = RELEASE_SALT.hash_value(&(secret, self.hold, self.payer));
        Self { salt: hash.0.first_chunk().copied(), ..self }
    }

    /// What stands for it in a block of this `time`, with the outcome [`Outcome::Released`].
    pub fn submission(&self, time: Timestamp, generation: Generation) -> Submission {
        let Self { payer: from, payee: to, amount, hold, labels, salt } = *self;
        let line = labels.line(Operation::Release { hold }, [from, to], amount);
        let id =
            SubmissionId::new(time, share_id(hold, from).0.first_chunk().expect("a digest has 32 bytes"));
        let content =
            Content { id, terms: Terms::of(generation), name: None, action: Action::Lines(vec![line]) };
        let mut signature = Signature([0; 64]);
        signature.0[..size_of::<LineSalt>()].copy_from_slice(&salt.unwrap_or_default());
        Submission { key: PublicKey([0; 32]), signature, content }
    }
}

impl Submission {
    /// Whether it stands for a [`Release`], which nobody has signed or sent.
    pub fn is_release(&self) -> bool {
        let first = self.content.lines().next();
        first.is_some_and(|line| matches!(line.detail.operation, Operation::Release { .. }))
    }
}

impl Header {
    /// The earliest deadline of all that is open. A proposal with a later time makes a block even if it is empty.
    pub fn due(&self) -> Option<Timestamp> {
        borsh::from_slice(self.extensions.get(DUE)?).ok()
    }

    pub fn set_due(&mut self, due: Timestamp) {
        self.extensions.set(DUE, encode(&due));
    }

    /// Whether the block that follows it has something to release, if its proposal has this `time`.
    pub fn is_due_at(&self, time: Timestamp) -> bool {
        self.due().is_some_and(|due| due < time.max(self.time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_releases_of_one_lists_holds_have_different_ids() {
        let (payer, generation) = (AccountId(0), Generation(Digest::ZERO));
        let [first, second] = [0, 1].map(|line| {
            let hold = hold_id(generation.mark(), payer, SubmissionId::new(Timestamp(0), &[0; 10]), line);
            Release { payer, payee: payer, amount: 1, hold, labels: HoldLabels::BLANK, salt: None }
                .submission(Timestamp(0), generation)
                .content
                .id
        });
        assert_ne!(first, second);
    }

    #[test]
    fn a_cell_is_read_as_the_derived_decoder_reads_it() {
        let mut kinds = std::collections::HashSet::new();
        for seed in 0..20_000_u32 {
            // The flags and the tags follow the first 48 bytes, and only small ones are valid.
            let mut cell = [0_u8, 1, 2].map(|part| HOLD.hash_value(&(seed, part)).0).concat();
            cell[48..].iter_mut().for_each(|byte| *byte %= if *byte < 160 { 2 } else { 5 });
            let record = HoldRecord::read(&cell);
            assert_eq!(record, HoldRecord::deserialize(&mut &cell[..]).ok());
            kinds.extend(record.map(|record| std::mem::discriminant(&record.kind)));
        }
        assert_eq!(kinds.len(), 3);
    }
}
