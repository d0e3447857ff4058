//! Copies of an element, which are the same for every spelling of it.

use std::collections::BTreeMap;

use roxmltree::{NS_XML_URI, Node};

use crate::fault::{Result, require};
use crate::xml::{Writer, namespace_of, text_of};

/// Of a transaction, and of each part of the [frame](super::frame). A character that has to be escaped counts as one byte.
pub const PART_BYTES_MAX: usize = 64 << 10;
/// The longest escape is `&quot;`.
pub const ESCAPE_BYTES_MAX: usize = 6;
const SCHEMA_INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";

/// What the digest of a transaction covers. Every release computes it alike, so that each recognises the others' payments.
pub fn essence(node: Node) -> Result<String> {
    fn write(node: Node, out: &mut Writer) -> Result<()> {
        let (name, namespace) = (node.tag_name().name(), namespace_of(node));
        let changed =
            node.parent().filter(|parent| namespace_of(*parent) != namespace).map(|_| ("xmlns", namespace));
        let plain =
            node.attributes().filter(|its| its.namespace().is_none()).map(|its| (its.name(), its.value()));
        out.open(name, changed.into_iter().chain(plain));
        match node.first_element_child() {
            Some(_) => node.children().filter(Node::is_element).try_for_each(|child| write(child, out))?,
            None => out.text(&text_of(node)),
        }
        out.close(name);
        let fits = out.0.len() <= ESCAPE_BYTES_MAX * PART_BYTES_MAX;
        require!(fits, TooLarge, "a header or a payment has at most {PART_BYTES_MAX} bytes");
        Ok(())
    }
    let mut out = Writer::default();
    write(node, &mut out).map(|()| out.0)
}

/// Elements as the payee's bank gets them. They lack only their prefixes, comments, processing instructions and indentation.
#[derive(Default)]
pub struct Part {
    pub out: Writer,
    /// How many bytes the escapes have added.
    escapes: usize,
}

impl Part {
    /// `outer` is the default namespace at the place of the copy.
    pub fn of(node: Node, outer: &str) -> Result<String> {
        let mut part = Self::default();
        part.add(node, outer).map(|()| part.out.0)
    }

    pub fn add(&mut self, node: Node, outer: &str) -> Result<()> {
        self.element(node, outer, false)
    }

    /// In an element that `is_free` of ISO's schemas, even a space between two children may be part of a text.
    fn element(&mut self, node: Node, outer: &str, is_free: bool) -> Result<()> {
        let (name, namespace) = (node.tag_name().name(), namespace_of(node));
        self.out.0.extend(["<", name]);
        if namespace != outer {
            self.attribute("xmlns", namespace)?;
        }
        let text = text_of(node);
        attributes(node, &text).iter().try_for_each(|(name, value)| self.attribute(name, value))?;
        self.out.0.push('>');
        let has_text = is_free || node.first_element_child().is_none() || !text.trim_ascii().is_empty();
        for child in node.children() {
            if child.is_element() {
                self.element(child, namespace, has_text || name == "Envlp")?;
            } else if child.is_text() && has_text {
                self.escape(child.text().unwrap_or_default(), &['<', '>', '&', '\r'])?;
            }
        }
        self.out.close(name);
        self.require_room(0)
    }

    fn attribute(&mut self, name: &str, value: &str) -> Result<()> {
        self.out.0.extend([" ", name, "=\""]);
        self.escape(value, &['<', '>', '&', '\r', '\n', '\t', '"'])?;
        self.out.0.push('"');
        Ok(())
    }

    fn escape(&mut self, text: &str, special: &[char]) -> Result<()> {
        self.require_room(text.len())?;
        let plain_end = self.out.0.len() + text.len();
        for piece in text.split_inclusive(special) {
            let plain = piece.trim_end_matches(special);
            self.out.0 += plain;
            self.out.text(&piece[plain.len()..]);
        }
        self.escapes += self.out.0.len() - plain_end;
        Ok(())
    }

    fn require_room(&self, bytes: usize) -> Result<()> {
        let fits = self.out.0.len() - self.escapes + bytes <= PART_BYTES_MAX;
        require!(fits, TooLarge, "a header or a payment has at most {PART_BYTES_MAX} bytes");
        Ok(())
    }
}

/// An element's attributes, after the declarations of the prefixes that they or its `text` use.
fn attributes(node: Node, text: &str) -> Vec<(String, String)> {
    let (mut prefixes, mut all) = (BTreeMap::new(), Vec::new());
    // A value such as `p:Note` may name a type.
    for value in node.attributes().map(|its| its.value()).chain([text]) {
        if let Some((prefix, _)) = value.trim_ascii().split_once(':')
            && let Some(uri) = node.lookup_namespace_uri(Some(prefix))
        {
            prefixes.insert(prefix.to_string(), uri);
        }
    }
    for attribute in node.attributes() {
        let (mut name, mut value) = (attribute.name().to_string(), attribute.value().to_string());
        let mut qualify = |local: &str, uri| {
            let prefix = prefix_for(node, uri);
            prefixes.insert(prefix.clone(), uri);
            format!("{prefix}:{local}")
        };
        // A type without a prefix is of the default namespace, which in the copy is the element's own.
        if (attribute.namespace(), attribute.name()) == (Some(SCHEMA_INSTANCE), "type")
            && !value.contains(':')
            && let Some(uri) = node.default_namespace().filter(|uri| ![namespace_of(node), ""].contains(uri))
        {
            value = qualify(value.trim_ascii(), uri);
        }
        if let Some(uri) = attribute.namespace() {
            name = qualify(&name, uri);
        }
        all.push((name, value));
    }
    let declared = prefixes.into_iter().filter(|(_, uri)| *uri != NS_XML_URI);
    declared.map(|(prefix, uri)| (format!("xmlns:{prefix}"), uri.to_string())).chain(all).collect()
}

/// A prefix that stands for `uri` at `node`, or else one that is unused there.
fn prefix_for(node: Node, uri: &str) -> String {
    let bound = node.namespaces().filter(|its| its.uri() == uri).find_map(|its| its.name());
    let mut unused = (0u32..).map(|number| format!("ns{number}"));
    let known = (uri == NS_XML_URI).then_some("xml").or(bound).map(String::from);
    known
        .or_else(|| unused.find(|prefix| node.lookup_namespace_uri(Some(prefix)).is_none()))
        .expect("few prefixes are in use")
}
