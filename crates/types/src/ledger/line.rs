//! Lines: the operations on money that a submission lists, and what each does to the accounts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::optional::{flags_of, read_if, write_if};
use crate::{AccountId, Deal, Digest, HoldId, NewerFormat, Outcome, Party, Timestamp, limits, optional};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    /// Whole minor units.
    pub amount: u64,
    pub reference: String,
}

/// The same bytes as a derived encoding. The three numbers move as one, since every payment passes here several times.
impl BorshSerialize for Transfer {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (u128::from(self.from.0) | u128::from(self.to.0) << 32 | u128::from(self.amount) << 64)
            .serialize(writer)?;
        self.reference.serialize(writer)
    }
}

impl BorshDeserialize for Transfer {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let numbers = u128::deserialize_reader(reader)?;
        let (from, to, amount) =
            (AccountId(numbers as u32), AccountId((numbers >> 32) as u32), (numbers >> 64) as u64);
        Ok(Self { from, to, amount, reference: String::deserialize_reader(reader)? })
    }
}

/// What a line does with its [`Transfer`]. A line that ends a hold repeats the hold's payer, payee and amount, so that
/// its receipt alone shows what moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub enum Operation {
    #[default]
    Pay,
    /// Reserves the amount for the payee, who can accept it in a block whose time is not after `until`.
    Hold { until: Timestamp },
    /// The payee takes the transfer's amount out of the `held` amount, and frees the rest.
    Accept { hold: HoldId, held: u64 },
    /// The payee frees the whole hold. The reason is four ASCII capitals or digits, as in ISO 20022.
    Reject { hold: HoldId, reason: [u8; 4] },
    /// The ledger itself frees an expired hold, or a party's share of a deal that has failed. Nobody can submit it.
    Release { hold: HoldId },
    /// A party holds its debit, which is the transfer's amount. The last party to join settles the deal.
    Join(Box<Deal>),
    /// A party ends a deal that has not settled.
    Cancel(Box<Deal>),
    /// The issuer's account creates the amount for the payee.
    Issue,
    /// The issuer's account destroys the amount out of its own balance.
    Redeem,
}

/// The same bytes as a derived decoder reads. That one cannot be inlined, and so copies each line several times.
impl BorshDeserialize for Operation {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (kind, mut hold) = (u8::deserialize_reader(reader)?, HoldId::ZERO);
        if matches!(kind, 2..=4) {
            reader.read_exact(&mut hold.0)?;
        }
        Ok(match kind {
            0 => Self::Pay,
            1 => Self::Hold { until: Timestamp::deserialize_reader(reader)? },
            2 => Self::Accept { hold, held: u64::deserialize_reader(reader)? },
            3 => Self::Reject { hold, reason: u32::deserialize_reader(reader)?.to_le_bytes() },
            4 => Self::Release { hold },
            5 => Self::Join(Box::deserialize_reader(reader)?),
            6 => Self::Cancel(Box::deserialize_reader(reader)?),
            7 => Self::Issue,
            8 => Self::Redeem,
            _ => return Err(NewerFormat.into()),
        })
    }
}

impl Operation {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Pay => "pay",
            Self::Hold { .. } => "hold",
            Self::Accept { .. } => "accept",
            Self::Reject { .. } => "reject",
            Self::Release { .. } => "release",
            Self::Join(_) => "join",
            Self::Cancel(_) => "cancel",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
        }
    }
}

/// All that a line has beyond a plain transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineDetail {
    pub operation: Operation,
    /// It settles only together with the next line.
    pub linked: bool,
    /// The payment's identity outside the ledger, such as a UETR.
    pub tag: Option<[u8; 16]>,
    /// The salted digest of the payment's message.
    pub digest: Option<Digest>,
    /// It returns the payment that has its tag.
    pub is_return: bool,
}

static PLAIN: LineDetail =
    LineDetail { operation: Operation::Pay, linked: false, tag: None, digest: None, is_return: false };

impl BorshSerialize for LineDetail {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { operation, linked, tag, digest, is_return } = self;
        flags_of([tag.is_some(), digest.is_some(), *linked, *is_return]).serialize(writer)?;
        write_if(tag, writer)?;
        write_if(digest, writer)?;
        operation.serialize(writer)
    }
}

impl BorshDeserialize for LineDetail {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let [has_tag, has_digest, linked, is_return] = optional::read_flags(reader)?;
        let (tag, digest) = (read_if(has_tag, reader)?, read_if(has_digest, reader)?);
        Ok(Self { operation: Operation::deserialize_reader(reader)?, linked, tag, digest, is_return })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Line {
    pub transfer: Transfer,
    pub detail: LineDetail,
}

/// As the decoder of any list, but it allocates once and decodes each line into its place.
pub(crate) fn read_lines(reader: &mut impl io::Read) -> io::Result<Vec<Line>> {
    let count = u32::deserialize_reader(reader)? as usize;
    let mut lines = Vec::with_capacity(count.min(limits::SUBMISSION_TRANSFERS_MAX));
    for _ in 0..count {
        let transfer = Transfer::deserialize_reader(reader)?;
        lines.push(Line { transfer, detail: LineDetail::deserialize_reader(reader)? });
    }
    Ok(lines)
}

impl From<Transfer> for Line {
    fn from(transfer: Transfer) -> Self {
        Self::new(Operation::Pay, transfer)
    }
}

impl Line {
    pub fn new(operation: Operation, transfer: Transfer) -> Self {
        Self { transfer, detail: LineDetail { operation, ..LineDetail::default() } }
    }

