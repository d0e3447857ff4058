//! Reads what the adapter must know of a notice. The rest is for the bank that gets it.

use crate::fault::{Kind, Result, require};
use crate::message::{Origin, agent, currency, id};
use crate::money::Decimal;
use crate::tag::Tag;
use crate::xml::{Element, Rules};

pub const NOTICE_BYTES_MAX: usize = 64 << 10;

/// A kind of message that is carried as a notice.
#[derive(Debug, PartialEq)]
pub struct Sort {
    pub family: &'static str,
    root: &'static str,
    /// The path to its one transaction.
    transaction: &'static str,
    /// It goes from the payment's payer to its payee, and not the other way.
    pub is_from_payer: bool,
}

static SORTS: [Sort; 2] = [
    Sort { family: "camt.056", root: "FIToFIPmtCxlReq", transaction: "Undrlyg/TxInf", is_from_payer: true },
    Sort {
        family: "camt.029",
        root: "RsltnOfInvstgtn",
        transaction: "CxlDtls/TxInfAndSts",
        is_from_payer: false,
    },
];

#[derive(Debug, PartialEq)]
pub struct Notice {
    pub sort: &'static Sort,
    pub sender: String,
    pub receiver: String,
    /// These are the payment's.
    pub uetr: Tag,
    pub amount: Option<Decimal>,
    pub currency: Option<String>,
    /// The whole message, with any envelope.
    pub text: String,
}

impl Sort {
    pub fn of(root: &str) -> Option<&'static Self> {
        SORTS.iter().find(|sort| sort.root == root)
    }

    pub fn read(&'static self, root: Element, text: &str, origin: &mut Origin) -> Result<Notice> {
        origin.id = id(root, "Assgnmt/Id")?;
        require!(!origin.id.is_empty(), Incomplete, "Assgnmt/Id is missing");
        require!(
            text.len() <= NOTICE_BYTES_MAX,
            TooLarge,
            "a {} has at most {NOTICE_BYTES_MAX} bytes",
            self.family
        );
        let bank = |path: &str| {
            agent(root, path)?
                .filter(|name| !name.is_empty())
                .ok_or_else(|| Kind::Incomplete.because(format!("{path} is missing")))
        };
        let one = root.at(self.transaction)?;
        let has_more =
            one.0.and_then(|one| one.parent()?.children().filter(|its| its.is_element()).nth(1)).is_some();
        require!(!has_more, Unsupported, "a {} concerns one transaction, and no group", self.family);
        let uetr = Tag::parse(&one.required("OrgnlUETR")?)
            .ok_or_else(|| Kind::Malformed.because("OrgnlUETR is no UUID"))?;
        Ok(Notice {
            sort: self,
            sender: bank("Assgnmt/Assgnr/Agt")?,
            receiver: bank("Assgnmt/Assgne/Agt")?,
            uetr,
            amount: one.text("OrgnlIntrBkSttlmAmt")?.as_deref().map(Decimal::parse).transpose()?,
            currency: currency(one.at("OrgnlIntrBkSttlmAmt")?, Rules::Present)?.map(String::from),
            text: text.into(),
        })
    }
}
