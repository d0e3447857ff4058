//! What the adapter takes from a message. These few elements have kept their names through all versions of the schemas, and
//! the rest is for the payee's bank to judge.

use std::sync::Arc;

use jiff::civil::Date;
use roxmltree::Node;

use super::xml::{self, Element, Writer};
use crate::money::Decimal;
use crate::problem::{Kind, Result, require};
use crate::tag::Tag;

pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// Of a group header, and of one payment.
pub const PART_BYTES_MAX: usize = 64 << 10;
const TRANSACTIONS_MAX: usize = 2_000;
const ID_CHARACTERS_MAX: usize = 35;
const TOTALS: [&str; 3] = ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];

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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// A pacs.008, which is held until the payee answers.
    Instant,
    /// A pacs.009.
    Transfer,
    /// A pacs.004, with its `RtrId` or else its `MsgId`.
    Return(String),
}

/// A payment's identifiers. A return has those of its original.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ids {
    pub instruction: String,
    pub end_to_end: String,
    pub transaction: String,
    pub uetr: Option<Tag>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Instruction {
    pub form: Form,
    pub ids: Ids,
    /// A bank, by its BIC or its id in a clearing system.
    pub payer: String,
    pub payee: String,
    pub amount: Decimal,
    pub currency: String,
    pub date: Option<Date>,
    /// Its whole element, as [`Writer::copy`] gives it.
    pub contents: String,
    /// What comes before and after that in a message which has no other payment.
    frame: Arc<[String; 2]>,
}

/// What an enquiry or an answer says of an earlier payment.
#[derive(Clone, Debug, PartialEq)]
pub struct Mention {
    pub origin: Origin,
    pub ids: Ids,
    pub payer: Option<String>,
    pub payee: Option<String>,
    pub amount: Option<Decimal>,
    pub status: String,
    pub reason: String,
}

impl Instruction {
    /// The message for the payee's bank, which must not see the payments to others.
    pub fn alone(&self) -> String {
        [&*self.frame[0], &self.contents, &self.frame[1]].concat()
    }
}

/// It fills `origin` in as far as it gets, so that a refusal can name the message.
pub fn decode(bytes: &[u8], origin: &mut Origin) -> Result<Message> {
    let text = xml::to_text(bytes)?;
    let document = xml::parse(&text)?;
    let mut roots = document.descendants().filter_map(|node| Some((node, family_of(node)?)));
    let unknown = || {
        Kind::Malformed.because("the message is none of pacs.008, pacs.009, pacs.004, pacs.028 and pacs.002")
    };
    let (node, family) = roots.next().ok_or_else(unknown)?;
    let name = xml::namespace_of(node)
        .rsplit(':')
        .next()
        .filter(|name| name.starts_with(family) && name.len() <= ID_CHARACTERS_MAX);
    let root = Element(Some(node));
    *origin = Origin { id: id(root, "GrpHdr/MsgId")?, name: name.unwrap_or(family).into() };
    require!(!origin.id.is_empty(), Incomplete, "GrpHdr/MsgId is missing");
    require!(roots.next().is_none(), Malformed, "send one Document at a time");
    // Each transaction looks into the header, so its size is checked first.
    copy(root.at("GrpHdr")?.0)?;
    match family {
        "pacs.028" => mentions(root, false).map(Message::Enquiries),
        "pacs.002" => mentions(root, true).map(Message::Answers),
        _ => payments(node, family, &origin.id).map(Message::Payments),
    }
}

fn family_of(node: Node) -> Option<&'static str> {
    Some(match node.tag_name().name() {
        "FIToFICstmrCdtTrf" => "pacs.008",
        "FICdtTrf" | "FinInstnCdtTrf" => "pacs.009",
        "PmtRtr" => "pacs.004",
        "FIToFIPmtStsReq" => "pacs.028",
        "FIToFIPmtStsRpt" => "pacs.002",
        _ => return None,
    })
}

