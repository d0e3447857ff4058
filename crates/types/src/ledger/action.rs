//! What a submission asks the ledger to do.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{Context, Purpose};

use crate::{
    Account, AccountId, Activation, Approved, ApprovedMotion, Contact, CurrencyId, CurrencyMotion,
    FormatVersion, ImportMotion, ImportStep, Line, LineRef, MembershipMotion, NetworkId, NewerFormat,
    Operation, OperatorChange, Outcome, PublicKey, RegistryOrder, Scope, SecretKey, Signature, Timestamp,
    Transfer, ValidatorId, encode,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Plain payments, signed by the key that owns every debited account.
    Transfers(Vec<Transfer>),
    /// Signed by the member's operator key.
    Member { member: ValidatorId, order: MemberOrder },
    /// Signed by the validator's key: it has forgotten its votes and asks for a new epoch.
    Rejoin(Rejoin),
    /// Signed by the validator's key: the newest version that it can run. In version 1 that ended the epoch.
    Upgrade { validator: ValidatorId, version: FormatVersion },
    /// Any operations on money, signed by the key that owns every line's [actor](LineRef::actor).
    Lines(#[borsh(deserialize_with = "crate::ledger::line::read_lines")] Vec<Line>),
    /// Signed by the account's key.
    Account { account: AccountId, order: AccountOrder },
    /// Signed by the key of the member's validator. A piece proves itself, so the operator key may sign that too.
    Import { member: ValidatorId, step: ImportStep },
}

impl Action {
    /// Plain lines become [`Self::Transfers`], so that a list has one digest however it was put together.
    pub fn of_lines(lines: Vec<Line>) -> Self {
        match lines.iter().all(|line| line.as_ref().is_plain()) {
            true => Self::Transfers(lines.into_iter().map(|line| line.transfer).collect()),
            false => Self::Lines(lines),
        }
    }

    /// What a job's digest covers. A rerun counts a hold's deadline from another moment, and is still the same job.
    pub fn without_deadlines(&self) -> Cow<'_, Self> {
        let mut action = Cow::Borrowed(self);
        if let Self::Lines(lines) = self
            && lines.iter().any(|line| matches!(line.detail.operation, Operation::Hold { .. }))
            && let Self::Lines(lines) = action.to_mut()
        {
            for line in lines {
                if let Operation::Hold { until } = &mut line.detail.operation {
                    *until = Timestamp(0);
                }
            }
        }
        action
    }

    /// An order has none.
    pub fn lines(&self) -> impl DoubleEndedIterator<Item = LineRef<'_>> + Clone {
        let (transfers, lines): (&[_], &[_]) = match self {
            Self::Transfers(transfers) => (transfers, &[]),
            Self::Lines(lines) => (&[], lines),
            _ => (&[], &[]),
        };
        transfers.iter().map(LineRef::from).chain(lines.iter().map(Line::as_ref))
    }

    /// The places that it takes in a block, and the outcomes that it gets: one for each line, or one for an order.
    pub fn weight(&self) -> usize {
        match self {
            Self::Transfers(transfers) => transfers.len(),
            Self::Lines(lines) => lines.len(),
            _ => 1,
        }
    }

    /// The scope of its submission's id. Panics on an empty list.
    pub fn scope(&self) -> Scope {
        match self {
            Self::Transfers(transfers) => Scope::Account(transfers[0].from),
            Self::Lines(lines) => Scope::Account(lines[0].as_ref().actor()),
            Self::Account { account, .. } => Scope::Account(*account),
            Self::Member { member, .. } | Self::Import { member, .. } => Scope::Member(*member),
            Self::Rejoin(rejoin) => Scope::Member(rejoin.validator),
            Self::Upgrade { validator, .. } => Scope::Member(*validator),
        }
    }

    /// Each scope in which a name counts it, in the order of first appearance, with the number of its lines.
    /// An order counts as one line.
    pub fn actors(&self) -> Vec<(Scope, u32)> {
        if self.weight() == 1 {
            return vec![(self.scope(), 1)];
        }
        let (mut actors, mut places) = (Vec::new(), HashMap::new());
        for actor in self.lines().map(LineRef::actor) {
            let place = *places.entry(actor).or_insert_with(|| {
                actors.push((Scope::Account(actor), 0));
                actors.len() - 1
            });
            actors[place].1 += 1;
        }
        actors
    }

    /// Whether versions 1 and 2 had this kind of action.
    pub(crate) fn is_of_version_2(&self) -> bool {
        use MemberOrder::*;
        match self {
            Self::Transfers(_) | Self::Rejoin(_) | Self::Upgrade { .. } => true,
            Self::Member { order, .. } => !matches!(
                order,
                OpenAccounts { .. }
                    | SetCurrency(_)
                    | ImportNames(_)
                    | Activate(_)
                    | ChangeMembers(_)
                    | PostContact(_)
                    | Registry(_)
            ),
            Self::Lines(_) | Self::Account { .. } | Self::Import { .. } => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountOrder {
    /// Sets the fence of the account's key to a higher `number`, for all of the key's accounts. An open
    /// institution has one fence in place of its keys'.
    RaiseFence { number: u64 },
    /// The issuer's account lets its currency move again after an accepted rollback.
    ResumeCurrency,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshDeserialize)]
#[borsh(init = open_envelope)]
pub enum MemberOrder {
    OpenAccount {
        key: PublicKey,
    },
    FreezeAccount {
        account: AccountId,
        frozen: bool,
    },
    RekeyAccount {
        account: AccountId,
        key: PublicKey,
    },
    /// Takes effect with a new epoch.
    RekeyValidator {
        key: PublicKey,
        /// The new key's signature of the member's number. No two validators may share a key, so without it a
        /// liar could claim each new key of another member's before that member does.
        possession: Signature,
    },
    /// Any member may submit it: its authority is in the approvals.
    Switch(Box<ApprovedMotion>),
    /// Any member may submit this too.
    ChangeOperator(Box<Approved<OperatorChange>>),
    /// As `RekeyValidator`, for a sender that has seen enough others vote. It is [`Fate::Crowded`] if another
    /// member's new key may have changed that since.
    RekeyValidatorAlone {
        key: PublicKey,
        possession: Signature,
    },
    /// Opens `count` accounts with consecutive numbers under one key. The outcome names the first.
    OpenAccounts {
        key: PublicKey,
        currency: CurrencyId,
        count: u32,
    },
    /// Any member may submit it.
    SetCurrency(Box<Approved<CurrencyMotion>>),
    /// Any member may submit it.
    ImportNames(Box<Approved<ImportMotion>>),
    /// Any member may submit it.
    Activate(Box<Approved<Activation>>),
    /// Any member may submit it.
    ChangeMembers(Box<Approved<MembershipMotion>>),
    /// Replaces the parts that it gives of the member's own record.
    PostContact(Box<Contact>),
    /// It has the bytes of a [`Self::ImportNames`], and none of its own.
    Registry(#[borsh(deserialize_with = "no_such_kind")] Box<RegistryOrder>),
}

fn no_such_kind<T>(_: &mut impl io::Read) -> io::Result<T> {
    Err(NewerFormat.into())
}

impl BorshSerialize for MemberOrder {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::OpenAccount { key } => (0u8, key).serialize(writer),
            Self::FreezeAccount { account, frozen } => (1u8, account, frozen).serialize(writer),
            Self::RekeyAccount { account, key } => (2u8, account, key).serialize(writer),
            Self::RekeyValidator { key, possession } => (3u8, key, possession).serialize(writer),
            Self::Switch(approved) => (4u8, approved).serialize(writer),
            Self::ChangeOperator(approved) => (5u8, approved).serialize(writer),
            Self::RekeyValidatorAlone { key, possession } => (6u8, key, possession).serialize(writer),
            Self::OpenAccounts { key, currency, count } => (7u8, key, currency, count).serialize(writer),
            Self::SetCurrency(approved) => (8u8, approved).serialize(writer),
            Self::ImportNames(approved) => (9u8, approved).serialize(writer),
            Self::Registry(order) => (9u8, order.envelope()).serialize(writer),
            Self::Activate(approved) => (10u8, approved).serialize(writer),
            Self::ChangeMembers(approved) => (11u8, approved).serialize(writer),
            Self::PostContact(contact) => (12u8, contact).serialize(writer),
        }
    }
}

