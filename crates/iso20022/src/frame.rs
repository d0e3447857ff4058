//! All of a message but its transactions. Each payee gets it around its own transaction.

use roxmltree::Node;

use crate::copy::{PART_BYTES_MAX, Part, essence};
use crate::fault::{Result, require};
use crate::xml::{DECLARATION, Rules, namespace_of};

pub const FRAME_BYTES_MAX: usize = 2 * PART_BYTES_MAX;
/// They would tell a payee of the payments to others.
pub const TOTALS: [&str; 3] = ["CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"];
/// The elements of a group header that are terms of each payment, apart from its banks.
const TERMS: [&str; 3] = ["IntrBkSttlmDt", "SttlmInf", "PmtTpInf"];

#[derive(Debug, PartialEq)]
pub struct Frame {
    start: String,
    end: String,
    /// The envelope's `AppHdr`.
    pub application_header: Option<String>,
    /// The [`TERMS`] that the group header has.
    pub terms: String,
}

impl Frame {
    /// Of the message whose transactions are the children of `root` with the name `transaction`.
    pub fn of<'a>(root: Node<'a, 'a>, transaction: &str, rules: Rules) -> Result<Self> {
        let (name, namespace) = (root.tag_name().name(), namespace_of(root));
        let (mut start, mut end, mut terms) = (Part::default(), Part::default(), String::new());
        start.out.open("Document", [("xmlns", namespace)]);
        start.out.open(name, []);
        let mut part = &mut start;
        for child in root.children().filter(Node::is_element) {
            match child.tag_name().name() {
                name if name == transaction => part = &mut end,
                "GrpHdr" => terms = add_group_header(child, namespace, part)?,
                _ if rules == Rules::Earlier => {}
                _ => part.add(child, namespace)?,
            }
        }
        [name, "Document"].iter().for_each(|name| end.out.close(name));
        let header = if rules == Rules::Present { application_header(root)? } else { None };
        let application_header = header.map(|header| Part::of(header, "")).transpose()?;
        let frame = Self { start: start.out.0, end: end.out.0, application_header, terms };
        require!(
            frame.envelope("").len() <= FRAME_BYTES_MAX,
            TooLarge,
            "a message has at most {FRAME_BYTES_MAX} bytes outside its transactions"
        );
        Ok(frame)
    }

    pub fn document(&self, transaction: &str) -> String {
        [DECLARATION, &self.start, transaction, &self.end].concat()
    }

    /// The document together with any application header.
    pub fn envelope(&self, transaction: &str) -> String {
        let Some(header) = &self.application_header else { return self.document(transaction) };
        [DECLARATION, "<Envelope>", header, &self.start, transaction, &self.end, "</Envelope>"].concat()
    }
}

/// The `AppHdr` in the envelope around a message's `root`.
pub fn application_header<'a>(root: Node<'a, 'a>) -> Result<Option<Node<'a, 'a>>> {
    let is_header = |node: &Node| {
        node.tag_name().name() == "AppHdr" && !node.ancestors().any(|ancestor| ancestor == root)
    };
    let mut headers = root.document().descendants().filter(is_header);
    let first = headers.next();
    require!(headers.next().is_none(), Malformed, "AppHdr comes twice");
    Ok(first)
}

/// Returns the header's terms.
fn add_group_header(header: Node, namespace: &str, part: &mut Part) -> Result<String> {
    let mut terms = String::new();
    part.out.open("GrpHdr", []);
    for field in header.children().filter(Node::is_element) {
        match field.tag_name().name() {
            "NbOfTxs" => part.out.leaf("NbOfTxs", "1"),
            name if TOTALS.contains(&name) => {}
            name => {
                part.add(field, namespace)?;
                terms.extend(TERMS.contains(&name).then(|| essence(field)).transpose()?);
            }
        }
    }
    part.out.close("GrpHdr");
    Ok(terms)
}
