//! Finds the message among whatever a bank has wrapped around it. A message that another only quotes asks for nothing.

use roxmltree::{Document, Node};

use crate::fault::{Kind, Result, require};
use crate::notice::Sort;
use crate::xml::{Rules, namespace_of};

const ISO_NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// ISO's own envelopes, which carry messages and ask for nothing themselves.
const ENVELOPES: [&str; 2] = ["head.", "nvlp."];

/// The element that holds a message's header and its transactions.
pub struct Root<'a> {
    pub node: Node<'a, 'a>,
    /// Such as `pacs.008`.
    pub family: &'static str,
    /// The document quotes another message beside this one.
    has_quotation: bool,
}

impl<'a> Root<'a> {
    /// A quoted one is found only if there is no other, since an earlier release may have paid it.
    pub fn find(document: &'a Document<'a>, rules: Rules) -> Result<Self> {
        let all = document
            .descendants()
            .filter_map(|node| Some(Self { node, family: family_of(node)?, has_quotation: false }));
        let (quoted, mut own): (Vec<_>, Vec<_>) = all.partition(|root| is_quoted(root.node));
        // Release 0.7.0 knew no notices, and paid a payment beside one.
        if rules == Rules::Earlier && own.iter().any(Self::is_payment) {
            own.retain(Self::is_payment);
        }
        own.iter_mut().for_each(|root| root.has_quotation = !quoted.is_empty());
        let mut roots = if own.is_empty() { quoted } else { own }.into_iter();
        let root = roots.next().ok_or_else(|| {
            Kind::Malformed.because(
                "the message is none of pacs.008, pacs.009, pacs.004, pacs.028, pacs.002, camt.056 and camt.029",
            )
        })?;
        require!(roots.next().is_none(), Malformed, "send one Document at a time");
        Ok(root)
    }

    pub fn is_payment(&self) -> bool {
        matches!(self.family, "pacs.008" | "pacs.009" | "pacs.004")
    }

    /// Requires that it is what the bank has sent, and no attachment to a message of another kind.
    pub fn require_sole(&self) -> Result<()> {
        let Self { node, family, has_quotation } = *self;
        require!(!is_quoted(node), Unsupported, "the {family} is only quoted by a message of another kind");
        // The other bank's adapter may be of release 0.9.0, which cannot read such a message.
        require!(!has_quotation, Malformed, "send one Document at a time, and quote no other in it");
        let is_beside = |other: Node| {
            is_named(other, "Document")
                && !node.ancestors().any(|its| its == other)
                && !other.ancestors().any(|its| its == node)
        };
        require!(!node.document().descendants().any(is_beside), Malformed, "send one Document at a time");
        Ok(())
    }
}

fn family_of(node: Node) -> Option<&'static str> {
    Some(match node.tag_name().name() {
        "FIToFICstmrCdtTrf" | "pacs.008.001.01" => "pacs.008",
        "FICdtTrf" | "FinInstnCdtTrf" | "pacs.009.001.01" => "pacs.009",
        "PmtRtr" | "pacs.004.001.01" => "pacs.004",
        "FIToFIPmtStsReq" => "pacs.028",
        "FIToFIPmtStsRpt" | "pacs.002.001.01" | "pacs.002.001.02" => "pacs.002",
        name => Sort::of(name)?.family,
    })
}

fn is_named(node: Node, name: &str) -> bool {
    node.tag_name().name() == name
}

/// Whether `root` lies within another message, or within a header.
fn is_quoted(root: Node) -> bool {
    let quotes = |outer: Node| {
        let is_message = namespace_of(outer).strip_prefix(ISO_NAMESPACE).is_some_and(|name| {
            namespace_of(outer) != namespace_of(root) && !ENVELOPES.iter().any(|its| name.starts_with(its))
        });
        let is_root = outer.parent().is_some_and(|parent| is_named(parent, "Document"));
        is_named(outer, "SplmtryData")
            || is_named(outer, "AppHdr")
            || family_of(outer).is_some()
            || (is_message || is_root) && !is_named(outer, "Document")
    };
    root.ancestors().skip(1).any(quotes)
}