impl MemberOrder {
    fn open_envelope(&mut self) {
        if let Self::ImportNames(envelope) = self
            && let Some(order) = RegistryOrder::inside(envelope)
        {
            *self = order.into();
        }
    }

    pub fn rekey_validator(network: &NetworkId, member: ValidatorId, key: &SecretKey) -> Self {
        let possession = key.sign(&Context::new(Purpose::Possession, network), &encode(&member));
        Self::RekeyValidator { key: key.public_key(), possession }
    }

    /// The accounts that `member`'s order has opened, given its `outcome`, and the state in which each starts.
    pub fn opened(&self, member: ValidatorId, outcome: Outcome) -> Option<(Range<AccountId>, Account)> {
        let Outcome::Opened(first) = outcome else { return None };
        let mut institution = None;
        let (member, key, currency, count) = match self {
            Self::Registry(order) => match **order {
                RegistryOrder::OpenAccounts { institution: its, member, key, currency, count } => {
                    institution = Some(its);
                    (member, key, currency, count)
                }
                _ => return None,
            },
            Self::OpenAccount { key } => (member, *key, CurrencyId(0), 1),
            Self::OpenAccounts { key, currency, count } => (member, *key, *currency, *count),
            Self::SetCurrency(approved) => {
                (approved.motion.issuer, approved.motion.key, approved.motion.currency, 1)
            }
            _ => return None,
        };
        Some((
            first..AccountId(first.0.saturating_add(count)),
            Account { currency, institution, ..Account::new(member, key, 0) },
        ))
    }

    /// The other of the two orders that give a validator this key.
    pub fn twin(&self) -> Option<Self> {
        match *self {
            Self::RekeyValidator { key, possession } => Some(Self::RekeyValidatorAlone { key, possession }),
            Self::RekeyValidatorAlone { key, possession } => Some(Self::RekeyValidator { key, possession }),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejoin {
    pub validator: ValidatorId,
    /// Drawn afresh at each start of the validator.
    pub nonce: u128,
}