fn transactions<'a>(root: Element<'a>, name: &str) -> Result<Vec<Element<'a>>> {
    let all = Vec::from_iter(root.all(name));
    require!(!all.is_empty(), Incomplete, "{name} is missing");
    require!(
        all.len() <= TRANSACTIONS_MAX,
        TooLarge,
        "a message has at most {TRANSACTIONS_MAX} transactions"
    );
    Ok(all)
}

fn payments<'a>(node: Node<'a, 'a>, family: &str, message_id: &str) -> Result<Vec<Instruction>> {
    let (root, is_return) = (Element(Some(node)), family == "pacs.004");
    let (header, frame) = (root.at("GrpHdr")?, Arc::new(frame(node)?));
    // The banks that instruct and are instructed settle. Where a message leaves them out, they are the nearest in its chain.
    let (element, amount, payers, payees): (_, _, &[_], &[_]) = match is_return {
        true => ("TxInf", "RtrdIntrBkSttlmAmt", &["OrgnlTxRef/CdtrAgt"], &["OrgnlTxRef/DbtrAgt"]),
        false => ("CdtTrfTxInf", "IntrBkSttlmAmt", &["DbtrAgt", "Dbtr"], &["IntrmyAgt1", "CdtrAgt", "Cdtr"]),
    };
    let read = |one: Element<'a>| {
        let party = |role, others| {
            party(one, header, role, others)?
                .ok_or_else(|| Kind::Incomplete.because(format!("{role} is missing")))
        };
        let date = one.text("IntrBkSttlmDt")?.or(header.text("IntrBkSttlmDt")?);
        let date = date.map(|text| text.get(..10).unwrap_or_default().parse()).transpose();
        Ok(Instruction {
            form: match family {
                "pacs.008" => Form::Instant,
                "pacs.009" => Form::Transfer,
                _ => Form::Return(
                    Some(id(one, "RtrId")?).filter(|id| !id.is_empty()).unwrap_or(message_id.into()),
                ),
            },
            ids: ids(one, if is_return { "Orgnl" } else { "PmtId/" })?,
            payer: party("InstgAgt", payers)?,
            payee: party("InstdAgt", payees)?,
            amount: Decimal::parse(&one.required(amount)?)?,
            currency: currency(one.at(amount)?).unwrap_or_default().into(),
            date: date.map_err(|_| Kind::BadDate.because("IntrBkSttlmDt is not a date"))?,
            contents: copy(one.0)?,
            frame: frame.clone(),
        })
    };
    let all = transactions(root, element)?.into_iter().map(read).collect::<Result<Vec<_>>>()?;
    check_totals(header, &all).map(|()| all)
}

fn check_totals(header: Element, all: &[Instruction]) -> Result<()> {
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
            currency(header.at(name)?).is_none_or(is_shared),
            WrongCurrency,
            "{name} has another currency"
        );
    }
    let mut seen = foldhash::HashSet::default();
    let is_new = |one: &Instruction| {
        seen.insert((
            one.form.clone(),
            one.ids.uetr.ok_or_else(|| (one.payer.clone(), one.ids.transaction.clone())),
        ))
    };
    require!(all.iter().all(is_new), Conflict, "two transactions of the message have the same UETR or TxId");
    Ok(())
}

