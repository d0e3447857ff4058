//! PEM as people save it. The library passes over whatever it does not recognise, so it is given one item at a time.

use rustls::pki_types::pem::{Error, PemObject, SectionKind};

use crate::Unusable;

pub struct Item {
    pub kind: SectionKind,
    pub der: Vec<u8>,
}

/// Every item that is not commented out with `#`. Text between items is allowed, since `openssl` writes it.
pub fn items(file: &[u8]) -> Result<Vec<Item>, Unusable> {
    if file.contains(&0) {
        return Err(Unusable("it holds binary data, such as DER or UTF-16: convert that to PEM".into()));
    }
    let text = String::from_utf8_lossy(file).replace('\u{feff}', "");
    let lines: Vec<_> = text.split(['\n', '\r']).map(str::trim).flat_map(part_joined_files).collect();
    let (mut items, mut is_within_item) = (Vec::new(), false);
    for (index, line) in lines.iter().enumerate() {
        let is_comment = line.starts_with('#');
        if line.contains("-BEGIN ") {
            is_within_item = true;
            // `openssl ecparam` writes the curve's name ahead of a key that names it too.
            if !is_comment && !line.contains("EC PARAMETERS") {
                items.push(first_item(&lines[index..])?);
            }
        } else if line.contains("-END ") && !std::mem::take(&mut is_within_item) && !is_comment {
            return Err(Unusable(format!("the item that ends with `{line}` has no BEGIN line")));
        }
    }
    Ok(items)
}

/// Appending to a file that has no last line break puts two items' markers on one line.
fn part_joined_files(line: &str) -> [&str; 2] {
    let joint = line.find("-----BEGIN ").filter(|_| line.starts_with("-----END "));
    line.split_at(joint.unwrap_or(line.len())).into()
}

fn first_item(lines: &[&str]) -> Result<Item, Unusable> {
    let length = lines[1..].iter().position(|line| line.contains("-----")).map_or(lines.len(), |at| at + 2);
    let (kind, der) = PemObject::from_pem_slice(lines[..length].join("\n").as_bytes()).map_err(|error| {
        let cause = match error {
            Error::MissingSectionEnd { .. } => "has no END line",
            Error::NoItemsFound => "is not a certificate, a revocation list or an unencrypted key",
            _ => "is damaged",
        };
        Unusable(format!("the item that begins with `{:.40}` {cause}", lines[0]))
    })?;
    Ok(Item { kind, der })
}
