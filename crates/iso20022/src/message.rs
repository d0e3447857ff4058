//! What the adapter takes from a message. These few elements have kept their names through all versions of the schemas.
//! [`Terms`] has the conditions of a payment, and the rest is for the payee's bank to judge.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::limits::REFERENCE_BYTES_MAX;

use crate::copy::{ESCAPE_BYTES_MAX, Part, essence};
use crate::date::{SettlementDate, zone_of};
use crate::envelope::Root;
use crate::fault::{Kind, Result, require};
use crate::frame::{Frame, TOTALS};
use crate::mention::{Mention, Mentions, mentions};
use crate::money::Decimal;
use crate::notice::{Notice, Sort};
use crate::private::{refuse_swayed, without_private_elements};
use crate::summary::Summary;
use crate::tag::Tag;
use crate::terms::{Heading, Terms};
use crate::xml::{self, Element, Rules};

pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
const TRANSACTIONS_MAX: usize = 2_000;
const ID_CHARACTERS_MAX: usize = 35;

/// A message's `MsgId`, and its name such as `pacs.008.001.08`. Either is empty if it is not known.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Origin {
    pub id: String,
    pub name: String,
}

#[derive(Debug, PartialEq)]
pub enum Message {
    Payments(Vec<Instruction>),
    /// A pacs.028.
    Enquiries(Vec<Mention>),
    /// A payee's pacs.002.
    Answers(Vec<Mention>),
    Notice(Box<Notice>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Form {
    /// A pacs.008, which is held until the payee answers.
    Instant,
    /// A pacs.009.
    Transfer,
    /// A pacs.004, with its `RtrId` or else its `MsgId`.
    Return(String),
}

/// A payment's identifiers. A return has those of its original.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ids {
    pub instruction: String,
    pub end_to_end: String,
    pub transaction: String,
    pub uetr: Option<Tag>,
}

impl Ids {
    /// Requires an id by which a repeat can be recognised. Its element's name begins with `prefix`.
    pub fn require_key(&self, prefix: &str) -> Result<()> {
        let has_one = self.uetr.is_some() || !self.transaction.is_empty();
        require!(has_one, Incomplete, "give {prefix}UETR or {prefix}TxId");
        Ok(())
    }

    /// Whether a longer `EndToEndId` gives this `reference`. The id has up to 35 characters, and the reference as many bytes.
    pub fn may_be_cut(reference: &str) -> bool {
        reference.chars().count() < REFERENCE_BYTES_MAX
            && reference.len() + char::MAX.len_utf8() > REFERENCE_BYTES_MAX
    }

