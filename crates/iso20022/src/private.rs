//! A bank may add elements in a namespace of its own, which are for the payee's bank alone. Elements are found by their local
//! names, as in every release, so a private one can pass for ISO's. Nothing is paid if that has changed what the message asks for.

use roxmltree::Node;

use crate::fault::{Fault, Kind};
use crate::message::{Instruction, Message};
use crate::summary::Summary;
use crate::xml::namespace_of;

/// The document's text without the private elements in `root`, if there are any outside `SplmtryData`.
pub fn without_private_elements(root: Node) -> Option<String> {
    fn collect<'a>(parent: Node<'a, 'a>, namespace: &str, found: &mut Vec<Node<'a, 'a>>) {
        for child in parent.children().filter(Node::is_element) {
            match child.tag_name().name() {
                _ if namespace_of(child) != namespace => found.push(child),
                "SplmtryData" => {}
                _ => collect(child, namespace, found),
            }
        }
    }
    // A clearing house's file may give the root a namespace of its own.
    let header = root.children().find(|child| child.tag_name().name() == "GrpHdr")?;
    let (text, mut found) = (root.document().input_text(), Vec::new());
    collect(root, namespace_of(header), &mut found);
    found.first()?;
    let (mut rest, mut kept_from) = (String::new(), 0);
    for range in found.iter().map(Node::range) {
        rest += &text[std::mem::replace(&mut kept_from, range.end)..range.start];
    }
    Some(rest + &text[kept_from..])
}

/// Refuses each payment or answer of `message` that reads otherwise in the `plain` one, which lacks its private elements.
pub fn refuse_swayed(message: &mut Message, plain: Option<&Message>) {
    match (message, plain) {
        (Message::Payments(all), plain) => {
            let plain = if let Some(Message::Payments(plain)) = plain { &plain[..] } else { &[] };
            let has_all = plain.len() == all.len();
            for (place, one) in all.iter_mut().enumerate() {
                if !has_all || !asks_the_same(one, &plain[place]) {
                    one.terms = Err(swayed());
                }
            }
        }
        (Message::Answers(all), plain) => {
            let plain = if let Some(Message::Answers(plain)) = plain { &plain[..] } else { &[] };
            let has_all = plain.len() == all.len();
            for (place, one) in all.iter_mut().enumerate() {
                if !has_all || *one != plain[place] {
                    one.terms = Err(swayed());
                }
            }
        }
        (Message::Enquiries(_) | Message::Notice(_), _) => {}
    }
}

fn asks_the_same(one: &Instruction, other: &Instruction) -> bool {
    let (terms_hash, essence_hash) = (other.terms_hash, other.essence_hash);
    Summary { terms_hash, essence_hash, ..one.summary.clone() } == other.summary
        && (one.amount, one.date, &one.terms) == (other.amount, other.date, &other.terms)
}

fn swayed() -> Fault {
    Kind::Unsupported
        .because("an element in a private namespace has the name of one that decides the payment. Rename it")
}
