//! Whether a pacs.002 accepts a payment. That moves money for good, so all that the message says of the payment must agree.

use std::collections::HashMap;

use crate::elements::{each_text, require_payable};
use crate::fault::{Kind, Result, require};
use crate::mention::{Mention, NOT_PROVIDED};
use crate::message::id;
use crate::terms::Heading;
use crate::xml::Element;

pub fn accepts(status: &str) -> bool {
    matches!(status, "ACCP" | "ACTC" | "ACSP" | "ACSC" | "ACCC" | "ACWP")
}

/// What the groups of a message allow, for a transaction that has its own `TxSts`, and for one that has none.
type Consent = [Result<()>; 2];

/// Sets the terms of the `answers`, which have been read from these `elements` of `root`.
pub fn judge(root: Element, elements: &[Element], answers: &mut [Mention]) {
    let heading = Heading::read(root);
    let mut groups = HashMap::<String, Consent>::new();
    for group in root.all("OrgnlGrpInfAndSts") {
        let so_far = groups.entry(original_id(group)).or_insert([Ok(()), Ok(())]);
        for (so_far, its) in so_far.iter_mut().zip(consent(group)) {
            *so_far = so_far.clone().and(its);
        }
    }
    let of_all = [0, 1].map(|kind| groups.values().try_for_each(|its| its[kind].clone()));
    for (&one, answer) in elements.iter().zip(answers) {
        let terms = |heading: &Heading| {
            if !accepts(&answer.status) {
                return Ok(heading.of_rejection());
            }
            let (named, is_inherited) = (original_id(one.at("OrgnlGrpInf")?), one.text("TxSts")?.is_none());
            let kind = usize::from(is_inherited);
            if named.is_empty() {
                of_all[kind].clone()?;
            }
            let mut own = [&*named, ""].into_iter().filter_map(|id| groups.get(id)).peekable();
            let has_group = named.is_empty() || own.peek().is_some();
            require!(
                has_group || !is_inherited,
                Incomplete,
                "TxSts is missing, and GrpSts is of another message"
            );
            own.try_for_each(|its| its[kind].clone())?;
            heading.of_acceptance(one)
        };
        answer.terms = heading.as_ref().map_err(Clone::clone).and_then(terms);
    }
}

/// Refuses each acceptance whose payment another of the message's `answers` may mean without accepting it.
/// `bic_of` gives one name for all those of a bank.
pub fn refuse_disputed<'a>(answers: &mut [Mention], bic_of: impl Fn(&str) -> Option<&'a str>) {
    let banks = Vec::from_iter(
        answers
            .iter()
            .map(|it| [&it.sender, &it.receiver, &it.debtor_agent].map(|name| bic_of(name.as_ref()?))),
    );
    // One answer may leave out a bank that the other gives, or have its agents the other way round.
    let have_other_banks = |ours: [Option<&str>; 3], theirs: [Option<&str>; 3]| {
        let differ = |(a, b): (&Option<_>, &Option<_>)| {
            a.is_some() && b.is_some() && !theirs.contains(a) && !ours.contains(b)
        };
        ours.iter().zip(&theirs).any(differ)
    };
    let (accepting, others): (Vec<_>, Vec<_>) =
        (0..answers.len()).partition(|place| accepts(&answers[*place].status));
    for one in accepting {
        let may_be_same = |&other: &usize| match [one, other].map(|place| &answers[place].ids) {
            [a, b] if a.uetr.is_some() && b.uetr.is_some() => a.uetr == b.uetr,
            [a, b] => a.transaction == b.transaction && !have_other_banks(banks[one], banks[other]),
        };
        if others.iter().any(may_be_same) {
            answers[one].terms =
                Err(Kind::Malformed.because("the message also gives this payment another TxSts"));
        }
    }
}

/// It is empty if the group may be of any message.
fn original_id(group: Element) -> String {
    id(group, "OrgnlMsgId").ok().filter(|id| id != NOT_PROVIDED).unwrap_or_default()
}

fn consent(group: Element) -> Consent {
    let with_status = require_payable(group).and_then(|()| {
        let status = id(group, "GrpSts")?;
        let is_open = accepts(&status) || matches!(&*status, "" | "PART" | "PDNG" | "ACWC");
        require!(is_open, Malformed, "GrpSts is {status}, so no transaction of that group is accepted");
        Ok(())
    });
    let counted = group.all("NbOfTxsPerSts").filter(|count| id(*count, "DtldNbOfTxs") != Ok("0".into()));
    let without = counted.into_iter().try_for_each(|count| {
        each_text(count, "DtldSts", &mut |status| {
            require!(
                accepts(status),
                Incomplete,
                "NbOfTxsPerSts counts some as {status:.35}, so give each TxSts"
            );
            Ok(())
        })
    });
    [with_status.clone(), with_status.and(without)]
}
