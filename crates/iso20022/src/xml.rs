//! Reading XML within limits, and writing it so that text stays text.

use std::borrow::Cow;

use quick_xml::events::Event;
use quick_xml::name::PrefixDeclaration;
use roxmltree::{Document, Node, ParsingOptions};

use crate::fault::{Kind, Result, require};

const DEPTH_MAX: usize = 32;
const NODES_MAX: u32 = 500_000;
const ATTRIBUTES_MAX: u32 = 32;
/// Of those that are declared on an element and its ancestors. The parser searches them for each name.
const PREFIXES_MAX: usize = 128;
/// The parser counts all the inherited ones again at each element that declares one.
const NAMESPACES_MAX: u32 = 4_000_000;
pub const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// Without the survey, only this bounds the parser's time.
const EARLIER_NAMESPACES_MAX: u32 = 8_192;

#[derive(Clone, Copy, PartialEq)]
pub enum Rules {
    Present,
    /// Those of release 0.7.0, which has paid some forms that are now refused. They serve only to recognise its payments.
    Earlier,
}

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
pub fn parse(text: &str, rules: Rules) -> Result<Document<'_>> {
    let limits = ParsingOptions {
        allow_dtd: false,
        nodes_limit: NODES_MAX,
        attributes_limit: ATTRIBUTES_MAX,
        namespaces_limit: if rules == Rules::Present { NAMESPACES_MAX } else { EARLIER_NAMESPACES_MAX },
        entity_resolver: None,
    };
    let text = text.trim_start();
    if rules == Rules::Present {
        survey(text)?;
    }
    let document =
        Document::parse_with_options(text, limits).map_err(|error| Kind::Malformed.because(error))?;
    let is_deep = |node: Node| node.is_element() && node.ancestors().nth(DEPTH_MAX + 1).is_some();
    require!(
        rules == Rules::Present || !document.descendants().any(is_deep),
        TooLarge,
        "elements are nested at most {DEPTH_MAX} deep"
    );
    Ok(document)
}

/// Checks what the parser of the tree does not: the declared encoding, and the two limits that keep its time linear.
fn survey(text: &str) -> Result<()> {
    // It has the number of prefixes in force at each open element.
    let (mut reader, mut open) = (quick_xml::Reader::from_str(text), Vec::new());
    reader.config_mut().expand_empty_elements = true;
    loop {
        match reader.read_event().map_err(|error| Kind::Malformed.because(error))? {
            Event::Decl(declaration) => {
                let Some(Ok(name)) = declaration.encoding() else { continue };
                let is_unicode = name.to_ascii_uppercase().starts_with("UTF");
                require!(is_unicode || text.is_ascii(), Malformed, "write UTF-8 or UTF-16, not {name:.40}");
            }
            Event::Start(element) => {
                let mut prefixes = open.last().copied().unwrap_or(0);
                for attribute in element.attributes().with_checks(false) {
                    let name = attribute.map_err(|error| Kind::Malformed.because(error))?.key;
                    prefixes +=
                        usize::from(matches!(name.as_namespace_binding(), Some(PrefixDeclaration::Named(_))));
                }
                require!(
                    prefixes <= PREFIXES_MAX,
                    TooLarge,
                    "at most {PREFIXES_MAX} prefixes may be in force at once"
                );
                require!(open.len() < DEPTH_MAX, TooLarge, "elements are nested at most {DEPTH_MAX} deep");
                open.push(prefixes);
            }
            Event::End(_) => _ = open.pop(),
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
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

pub fn text_of(node: Node) -> String {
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
}

pub fn namespace_of<'a>(node: Node<'a, '_>) -> &'a str {
    node.tag_name().namespace().unwrap_or_default()
}