    #[inline]
    pub fn as_ref(&self) -> LineRef<'_> {
        LineRef { transfer: &self.transfer, detail: &self.detail }
    }
}

/// A line of either [`Action::Transfers`] or [`Action::Lines`]. It is encoded as a [`Line`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct LineRef<'a> {
    pub transfer: &'a Transfer,
    pub detail: &'a LineDetail,
}

impl<'a> From<&'a Transfer> for LineRef<'a> {
    fn from(transfer: &'a Transfer) -> Self {
        Self { transfer, detail: &PLAIN }
    }
}

/// What a line has added to an account. Either amount may be negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub account: AccountId,
    /// The change in what the account can spend.
    pub balance: i128,
    /// The change in what holds and deals have reserved.
    pub held: i128,
}

impl<'a> LineRef<'a> {
    pub fn to_line(self) -> Line {
        Line { transfer: self.transfer.clone(), detail: self.detail.clone() }
    }

    pub fn is_plain(self) -> bool {
        *self.detail == PLAIN
    }

    /// The account whose key must sign the line, and under whose name it counts.
    #[inline]
    pub fn actor(self) -> AccountId {
        match self.detail.operation {
            Operation::Accept { .. } | Operation::Reject { .. } => self.transfer.to,
            _ => self.transfer.from,
        }
    }

    /// Every account that the line concerns. One may come twice.
    pub fn accounts(self) -> impl Iterator<Item = AccountId> + use<'a> {
        let parties = match &self.detail.operation {
            Operation::Join(deal) | Operation::Cancel(deal) => &deal.parties[..],
            _ => &[],
        };
        [self.transfer.from, self.transfer.to].into_iter().chain(parties.iter().map(|party| party.account))
    }

    /// All that the line did to the accounts, given its `outcome`. An account may have several postings.
    pub fn postings(self, outcome: Outcome) -> impl Iterator<Item = Posting> + use<'a> {
        let all = self.own_postings(outcome).into_iter().chain(self.deal_postings(outcome));
        all.filter(|posting| posting.balance != 0 || posting.held != 0)
    }

    /// The first of the [postings](Self::postings): the payer's and the payee's, even if they are zero.
    #[inline]
    pub fn own_postings(self, outcome: Outcome) -> [Posting; 2] {
        let (&Transfer { from, to, .. }, amount) = (self.transfer, i128::from(self.transfer.amount));
        let (payer_balance, payer_held, payee_balance) = match self.detail.operation {
            _ if !outcome.is_success() => (0, 0, 0),
            Operation::Pay => (-amount, 0, amount),
            Operation::Hold { .. } | Operation::Join(_) => (-amount, amount, 0),
            Operation::Accept { held, .. } => (i128::from(held) - amount, -i128::from(held), amount),
            Operation::Reject { .. } | Operation::Release { .. } => (amount, -amount, 0),
            Operation::Cancel(_) => (0, 0, 0),
            Operation::Issue => (0, 0, amount),
            Operation::Redeem => (-amount, 0, 0),
        };
        let payer = Posting { account: from, balance: payer_balance, held: payer_held };
        [payer, Posting { account: to, balance: payee_balance, held: 0 }]
    }

    /// The other [postings](Self::postings): one for each party, if the line has settled a deal.
    #[inline]
    pub fn deal_postings(self, outcome: Outcome) -> impl Iterator<Item = Posting> + use<'a> {
        let settled = match &self.detail.operation {
            Operation::Join(deal) if outcome == Outcome::Settled => &deal.parties[..],
            _ => &[],
        };
        settled.iter().map(|party| Posting {
            account: party.account,
            balance: party.credit().into(),
            held: -i128::from(party.debit()),
        })
    }

    /// Why no submission may hold this line, if none may.
    pub(crate) fn flaw(self, is_named: bool) -> Option<&'static str> {
        let &Transfer { from, to, amount, .. } = self.transfer;
        let is_code = |byte: &u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
        Some(match &self.detail.operation {
            _ if self.detail.is_return && self.detail.tag.is_none() => {
                "a return needs the tag of its original"
            }
            Operation::Release { .. } => "only the ledger releases a hold",
            Operation::Accept { held, .. } if amount > *held => {
                "no more than the held amount can be accepted"
            }
            Operation::Reject { reason, .. } if !reason.iter().all(is_code) => {
                "a reason code is four capital letters or digits"
            }
            Operation::Join(_) | Operation::Cancel(_) | Operation::Redeem if from != to => {
                "a line that joins, cancels or redeems names its own account as payer and as payee"
            }
            Operation::Join(deal) | Operation::Cancel(deal) if !deal.is_well_formed() => Deal::FORM,
            Operation::Join(deal) if deal.party(from).map(Party::debit) != Some(amount) => {
                "only a party joins a deal, and with exactly its debit"
            }
            Operation::Cancel(deal) if deal.party(from).is_none() || amount != 0 => {
                "only a party cancels a deal, and with no amount"
            }
            Operation::Issue | Operation::Redeem if !is_named => "issuing and redeeming need a name",
            _ => return None,
        })
    }
}
