//! What a pacs.028 or a pacs.002 says of an earlier payment.

use std::collections::HashMap;

use crate::acceptance;
use crate::fault::Result;
use crate::message::{Ids, Origin, Role, agent, currency, id, ids, transactions};
use crate::money::Decimal;
use crate::terms::Terms;
use crate::xml::{Element, Rules};

/// What ISO has a sender write for an id that it does not have.
pub const NOT_PROVIDED: &str = "NOTPROVIDED";

#[derive(Clone, Debug, PartialEq)]
pub struct Mention {
    pub origin: Origin,
    pub about: About,
    pub ids: Ids,
    /// Its `InstgAgt` and its `InstdAgt`.
    pub sender: Option<String>,
    pub receiver: Option<String>,
    /// The banks at the two ends of the whole chain of agents.
    pub debtor_agent: Option<String>,
    pub creditor_agent: Option<String>,
    pub amount: Option<Decimal>,
    pub currency: Option<String>,
    pub status: String,
    pub reason: String,
    /// Those of an answer. It is an error if the message does not clearly give this answer.
    pub terms: Result<Terms>,
}

/// The kind of the message that is mentioned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum About {
    /// It is a pacs.008 or a pacs.009.
    Unnamed,
    Instant,
    Transfer,
    Return,
    /// It is a message that pays nothing, or one of several kinds.
    Unclear,
}

impl About {
    pub fn of(name: &str) -> Self {
        let name = name.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
        let kinds = [
            ("pacs008", Self::Instant),
            ("pacs009", Self::Transfer),
            ("pacs004", Self::Return),
            ("pacs", Self::Unclear),
            ("camt", Self::Unclear),
            ("pain008", Self::Unclear),
        ];
        kinds.into_iter().find(|(start, _)| name.contains(start)).map_or(Self::Unnamed, |(_, kind)| kind)
    }
}

/// What is said of all the transactions of one original message.
#[derive(Clone, PartialEq)]
struct Group {
    origin: Origin,
    about: About,
    status: String,
    reason: Option<String>,
}

impl Group {
    fn read(group: Element) -> Result<Self> {
        let origin = Origin { id: id(group, "OrgnlMsgId")?, name: id(group, "OrgnlMsgNmId")? };
        Ok(Self {
            about: About::of(&origin.name),
            origin,
            status: id(group, "GrpSts")?,
            reason: reason_in(group)?,
        })
    }

    /// What holds for a transaction that may be of any of `all`.
    fn common_to(all: &[Self]) -> Result<Self> {
        let silent = Self::read(Element(None))?;
        Ok(match all {
            [] => silent,
            [only] => only.clone(),
            [first, ..] if all.iter().all(|its| its.about == first.about) => {
                Self { about: first.about, ..silent }
            }
            _ => Self { about: About::Unclear, ..silent },
        })
    }
}

fn reason_in(parent: Element) -> Result<Option<String>> {
    let read = |first: Element| match id(first, "Rsn/Cd")? {
        // The chain has room for a proprietary code only if that has the form of ISO's.
        code if code.is_empty() => Ok(id(first, "Rsn/Prtry").ok().filter(|its| is_code(its)).unwrap_or(code)),
        code => Ok(code),
    };
    parent.all("StsRsnInf").next().map(read).transpose()
}

fn is_code(reason: &str) -> bool {
    reason.len() == 4 && reason.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}

pub fn mentions<'a>(root: Element<'a>, are_answers: bool) -> Result<Vec<Mention>> {
    let (element, group) =
        if are_answers { ("TxInfAndSts", "OrgnlGrpInfAndSts") } else { ("TxInf", "OrgnlGrpInf") };
    let (header, groups) =
        (root.at("GrpHdr")?, root.all(group).map(Group::read).collect::<Result<Vec<_>>>()?);
    let by_id: HashMap<_, _> = groups.iter().map(|group| (&group.origin.id, group)).collect();
    let (common, sender, receiver) =
        (Group::common_to(&groups)?, Role::of(header, "InstgAgt"), Role::of(header, "InstdAgt"));
    let read = |one: Element<'a>| {
        let own = Group::read(one.at("OrgnlGrpInf")?)?;
        let group = by_id.get(&own.origin.id).filter(|_| !own.origin.id.is_empty()).map_or(&common, |it| it);
        let named = if own.origin.name.is_empty() { group } else { &own };
        let identified = if own.origin.id.is_empty() { group } else { &own };
        Ok(Mention {
            origin: Origin { id: identified.origin.id.clone(), name: named.origin.name.clone() },
            about: named.about,
            ids: ids(one, "Orgnl")?,
            sender: sender.bank(one, &[])?,
            receiver: receiver.bank(one, &[])?,
            debtor_agent: agent(one, "OrgnlTxRef/DbtrAgt")?.filter(|name| !name.is_empty()),
            creditor_agent: agent(one, "OrgnlTxRef/CdtrAgt")?.filter(|name| !name.is_empty()),
            amount: one.text("OrgnlTxRef/IntrBkSttlmAmt")?.as_deref().map(Decimal::parse).transpose()?,
            currency: currency(one.at("OrgnlTxRef/IntrBkSttlmAmt")?, Rules::Present)?.map(String::from),
            status: one.text("TxSts")?.unwrap_or(group.status.clone()),
            reason: reason_in(one)?.or(group.reason.clone()).unwrap_or_default(),
            terms: Ok(Terms::default()),
        })
    };
    let elements = transactions(root, element)?;
    let mut all = elements.iter().copied().map(read).collect::<Result<Vec<_>>>()?;
    if are_answers {
        acceptance::judge(root, &elements, &mut all);
    }
    Ok(all)
}
