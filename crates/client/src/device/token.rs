//! The calls to a device's library. Any of them may block for ever, so only the device's own thread makes them.

use std::collections::BTreeMap;

use cryptoki::context::Pkcs11;
use cryptoki::error::{Error as LibraryError, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use parking_lot::Mutex;
use switchyard_crypto::{Context, Digest, PublicKey, Signature};

use super::Fault;
use super::library::Library;
use super::pin::{PIN_VARIABLE, Pin};
use super::uri::{KeyName, TOKEN_ATTRIBUTES, TokenName};

const LOCKED: &str = "its PIN is locked, and its security officer must unlock it";

/// Why a PIN is not offered again, by the token's serial number and the PIN.
static BARRED_PINS: Mutex<BTreeMap<(String, Digest), String>> = Mutex::new(BTreeMap::new());

pub struct Token {
    name: TokenName,
    pin: Option<Pin>,
    login: Option<Login>,
}

struct Login {
    /// Those of the library before this login.
    restarts: u64,
    session: Session,
    private_keys: BTreeMap<KeyName, ObjectHandle>,
}

impl Token {
    pub fn new(name: TokenName, pin: Option<Pin>) -> Self {
        Self { name, pin, login: None }
    }

    pub fn public_key(&mut self, key: &KeyName) -> Result<PublicKey, Fault> {
        self.logged_in(|login| {
            login.private_key(key)?;
            let public = login.find(key, ObjectClass::PUBLIC_KEY, "public")?;
            let bytes = match &login.session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
                // Some devices wrap the point in an octet string of DER.
                [Attribute::EcPoint(point)] => point.split_last_chunk().and_then(|(wrapping, bytes)| {
                    matches!(wrapping, [] | [4, 32]).then_some(PublicKey(*bytes))
                }),
                _ => None,
            };
            bytes.ok_or_else(|| Fault::lasting("the key is not an Ed25519 key"))
        })
    }

    pub fn sign(
        &mut self,
        (key, public): &(KeyName, PublicKey),
        context: &Context,
        message: &[u8],
    ) -> Result<Signature, Fault> {
        self.logged_in(|login| {
            let (mechanism, private) =
                (Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure)), login.private_key(key)?);
            let bytes = login.session.sign(&mechanism, private, &context.signed_bytes(message));
            if bytes.is_err() && login.always_asks_for_pin(private) {
                return Err(Fault::lasting(
                    "the key asks for the PIN for each signature: make one without that",
                ));
            }
            (bytes?.try_into().ok().map(Signature))
                .filter(|signature| public.verifies(context, message, signature))
                .ok_or_else(|| Fault::lasting(format!("it has signed with another key than {public}")))
        })
    }

    /// A device that has been away may be found only by a library that has started anew.
    fn logged_in<T>(&mut self, work: impl Fn(&mut Login) -> Result<T, Fault>) -> Result<T, Fault> {
        let library = Library::at(&self.name.module)?;
        match self.in_session(&library, &work) {
            Err(fault) if fault.may_pass && self.login.is_none() => {
                library.restart().and_then(|()| self.in_session(&library, &work))
            }
            result => result,
        }
    }

    /// A device may have ended an idle session or restarted, so what fails in an old session is tried in a new one.
    fn in_session<T>(
        &mut self,
        library: &Library,
        work: impl Fn(&mut Login) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (restarts, calls) = (library.restarts.read(), &library.calls);
        // Its number may now be that of another token's session, which closing it would end.
        std::mem::forget(self.login.take_if(|login| login.restarts != *restarts).map(|login| login.session));
        if let Some(Ok(done)) = self.login.as_mut().map(&work) {
            return Ok(done);
        }
        self.login = None;
        let slot = find_slot(calls, &self.name)?;
        let session = calls.open_ro_session(slot)?;
        log_in(&session, &calls.get_token_info(slot)?, self.pin.as_ref())?;
        work(self.login.insert(Login { restarts: *restarts, session, private_keys: BTreeMap::new() }))
    }
}

impl Login {
    fn private_key(&mut self, key: &KeyName) -> Result<ObjectHandle, Fault> {
        if !self.private_keys.contains_key(key) {
            self.private_keys.insert(key.clone(), self.find(key, ObjectClass::PRIVATE_KEY, "private")?);
        }
        Ok(self.private_keys[key])
    }

    fn always_asks_for_pin(&self, key: ObjectHandle) -> bool {
        let found = self.session.get_attributes(key, &[AttributeType::AlwaysAuthenticate]);
        found.is_ok_and(|found| found == [Attribute::AlwaysAuthenticate(true)])
    }

