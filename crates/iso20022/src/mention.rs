//! What a pacs.028, a pacs.002 or a pacs.004 says of an earlier payment.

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
    let read = |first: Element| {
        // The chain has room for a code only if that has the form of ISO's.
        let codes = [id(first, "Rsn/Cd")?, id(first, "Rsn/Prtry").unwrap_or_default()];
        Ok(codes.into_iter().find(|its| is_code(its)).unwrap_or_default())
    };
    parent.all("StsRsnInf").next().map(read).transpose()
}

fn is_code(reason: &str) -> bool {
    reason.len() == 4 && reason.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
}

/// What a message says for all its transactions.
pub struct Mentions {
    by_id: HashMap<String, Group>,
    common: Group,
    sender: Role,
    receiver: Role,
}

impl Mentions {
    /// The children of `root` with the name `group` each stand for an original message.
    pub fn read(root: Element, group: &str) -> Result<Self> {
        let header = root.at("GrpHdr")?;
        let groups = root.all(group).map(Group::read).collect::<Result<Vec<_>>>()?;
        Ok(Self {
            common: Group::common_to(&groups)?,
            by_id: groups.into_iter().map(|group| (group.origin.id.clone(), group)).collect(),
            sender: Role::of(header, "InstgAgt"),
            receiver: Role::of(header, "InstdAgt"),
        })
    }

    pub fn of(&self, one: Element) -> Result<Mention> {
        let own = Group::read(one.at("OrgnlGrpInf")?)?;
        let group =
            self.by_id.get(&own.origin.id).filter(|_| !own.origin.id.is_empty()).unwrap_or(&self.common);
        let named = if own.origin.name.is_empty() { group } else { &own };
        let identified = if own.origin.id.is_empty() { group } else { &own };
        let ids = ids(one, "Orgnl")?;
        ids.require_key("Orgnl")?;
        Ok(Mention {
            origin: Origin { id: identified.origin.id.clone(), name: named.origin.name.clone() },
            about: named.about,
            ids,
            sender: self.sender.bank(one, &[])?,
            receiver: self.receiver.bank(one, &[])?,
            debtor_agent: agent(one, "OrgnlTxRef/DbtrAgt")?.filter(|name| !name.is_empty()),
            creditor_agent: agent(one, "OrgnlTxRef/CdtrAgt")?.filter(|name| !name.is_empty()),
            amount: one.text("OrgnlTxRef/IntrBkSttlmAmt")?.as_deref().map(Decimal::parse).transpose()?,
            currency: currency(one.at("OrgnlTxRef/IntrBkSttlmAmt")?, Rules::Present)?.map(String::from),
            status: one.text("TxSts")?.unwrap_or(group.status.clone()),
            reason: reason_in(one)?.or(group.reason.clone()).unwrap_or_default(),
            terms: Ok(Terms::default()),
        })
    }
}

pub fn mentions(root: Element, are_answers: bool) -> Result<Vec<Mention>> {
    let (element, group) =
        if are_answers { ("TxInfAndSts", "OrgnlGrpInfAndSts") } else { ("TxInf", "OrgnlGrpInf") };
    let (shared, elements) = (Mentions::read(root, group)?, transactions(root, element)?);
    let mut all = elements.iter().map(|one| shared.of(*one)).collect::<Result<Vec<_>>>()?;
    if are_answers {
        acceptance::judge(root, &elements, &mut all);
    }
    Ok(all)
}
