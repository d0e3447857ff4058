//! Names, in a form that is the same however a tool has written them (RFC 5280, section 7.1).

use std::collections::BTreeSet;

use x509_parser::asn1_rs::Tag;
use x509_parser::prelude::{AttributeTypeAndValue, X509Name};

/// Each part is a set of attributes' types with their texts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Name(Vec<BTreeSet<(Vec<u8>, String)>>);

impl Name {
    pub fn of(name: &X509Name) -> Self {
        let attribute = |one: &AttributeTypeAndValue| (one.attr_type().as_bytes().to_vec(), text(one));
        Self(name.iter().map(|part| part.iter().map(attribute).collect()).collect())
    }
}

fn text(attribute: &AttributeTypeAndValue) -> String {
    let value = attribute.attr_value();
    let of_width = |width| {
        let code = |bytes: &[u8]| bytes.iter().fold(0, |code, byte| code << 8 | u32::from(*byte));
        value.data.chunks(width).filter_map(|bytes| char::from_u32(code(bytes))).collect()
    };
    let text: String = match value.tag() {
        Tag::TeletexString => of_width(1),
        Tag::BmpString => of_width(2),
        Tag::UniversalString => of_width(4),
        _ => String::from_utf8_lossy(value.data).into(),
    };
    Vec::from_iter(text.split_whitespace()).join(" ").to_lowercase()
}
