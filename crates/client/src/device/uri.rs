//! The URIs of RFC 7512, which name a key in a PKCS#11 device. No error quotes any part of one, since a user may have put
//! a PIN anywhere in it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::percent_decode_str;

const SCHEME: &str = "pkcs11:";
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_SECONDS_MAX: u64 = 600;
/// In the order in which `token::description` gives their values.
pub(super) const TOKEN_ATTRIBUTES: [&str; 10] = [
    "token",
    "manufacturer",
    "model",
    "serial",
    "slot-id",
    "slot-description",
    "slot-manufacturer",
    "library-manufacturer",
    "library-description",
    "library-version",
];

/// Where a key is in a PKCS#11 device. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeviceUri {
    pub(super) token: TokenName,
    pub(super) key: KeyName,
    pub(super) pin_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TokenName {
    pub module: PathBuf,
    /// The value that each of [`TOKEN_ATTRIBUTES`] must have.
    pub attributes: Box<[Option<String>; TOKEN_ATTRIBUTES.len()]>,
    pub timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyName {
    pub label: Option<Vec<u8>>,
    pub id: Option<Vec<u8>>,
}

impl DeviceUri {
    pub fn is_one(text: &str) -> bool {
        text.get(..SCHEME.len()).is_some_and(|start| start.eq_ignore_ascii_case(SCHEME))
    }

    /// A relative `pin-source` starts at `folder`.
    pub(crate) fn parse(text: &str, folder: &Path) -> Result<Self, &'static str> {
        let rest = text.get(SCHEME.len()..).filter(|_| Self::is_one(text)).ok_or("not a PKCS#11 URI")?;
        if rest.contains(char::is_control) {
            return Err("a PKCS#11 URI must be on one line");
        }
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (mut path, mut query) = (Attributes::parse(path, ';')?, Attributes::parse(query, '&')?);
        let mut attributes = Box::new(TOKEN_ATTRIBUTES.map(|_| None));
        for (value, name) in attributes.iter_mut().zip(TOKEN_ATTRIBUTES) {
            *value = path.text(name)?;
        }
        let key = KeyName { label: path.0.remove("object"), id: path.0.remove("id") };
        // Tools print a URI for each half of a pair, and either names the pair.
        if path.text("type")?.is_some_and(|kind| kind != "private" && kind != "public") {
            return Err("the URI's `type` must be `private`");
        }
        let (module, pin_source) = (query.text("module-path")?, query.text("pin-source")?);
        let timeout = query.text("x-timeout")?.map_or(Ok(DEFAULT_TIMEOUT), |seconds| timeout(&seconds))?;
        if !(path.0.is_empty() && query.0.is_empty()) {
            return Err("the URI has an unknown attribute. Its form is \
                        pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY&pin-source=FILE");
        }
        if key.label.is_none() && key.id.is_none() {
            return Err("the URI must name its key by `object` or `id`");
        }
        let module = (module.map(PathBuf::from).filter(|module| module.is_absolute()))
            .ok_or("the URI needs `module-path`, the absolute path of the device's library")?;
        let pin_file = pin_source.map(|source| {
            folder.join(source.strip_prefix("file://").or(source.strip_prefix("file:")).unwrap_or(&source))
        });
        Ok(Self { token: TokenName { module, attributes, timeout }, key, pin_file })
    }
}

fn timeout(seconds: &str) -> Result<Duration, &'static str> {
    let seconds = seconds.parse().ok().filter(|seconds| (1..=TIMEOUT_SECONDS_MAX).contains(seconds));
    seconds.map(Duration::from_secs).ok_or("the URI's `x-timeout` must be 1 to 600 seconds")
}

struct Attributes<'a>(BTreeMap<&'a str, Vec<u8>>);

impl<'a> Attributes<'a> {
    fn parse(text: &'a str, separator: char) -> Result<Self, &'static str> {
        // After a wrong separator, it would be part of another attribute's value.
        if text.to_ascii_lowercase().contains("pin-value") {
            return Err(
                "a URI may not hold the PIN: put that in a file, and name the file with `pin-source`",
            );
        }
        let mut attributes = BTreeMap::new();
        for attribute in text.split(separator).filter(|attribute| !attribute.is_empty()) {
            let (name, value) = attribute.split_once('=').ok_or("an attribute of the URI has no `=`")?;
            if attributes.insert(name, percent_decode_str(value).collect()).is_some() {
                return Err("the URI has an attribute twice");
            }
        }
        Ok(Self(attributes))
    }

    fn text(&mut self, name: &str) -> Result<Option<String>, &'static str> {
        self.0
            .remove(name)
            .map(String::from_utf8)
            .transpose()
            .map_err(|_| "the URI has a value that is not UTF-8")
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const URI: &str = "pkcs11:token=Alder%20Bank;id=%01%ff;type=private?module-path=/lib/p11.so&pin-source=file:pin&x-timeout=3";

    fn parse(text: &str) -> Result<DeviceUri, &'static str> {
        DeviceUri::parse(text, Path::new("/keys"))
    }

    #[test]
    fn values_are_decoded_and_the_pin_s_file_is_beside_the_key_s() {
        let DeviceUri { token, key, pin_file } = parse(URI).unwrap();
        assert_eq!((token.attributes[0].as_deref(), token.timeout.as_secs()), (Some("Alder Bank"), 3));
        assert_eq!(key, KeyName { label: None, id: Some(vec![1, 255]) });
        assert_eq!(pin_file, Some("/keys/pin".into()));
        assert_eq!(parse(&URI.replace("file:", "file:///run/")).unwrap().pin_file, Some("/run/pin".into()));
    }

    #[test]
    fn a_uri_that_holds_a_pin_or_could_mean_another_key_is_refused() {
        for (good, bad, words) in [
            ("pin-source", "pin-value", "may not hold the PIN"),
            ("&pin-source", ";PIN-VALUE", "may not hold the PIN"),
            ("token=", "tokn=", "unknown attribute"),
            ("type=private", "id=2", "twice"),
            ("id=%01%ff;", "", "`object` or `id`"),
            ("/lib/", "", "absolute"),
            ("private", "cert", "`type`"),
            ("=3", "=0", "x-timeout"),
        ] {
            assert!(parse(&URI.replace(good, bad)).unwrap_err().contains(words), "{bad}");
        }
    }

    #[test]
    fn a_damaged_uri_is_refused_or_still_names_a_key_and_a_library() {
        let (mut rng, marks) = (StdRng::seed_from_u64(1), Vec::from_iter("%;?&=:é\0 f".chars()));
        for _ in 0..5_000 {
            let damage = |old| if rng.random_ratio(1, 30) { *marks.choose(&mut rng).unwrap() } else { old };
            if let Ok(uri) = parse(&String::from_iter(URI.chars().map(damage))) {
                assert!(uri.token.module.is_absolute() && uri.key.id.is_some());
            }
        }
    }
}
