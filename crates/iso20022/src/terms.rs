//! The conditions under which a message's transaction may be paid.

use jiff::tz::Offset;
use switchyard_types::Timestamp;

use crate::date::{SettlementDate, moments, zone_of};
use crate::elements::{each_text, require_known_parts, require_payable};
use crate::fault::{Kind, Result, require};
use crate::frame::application_header;
use crate::mention::{About, Mention};
use crate::message::{agent, clearing_id, currency, id};
use crate::money::Decimal;
use crate::xml::{Element, Rules};

const ROLES: [&str; 2] = ["InstgAgt", "InstdAgt"];
/// These show that the chain has a bank which is nearer than the one that would stand in for each role.
const NEARER: [&[&str]; 2] =
    [&["PrvsInstgAgt", "PrvsInstgAgt1", "PrvsInstgAgt2", "PrvsInstgAgt3"], &["IntrmyAgt2", "IntrmyAgt3"]];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Terms {
    /// Each has the element that sets it.
    not_before: Option<(Timestamp, &'static str)>,
    not_after: Option<(Timestamp, &'static str)>,
    is_test: bool,
    /// What it calls the clearing system that is to settle it.
    system: Option<String>,
    /// Its `AccptncDtTm`, if that can be read.
    pub accepted: Option<Timestamp>,
    /// All that the message calls its payer, and its payee.
    pub names: [Vec<String>; 2],
    /// What a return says that its original was for, and in which currency.
    pub original_amounts: Vec<(Decimal, Option<String>)>,
    /// All else that a return says of its original.
    pub original: Option<Box<Mention>>,
}

/// The network that is asked to pay.
#[derive(Clone, Copy)]
pub struct Network<'a> {
    pub name: &'a str,
    pub is_test: bool,
}

/// What the headers of a message say of all its transactions.
pub struct Heading<'a> {
    header: Element<'a>,
    creation: String,
    zone: Option<Offset>,
    terms: Terms,
}

impl<'a> Heading<'a> {
    pub fn read(root: Element<'a>) -> Result<Self> {
        let (header, envelope) =
            (root.at("GrpHdr")?, Element(root.0.map(application_header).transpose()?.flatten()));
        require_known_parts(root)?;
        [envelope, header].into_iter().chain(root.all("OrgnlGrpInf")).try_for_each(require_payable)?;
        let creation = header.text("CreDtTm").ok().flatten().unwrap_or_default();
        let (zone, mut terms) = (zone_of(&creation), Terms::default());
        terms.is_test = envelope.text("BizSvc")?.is_some_and(|service| service.eq_ignore_ascii_case("TEST"));
        terms.system = header.text("SttlmInf/ClrSys/Prtry")?;
        terms.begin_at("BizPrcgDt", envelope.text("BizPrcgDt")?, zone)?;
        terms.end_at("XpryDtTm", header.text("XpryDtTm")?, zone)?;
        terms.names = [names(header, ROLES[0])?, names(header, ROLES[1])?];
        terms.add_original(root)?;
        Ok(Self { header, creation, zone, terms })
    }

    /// Of a transaction of a pacs.008, a pacs.009 or a pacs.004. Where no agent instructs or is instructed, the first bank in
    /// that side's `roles` stands in.
    pub fn of_payment(&self, one: Element, roles: [&[&str]; 2]) -> Result<Terms> {
        require_payable(one)?;
        let (mut terms, zone) = (self.terms.clone(), self.zone);
        let dates = [one.text("IntrBkSttlmDt")?, self.header.text("IntrBkSttlmDt")?];
        if let [Some(own), Some(shared)] = &dates {
            let day = |text| SettlementDate::parse(text, zone).map(|date| date.start);
            require!(day(own)? == day(shared)?, BadDate, "the header has another IntrBkSttlmDt");
        }
        let day = dates.iter().flatten().next().unwrap_or(&self.creation);
        let (day, its_zone) = day.split_at_checked(10).unwrap_or_default();
        let zone = zone_of(&format!("{day}T00:00:00{its_zone:.6}")).or(zone);
        let request = one.at("SttlmTmReq")?;
        let on_the_day = |name| Result::<_>::Ok(request.text(name)?.map(|time| format!("{day}T{time:.40}")));
        terms.begin_at("FrTm", on_the_day("FrTm")?, zone)?;
        for name in ["CLSTm", "TillTm", "RjctTm"] {
            terms.end_at(name, on_the_day(name)?, zone)?;
        }
        for path in ["XpryDtTm", "AddtlDtTm/XpryDtTm"] {
            terms.end_at("XpryDtTm", one.text(path)?, zone)?;
        }
        let accepted =
            ["AccptncDtTm", "AddtlDtTm/AccptncDtTm"].iter().find_map(|path| one.text(path).ok()?);
        terms.accepted =
            accepted.and_then(|text| moments("AccptncDtTm", &text, self.zone).ok()).map(|[first, _]| first);
        for (side, role) in ROLES.into_iter().enumerate() {
            let is_given = |parent: Element, name: &str| parent.all(name).next().is_some();
            if is_given(one, role) || is_given(self.header, role) {
                terms.names[side].extend(names(one, role)?);
                continue;
            }
            let nearer = NEARER[side].iter().find(|name| is_given(one, name));
            if let Some(name) = nearer.filter(|_| side == 0 || !is_given(one, "IntrmyAgt1")) {
                return Err(Kind::Incomplete.because(format!("with {name}, give {role}")));
            }
            let first =
                roles[side].iter().map(|path| names(one, path)).find(|found| *found != Ok(Vec::new()));
            terms.names[side].extend(first.transpose()?.unwrap_or_default());
        }
        terms.add_original(one).map(|()| terms)
    }