fn mentions<'a>(root: Element<'a>, are_answers: bool) -> Result<Vec<Mention>> {
    let (element, group, [payer_role, payee_role]) = match are_answers {
        true => ("TxInfAndSts", "OrgnlGrpInfAndSts", ["InstdAgt", "InstgAgt"]),
        false => ("TxInf", "OrgnlGrpInf", ["InstgAgt", "InstdAgt"]),
    };
    let origin_in = |group: Element| {
        Result::<_>::Ok(Origin { id: id(group, "OrgnlMsgId")?, name: id(group, "OrgnlMsgNmId")? })
    };
    // Several groups say nothing about any one transaction.
    let (header, group) = (root.at("GrpHdr")?, root.at(group).unwrap_or(Element(None)));
    let reason_in = |it: Element| it.all("StsRsnInf").next().map(|first| id(first, "Rsn/Cd")).transpose();
    let (group_origin, group_status, group_reason) =
        (origin_in(group)?, id(group, "GrpSts")?, reason_in(group)?);
    let read = |one: Element<'a>| {
        Ok(Mention {
            origin: Some(origin_in(one.at("OrgnlGrpInf")?)?)
                .filter(|its| !its.id.is_empty())
                .unwrap_or(group_origin.clone()),
            ids: ids(one, "Orgnl")?,
            payer: party(one, header, payer_role, &["OrgnlTxRef/DbtrAgt"])?,
            payee: party(one, header, payee_role, &["OrgnlTxRef/CdtrAgt"])?,
            amount: one.text("OrgnlTxRef/IntrBkSttlmAmt")?.as_deref().map(Decimal::parse).transpose()?,
            status: one.text("TxSts")?.unwrap_or(group_status.clone()),
            reason: reason_in(one)?.or(group_reason.clone()).unwrap_or_default(),
        })
    };
    transactions(root, element)?.into_iter().map(read).collect()
}

fn id(parent: Element, path: &str) -> Result<String> {
    let id = parent.text(path)?.unwrap_or_default();
    require!(
        id.chars().count() <= ID_CHARACTERS_MAX,
        Malformed,
        "{path} has at most {ID_CHARACTERS_MAX} characters"
    );
    Ok(id)
}

fn ids(one: Element, prefix: &str) -> Result<Ids> {
    let id = |name| id(one, &format!("{prefix}{name}"));
    let parse = |text: String| {
        Tag::parse(&text)
            .filter(|tag| tag.is_uetr())
            .ok_or_else(|| Kind::Malformed.because("a UETR is a UUID of version 4"))
    };
    let uetr = one.text(&format!("{prefix}UETR"))?.map(parse).transpose()?;
    let ids =
        Ids { instruction: id("InstrId")?, end_to_end: id("EndToEndId")?, transaction: id("TxId")?, uetr };
    require!(uetr.is_some() || !ids.transaction.is_empty(), Incomplete, "give {prefix}UETR or {prefix}TxId");
    Ok(ids)
}

/// The bank in the `role`, which the header may give for all transactions, or else in the first of the `others`.
fn party<'a>(one: Element<'a>, header: Element<'a>, role: &str, others: &[&str]) -> Result<Option<String>> {
    for agent in [one.at(role), header.at(role)].into_iter().chain(others.iter().map(|path| one.at(path))) {
        let bank = agent?.at("FinInstnId")?;
        if bank.0.is_some() {
            let (bic, member) = (bank.text("BICFI")?.or(bank.text("BIC")?), bank.at("ClrSysMmbId")?);
            let system = member.text("ClrSysId/Cd")?.map(|code| code + ":").unwrap_or_default();
            return Ok(bic.or(member.text("MmbId")?.map(|id| system + &id)));
        }
    }
    Ok(None)
}

fn currency(amount: Element<'_>) -> Option<&str> {
    amount.0?.attribute("Ccy")
}

fn copy(node: Option<Node>) -> Result<String> {
    let mut writer = Writer::default();
    node.map_or(Ok(()), |node| writer.copy(node, PART_BYTES_MAX)).map(|()| writer.0)
}

fn frame(root: Node) -> Result<[String; 2]> {
    let (mut start, name) = (Writer(xml::DECLARATION.into()), root.tag_name().name());
    start.open("Document", [("xmlns", xml::namespace_of(root))]);
    [name, "GrpHdr"].iter().for_each(|name| start.open(name, []));
    for field in Element(Some(root)).at("GrpHdr")?.0.iter().flat_map(Node::children).filter(Node::is_element)
    {
        match field.tag_name().name() {
            "NbOfTxs" => start.leaf("NbOfTxs", "1"),
            name if TOTALS.contains(&name) => {}
            _ => start.copy(field, PART_BYTES_MAX)?,
        }
    }
    Ok([start.0 + "</GrpHdr>", format!("</{name}></Document>")])
}