    fn find(&self, key: &KeyName, class: ObjectClass, half: &str) -> Result<ObjectHandle, Fault> {
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(key.label.clone().map(Attribute::Label));
        template.extend(key.id.clone().map(Attribute::Id));
        match self.session.find_objects(&template)?[..] {
            [only] => Ok(only),
            [] => Err(Fault::lasting(format!("it holds no {half} Ed25519 key that matches the URI"))),
            _ => Err(Fault::lasting(format!("several of its {half} keys match the URI: add the key's `id`"))),
        }
    }
}

/// The PIN must never be offered to a token for which it was not meant, so exactly one must match.
fn find_slot(library: &Pkcs11, name: &TokenName) -> Result<Slot, Fault> {
    let mut matching = Vec::new();
    for slot in library.get_slots_with_initialized_token()? {
        let mut pairs = name.attributes.iter().zip(description(library, slot)?);
        if pairs.all(|(wanted, actual)| wanted.as_ref().is_none_or(|wanted| *wanted == actual)) {
            matching.push(slot);
        }
    }
    match matching[..] {
        [only] => Ok(only),
        [] => Err(Fault::passing("no token that matches the URI is present")),
        _ => Err(Fault::lasting("several tokens match the URI: add `token` or `serial`")),
    }
}

fn description(library: &Pkcs11, slot: Slot) -> Result<[String; TOKEN_ATTRIBUTES.len()], Fault> {
    let (token, reader, module) =
        (library.get_token_info(slot)?, library.get_slot_info(slot)?, library.get_library_info()?);
    Ok([
        token.label(),
        token.manufacturer_id(),
        token.model(),
        token.serial_number(),
        &slot.id().to_string(),
        reader.slot_description(),
        reader.manufacturer_id(),
        module.manufacturer_id(),
        module.library_description(),
        &module.library_version().to_string(),
    ]
    .map(String::from))
}

/// A device locks itself after a few wrong PINs. So a process offers a wrong one only once, and a service that is restarted
/// again and again never uses up the last try.
fn log_in(session: &Session, token: &TokenInfo, pin: Option<&Pin>) -> Result<(), Fault> {
    if token.user_pin_locked() {
        return Err(Fault::lasting(LOCKED));
    }
    if token.user_pin_final_try() {
        return Err(Fault::lasting("one more wrong PIN would lock it: first log in with its maker's tool"));
    }
    if pin.is_none() && !token.protected_authentication_path() {
        let advice = format!("it needs a PIN: name a file with `pin-source`, or set {PIN_VARIABLE}");
        return if token.login_required() { Err(Fault::lasting(advice)) } else { Ok(()) };
    }
    let barred = |why: &str| {
        Fault::lasting(format!(
            "{why}, and is not tried again until this program restarts, since that could lock the device"
        ))
    };
    let (mut pins, attempt) = (BARRED_PINS.lock(), pin.map(|pin| (token.serial_number().into(), pin.digest)));
    if let Some(why) = attempt.as_ref().and_then(|attempt| pins.get(attempt)) {
        return Err(barred(why));
    }
    let why = match session.login(UserType::User, pin.map(|pin| &pin.secret)) {
        Ok(()) | Err(LibraryError::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => return Ok(()),
        Err(LibraryError::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _)) => {
            "the PIN is wrong".into()
        }
        Err(LibraryError::Pkcs11(code, _)) if pin.is_some() && may_blame_pin(code) => {
            format!("the login has failed with {code:?}, so the PIN may be wrong")
        }
        Err(error) => return Err(error.into()),
    };
    let fault = barred(&why);
    pins.extend(attempt.zip(Some(why)));
    Err(fault)
}

/// Some devices give a general error for a wrong PIN, even one that has worked before. Only these say that none was judged.
fn may_blame_pin(code: RvError) -> bool {
    use RvError::*;
    !matches!(
        code,
        DeviceRemoved
            | TokenNotPresent
            | SessionClosed
            | SessionHandleInvalid
            | HostMemory
            | PinLocked
            | PinExpired
    )
}

impl From<LibraryError> for Fault {
    fn from(error: LibraryError) -> Self {
        match error {
            LibraryError::Pkcs11(RvError::PinLocked, _) => Self::lasting(LOCKED),
            LibraryError::Pkcs11(RvError::PinExpired, _) => Self::lasting("its PIN has expired"),
            LibraryError::Pkcs11(RvError::DataLenRange, _) => {
                Self::lasting("it cannot sign so many bytes at once")
            }
            LibraryError::Pkcs11(RvError::KeyFunctionNotPermitted | RvError::MechanismInvalid, _) => {
                Self::lasting("it does not let this key sign with EdDSA")
            }
            // The library's own text for each code is a paragraph of the standard.
            LibraryError::Pkcs11(code, function) => {
                Self::passing(format!("C_{function:?} has failed with {code:?}"))
            }
            error => Self::lasting(error.to_string()),
        }
    }
}