    /// As much of the `EndToEndId` as a line has room for.
    pub fn reference(&self) -> &str {
        &self.end_to_end[..self.end_to_end.floor_char_boundary(REFERENCE_BYTES_MAX)]
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Instruction {
    pub summary: Summary,
    pub amount: Decimal,
    pub date: Option<SettlementDate>,
    /// The day of its `CreDtTm`.
    pub created: Option<SettlementDate>,
    /// What its digest covers of its element.
    pub essence: String,
    /// Its whole element.
    contents: String,
    pub frame: Arc<Frame>,
    /// An error if it must not be paid anew. Its message is still read, since an earlier release may have paid it.
    pub terms: Result<Terms>,
}

impl Instruction {
    /// About what it holds in memory beside its frame.
    pub fn own_bytes(&self) -> usize {
        size_of::<Self>() + self.contents.len() + self.essence.len()
    }

    /// The message for the payee's bank, which must not see the payments to others.
    pub fn alone(&self) -> String {
        self.frame.document(&self.contents)
    }

    /// The text for the payee's adapter.
    pub fn envelope(&self) -> String {
        self.frame.envelope(&self.contents)
    }
}

/// It fills `origin` in as far as it gets, so that a refusal can name the message.
pub fn decode(bytes: &[u8], rules: Rules, origin: &mut Origin) -> Result<Message> {
    let text = xml::to_text(bytes)?;
    let document = xml::parse(&text, rules)?;
    let found = Root::find(&document, rules)?;
    let Root { node, family, .. } = found;
    let name = xml::namespace_of(node)
        .rsplit(':')
        .next()
        .filter(|name| name.starts_with(family) && name.len() <= ID_CHARACTERS_MAX);
    let root = Element(Some(node));
    *origin = Origin { id: id(root, "GrpHdr/MsgId")?, name: name.unwrap_or(family).into() };
    if !found.is_payment() {
        found.require_sole()?;
    }
    if let Some(sort) = Sort::of(node.tag_name().name()) {
        return sort.read(root, &text, origin).map(|notice| Message::Notice(notice.into()));
    }
    require!(!origin.id.is_empty(), Incomplete, "GrpHdr/MsgId is missing");
    let mut message = match family {
        "pacs.028" => return mentions(root, false).map(Message::Enquiries),
        "pacs.002" => Message::Answers(mentions(root, true)?),
        _ => Message::Payments(payments(&found, &origin.id, rules)?),
    };
    if let Some(plain) = without_private_elements(node) {
        refuse_swayed(&mut message, decode(plain.as_bytes(), rules, &mut Origin::default()).ok().as_ref());
    }
    Ok(message)
}

pub fn transactions<'a>(root: Element<'a>, name: &str) -> Result<Vec<Element<'a>>> {
    let all = Vec::from_iter(root.all(name));
    require!(!all.is_empty(), Incomplete, "{name} is missing");
    require!(
        all.len() <= TRANSACTIONS_MAX,
        TooLarge,
        "a message has at most {TRANSACTIONS_MAX} transactions"
    );
    Ok(all)
}

fn payments<'a>(found: &Root<'a>, message_id: &str, rules: Rules) -> Result<Vec<Instruction>> {
    let Root { node, family, .. } = *found;
    let (root, is_return) = (Element(Some(node)), family == "pacs.004");
    let header = root.at("GrpHdr")?;
    // The banks that instruct and are instructed settle. Where a message leaves them out, they are the nearest in its chain.
    let (element, amount, payers, payees): (_, _, &[_], &[_]) = match is_return {
        true => (
            "TxInf",
            "RtrdIntrBkSttlmAmt",
            &["OrgnlTxRef/CdtrAgt", "RtrChain/DbtrAgt", "RtrChain/Dbtr/Agt"],
            &["OrgnlTxRef/DbtrAgt", "RtrChain/IntrmyAgt1", "RtrChain/CdtrAgt", "RtrChain/Cdtr/Agt"],
        ),
        false => ("CdtTrfTxInf", "IntrBkSttlmAmt", &["DbtrAgt", "Dbtr"], &["IntrmyAgt1", "CdtrAgt", "Cdtr"]),
    };
    let (frame, shared_date) = (Arc::new(Frame::of(node, element, rules)?), header.text("IntrBkSttlmDt")?);
    let (instructing, instructed) = (Role::of(header, "InstgAgt"), Role::of(header, "InstdAgt"));
    let creation = header.text("CreDtTm").ok().flatten().unwrap_or_default();
    let zone = zone_of(&creation);
    let created = creation.get(..10).and_then(|day| SettlementDate::parse(day, zone).ok());
    let (mut copied, terms_hash) = (0, blake3::hash(frame.terms.as_bytes()).into());
    let heading = found.require_sole().and_then(|()| Heading::read(root));
    let originals = is_return.then(|| Mentions::read(root, "OrgnlGrpInf"));
    let read = |one: Element<'a>| {
        let whole = one.0.expect("it has been found");
        let contents = match rules {
            Rules::Present => Part::of(whole, xml::namespace_of(node))?,
            Rules::Earlier => essence(whole)?,
        };
        // A copy spells a namespace out wherever the message has only its prefix.
        copied += contents.len();
        require!(copied <= ESCAPE_BYTES_MAX * MESSAGE_BYTES_MAX, TooLarge, "the namespaces are too long");
        let date = one.text("IntrBkSttlmDt")?;
        let date = date.as_ref().or(shared_date.as_ref());
        let date = date.map(|text| SettlementDate::parse(text, zone)).transpose();
        let essence = essence(whole)?;
        let summary = Summary {
            form: match family {
                "pacs.008" => Form::Instant,
                "pacs.009" => Form::Transfer,
                _ => Form::Return(
                    Some(id(one, "RtrId")?).filter(|id| !id.is_empty()).unwrap_or(message_id.into()),
                ),
            },
            ids: ids(one, if is_return { "Orgnl" } else { "PmtId/" })?,
            payer: instructing.bank(one, payers)?.unwrap_or_default(),
            payee: instructed.bank(one, payees)?.unwrap_or_default(),
            currency: currency(one.at(amount)?, rules)?.unwrap_or_default().into(),
            end_agents: ["DbtrAgt", "CdtrAgt"]
                .map(|path| agent(one, path).ok()?.filter(|name| !name.is_empty())),
            message_id: message_id.into(),
            terms_hash,
            essence_hash: blake3::hash(essence.as_bytes()).into(),
        };
        let terms = || {
            summary.require_complete()?;
            let mut terms = heading.as_ref().map_err(Clone::clone)?.of_payment(one, [payers, payees])?;
            if let Some(originals) = &originals {
                terms.original = Some(originals.as_ref().map_err(Clone::clone)?.of(one)?.into());
            }
            Ok(terms)
        };
        Ok(Instruction {
            terms: terms(),
            summary,
            amount: Decimal::parse(&one.required(amount)?)?,
            date: date?,
            created,
            essence,
            contents,
            frame: frame.clone(),
        })
    };
    let all = transactions(root, element)?.into_iter().map(read).collect::<Result<Vec<_>>>()?;
    check_totals(header, &all, rules).map(|()| all)
}

