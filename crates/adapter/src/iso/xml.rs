//! Reading XML within limits, and writing it so that text stays text.

use std::borrow::Cow;

use roxmltree::{Document, Node, ParsingOptions};

use crate::problem::{Kind, Result, require};

const DEPTH_MAX: usize = 32;
const NODES_MAX: u32 = 500_000;
const ATTRIBUTES_MAX: u32 = 32;
const NAMESPACES_MAX: u32 = 8_192;
pub const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// Takes UTF-8, or UTF-16 after a byte-order mark.
pub fn to_text(bytes: &[u8]) -> Result<Cow<'_, str>> {
    let utf_16 = |rest: &[u8], unit: fn([u8; 2]) -> u16| match rest.as_chunks() {
        (pairs, []) => char::decode_utf16(pairs.iter().copied().map(unit)).collect::<Result<_, _>>().ok(),
        _ => None,
    };
    let text = match bytes {
        [0xff, 0xfe, rest @ ..] => utf_16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf_16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => str::from_utf8(rest).ok().map(Cow::from),
    };
    text.ok_or_else(|| {
        Kind::Malformed.because("the message is neither UTF-8, nor UTF-16 with a byte-order mark")
    })
}

/// It refuses a document type declaration, and so all entities but XML's own five.
pub fn parse(text: &str) -> Result<Document<'_>> {
    let limits = ParsingOptions {
        allow_dtd: false,
        nodes_limit: NODES_MAX,
        attributes_limit: ATTRIBUTES_MAX,
        namespaces_limit: NAMESPACES_MAX,
        entity_resolver: None,
    };
    let document = Document::parse_with_options(text.trim_start(), limits)
        .map_err(|error| Kind::Malformed.because(error))?;
    let is_deep = |node: Node| node.is_element() && node.ancestors().nth(DEPTH_MAX + 1).is_some();
    require!(!document.descendants().any(is_deep), TooLarge, "elements are nested at most {DEPTH_MAX} deep");
    Ok(document)
}

/// An element that may be absent. Its children are found by their local names, whatever their prefixes are.
#[derive(Clone, Copy)]
pub struct Element<'a>(pub Option<Node<'a, 'a>>);

impl<'a> Element<'a> {
    pub fn all(self, name: &str) -> impl Iterator<Item = Self> {
        let children = self.0.into_iter().flat_map(|node| node.children());
        children.filter(move |child| child.tag_name().name() == name).map(|child| Self(Some(child)))
    }

    /// Follows a path such as `PmtId/UETR`. It refuses an element that comes twice, since readers differ in which they take.
    pub fn at(self, path: &str) -> Result<Self> {
        path.split('/').try_fold(self, |parent, name| {
            let mut all = parent.all(name);
            let first = all.next().unwrap_or(Self(None));
            require!(all.next().is_none(), Malformed, "{name} comes twice");
            Ok(first)
        })
    }

    /// Comments may cut a text into several nodes.
    pub fn text(self, path: &str) -> Result<Option<String>> {
        let Some(node) = self.at(path)?.0 else { return Ok(None) };
        require!(node.first_element_child().is_none(), Malformed, "{path} holds an element");
        Ok(Some(text_of(node).trim().to_string()).filter(|text| !text.is_empty()))
    }

    pub fn required(self, path: &str) -> Result<String> {
        self.text(path)?.ok_or_else(|| Kind::Incomplete.because(format!("{path} is missing")))
    }
}

fn text_of(node: Node) -> String {
    node.children().filter(Node::is_text).filter_map(|child| child.text()).collect()
}

#[derive(Default)]
pub struct Writer(pub String);

impl Writer {
    /// An ISO 20022 document whose identifier is `name`.
    pub fn document(name: &str, root: &str, contents: impl FnOnce(&mut Self)) -> String {
        let mut writer =
            Self(format!(r#"{DECLARATION}<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{name}">"#));
        writer.nest(root, contents);
        writer.0 + "</Document>\n"
    }

    /// Opens each element of a path such as `Rsn/Cd` around the `contents`.
    pub fn nest(&mut self, path: &str, contents: impl FnOnce(&mut Self)) {
        path.split('/').for_each(|name| self.0.extend(["<", name, ">"]));
        contents(self);
        path.rsplit('/').for_each(|name| self.0.extend(["</", name, ">"]));
    }

    /// It writes nothing for an empty text, which no schema allows.
    pub fn leaf(&mut self, path: &str, text: &str) {
        if !text.is_empty() {
            self.nest(path, |writer| writer.text(text));
        }
    }

    pub fn text(&mut self, text: &str) {
        for character in text.chars() {
            match character {
                '<' => self.0 += "&lt;",
                '>' => self.0 += "&gt;",
                '&' => self.0 += "&amp;",
                '"' => self.0 += "&quot;",
                '\t' | '\n' | '\r' => self.0 += &format!("&#{};", u32::from(character)),
                // XML has no way to write these.
                ..' ' | '\u{fffe}' | '\u{ffff}' => self.0.push(char::REPLACEMENT_CHARACTER),
                _ => self.0.push(character),
            }
        }
    }

    pub fn open<'a>(&mut self, name: &str, attributes: impl IntoIterator<Item = (&'a str, &'a str)>) {
        self.0.extend(["<", name]);
        for (name, value) in attributes {
            self.0.extend([" ", name, "=\""]);
            self.text(value);
            self.0.push('"');
        }
        self.0.push('>');
    }

    pub fn close(&mut self, name: &str) {
        self.0.extend(["</", name, ">"]);
    }

    /// Writes an element without its prefixes, comments and indentation, so that every spelling of it gives the same text.
    pub fn copy(&mut self, node: Node, bytes_max: usize) -> Result<()> {
        let (name, namespace) = (node.tag_name().name(), namespace_of(node));
        let changed =
            node.parent().filter(|parent| namespace_of(*parent) != namespace).map(|_| ("xmlns", namespace));
        let plain =
            node.attributes().filter(|its| its.namespace().is_none()).map(|its| (its.name(), its.value()));
        self.open(name, changed.into_iter().chain(plain));
        match node.first_element_child() {
            Some(_) => {
                node.children().filter(Node::is_element).try_for_each(|child| self.copy(child, bytes_max))?
            }
            None => self.text(&text_of(node)),
        }
        self.close(name);
        require!(self.0.len() <= bytes_max, TooLarge, "a header or a payment has at most {bytes_max} bytes");
        Ok(())
    }
}

pub fn namespace_of<'a>(node: Node<'a, '_>) -> &'a str {
    node.tag_name().namespace().unwrap_or_default()
}