    /// Of a transaction of a pacs.002 that accepts a payment.
    pub fn of_acceptance(&self, one: Element) -> Result<Terms> {
        require_payable(one)?;
        each_text(one, "OrgnlTxRef/SttlmInf/SttlmMtd", &mut |method| {
            require!(method == "CLRG", Mismatch, "it answers a message whose SttlmMtd is {method:.35}");
            Ok(())
        })?;
        let mut terms = self.terms.clone();
        if let Some(day) = one.text("FctvIntrBkSttlmDt/Dt")? {
            let start = SettlementDate::parse(&day, self.zone)?.start;
            terms.not_before = terms.not_before.max(Some((start, "FctvIntrBkSttlmDt")));
        }
        // Banks give their own present time here, so only its day is a condition.
        if let Some(time) = one.text("FctvIntrBkSttlmDt/DtTm")? {
            let start =
                SettlementDate::parse(time.get(..10).unwrap_or_default(), zone_of(&time).or(self.zone))?
                    .start;
            terms.not_before = terms.not_before.max(Some((start, "FctvIntrBkSttlmDt")));
        }
        Ok(terms)
    }

    /// Of a transaction of a pacs.002 that rejects a payment.
    pub fn of_rejection(&self) -> Terms {
        self.terms.clone()
    }
}

/// The BIC and the clearing id of the bank at `path`, as far as it has them.
fn names(parent: Element, path: &str) -> Result<Vec<String>> {
    let both = [agent(parent, path)?.unwrap_or_default(), clearing_id(parent.at(path)?.at("FinInstnId")?)?];
    Ok(both.into_iter().filter(|name| !name.is_empty()).collect())
}

impl Terms {
    /// No block that is dated later may pay it.
    pub fn deadline(&self) -> Option<Timestamp> {
        self.not_after.map(|(time, _)| time)
    }

    /// Whether a block of this `time` is late enough to pay it.
    pub fn has_begun(&self, time: Timestamp) -> bool {
        self.not_before.is_none_or(|(start, _)| start <= time)
    }

    pub fn require_met(&self, now: Timestamp, network: Network) -> Result<()> {
        require!(
            !self.is_test || network.is_test,
            Unsupported,
            "BizSvc is TEST, and this is no test network"
        );
        if let Some(system) = &self.system {
            let name = network.name;
            let is_this = system.eq_ignore_ascii_case(name);
            require!(
                is_this,
                Unsupported,
                "SttlmInf/ClrSys/Prtry is {system:.35}, and this network is {name:.35}"
            );
        }
        if let Some((time, name)) = self.not_before {
            require!(time <= now, BadDate, "{name} is still to come, and the adapter pays at once");
        }
        if let Some((time, name)) = self.not_after {
            require!(now <= time, TooLate, "{name} has passed");
        }
        Ok(())
    }

    fn begin_at(&mut self, name: &'static str, text: Option<String>, zone: Option<Offset>) -> Result<()> {
        let latest =
            text.map(|text| moments(name, &text, zone)).transpose()?.map(|[_, latest]| (latest, name));
        self.not_before = self.not_before.max(latest);
        Ok(())
    }

    fn end_at(&mut self, name: &'static str, text: Option<String>, zone: Option<Offset>) -> Result<()> {
        let earliest =
            text.map(|text| moments(name, &text, zone)).transpose()?.map(|[first, _]| (first, name));
        self.not_after = self.not_after.into_iter().chain(earliest).min();
        Ok(())
    }

    /// Takes in what a return's message or its transaction says of the original.
    fn add_original(&mut self, one: Element) -> Result<()> {
        let name = id(one, "OrgnlGrpInf/OrgnlMsgNmId")?;
        let is_payment = matches!(About::of(&name), About::Unnamed | About::Instant | About::Transfer);
        require!(is_payment, Unsupported, "only a pacs.008 or a pacs.009 can be returned, and not a {name}");
        for path in ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"] {
            let Some(amount) = one.text(path)? else { continue };
            let code = currency(one.at(path)?, Rules::Present)?.map(String::from);
            self.original_amounts.push((Decimal::parse(&amount)?, code));
        }
        Ok(())
    }
}