fn check_totals(header: Element, all: &[Instruction], rules: Rules) -> Result<()> {
    require!(
        header.required("NbOfTxs")?.parse() == Ok(all.len()),
        WrongCount,
        "NbOfTxs is not {}",
        all.len()
    );
    let sum = all.iter().try_fold(0u128, |sum, one| sum.checked_add(one.amount.0)).map(Decimal);
    for name in TOTALS {
        let Some(total) = header.text(name)? else { continue };
        require!(Some(Decimal::parse(&total)?) == sum, WrongSum, "{name} is not the sum of the amounts");
        let is_shared = |code| all.iter().all(|one| one.currency == code);
        require!(
            currency(header.at(name)?, rules)?.is_none_or(is_shared),
            WrongCurrency,
            "{name} has another currency"
        );
    }
    Ok(())
}

pub fn id(parent: Element, path: &str) -> Result<String> {
    let id = parent.text(path)?.unwrap_or_default();
    require!(
        id.chars().count() <= ID_CHARACTERS_MAX,
        Malformed,
        "{path} has at most {ID_CHARACTERS_MAX} characters"
    );
    Ok(id)
}

pub fn ids(one: Element, prefix: &str) -> Result<Ids> {
    let id = |name| id(one, &format!("{prefix}{name}"));
    let parse = |text: String| {
        Tag::parse(&text)
            .filter(|tag| tag.is_uetr())
            .ok_or_else(|| Kind::Malformed.because("a UETR is a UUID of version 4"))
    };
    let uetr = one.text(&format!("{prefix}UETR"))?.map(parse).transpose()?;
    Ok(Ids { instruction: id("InstrId")?, end_to_end: id("EndToEndId")?, transaction: id("TxId")?, uetr })
}

/// An agent that the group header may name for all transactions.
pub struct Role {
    name: &'static str,
    in_header: Result<Option<String>>,
}

impl Role {
    pub fn of(header: Element, name: &'static str) -> Self {
        Self { name, in_header: agent(header, name) }
    }

    /// The transaction's bank in this role, or else in the first of the `others`.
    pub fn bank(&self, one: Element, others: &[&str]) -> Result<Option<String>> {
        let own = [agent(one, self.name), self.in_header.clone()];
        let first =
            own.into_iter().chain(others.iter().map(|path| agent(one, path))).find_map(Result::transpose);
        Ok(first.transpose()?.filter(|name| !name.is_empty()))
    }
}

/// The BIC or the clearing id of the bank at `path`. It is empty if the message names that bank in some other way.
pub fn agent(parent: Element, path: &str) -> Result<Option<String>> {
    let bank = parent.at(path)?.at("FinInstnId")?;
    for name in ["BICFI", "BIC"] {
        if let Some(bic) = Some(id(bank, name)?).filter(|bic| !bic.is_empty()) {
            return Ok(Some(bic));
        }
    }
    bank.0.map(|_| clearing_id(bank)).transpose()
}

/// That of a `FinInstnId`, or else nothing.
pub fn clearing_id(bank: Element) -> Result<String> {
    let member = bank.at("ClrSysMmbId")?;
    Ok(match (id(member, "ClrSysId/Cd")?, id(member, "MmbId")?) {
        (system, id) if system.is_empty() || id.is_empty() => id,
        (system, id) => format!("{system}:{id}"),
    })
}

/// It refuses a `Ccy` with a prefix, since readers differ in whether that is the currency.
pub fn currency(amount: Element<'_>, rules: Rules) -> Result<Option<&str>> {
    let all = || amount.0.into_iter().flat_map(|node| node.attributes()).filter(|its| its.name() == "Ccy");
    require!(
        rules == Rules::Earlier || all().all(|its| its.namespace().is_none()),
        Malformed,
        "Ccy must have no prefix"
    );
    Ok(all().next().map(|its| its.value()))
}
