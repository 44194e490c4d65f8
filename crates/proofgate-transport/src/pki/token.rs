//! An Ed25519 key in a PKCS#11 token, such as a hardware security module, named by an RFC 7512 URI.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    env,
    path::Path,
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    slot::Slot,
    types::AuthPin,
};
use ed25519_dalek::{Signature, VerifyingKey};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

use super::encoding::read_text;

pub(super) const URI_SCHEME: &str = "pkcs11:";
const PIN_VARIABLE: &str = "PROOFGATE_PKCS11_PIN";
const PATH_ATTRIBUTES: [&str; 7] = [
    "token",
    "serial",
    "manufacturer",
    "model",
    "object",
    "id",
    "type",
];
const QUERY_ATTRIBUTES: [&str; 2] = ["module-path", "pin-source"];
/// The DER of the object identifier 1.3.101.112.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// Why a key in a token cannot be used. No message has a PIN.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TokenError {
    #[error("expected a URI such as pkcs11:token=NAME;object=LABEL?module-path=LIBRARY: {0}")]
    InvalidUri(String),
    #[error("cannot load the PKCS#11 module {0}: {1}")]
    Module(String, Error),
    #[error("the URI matches {0} tokens; expected 1")]
    TokenCount(usize),
    #[error("the URI matches {0} Ed25519 {1} keys in the token; expected 1")]
    KeyCount(usize, &'static str),
    #[error("the token needs a PIN; set {PIN_VARIABLE}, or add pin-source=FILE to the URI's query")]
    MissingPin,
    #[error("cannot read the PIN from {0}: {1}")]
    PinFile(String, std::io::Error),
    #[error("the token has refused the PIN; further attempts may lock it")]
    WrongPin,
    #[error("the key in the token is not an Ed25519 key, or its public and private parts differ")]
    InvalidKey,
    #[error("the URI now matches another key than the one that this process has opened")]
    ChangedKey,
    #[error("the token has failed: {0}")]
    Token(#[from] Error),
}

/// The percent-decoded attributes of a URI.
struct TokenUri(BTreeMap<&'static str, Vec<u8>>);

impl TokenUri {
    /// An attribute that is ignored could select another key, so an unknown one is an error.
    fn parse(text: &str) -> Result<Self, TokenError> {
        let invalid = |cause: &str| TokenError::InvalidUri(cause.into());
        let rest = (text.trim().strip_prefix(URI_SCHEME)).ok_or(invalid("the scheme differs"))?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let mut attributes = BTreeMap::new();
        for (part, separator, names) in [
            (path, ';', &PATH_ATTRIBUTES[..]),
            (query, '&', &QUERY_ATTRIBUTES),
        ] {
            for attribute in part.split(separator).filter(|it| !it.is_empty()) {
                let (name, value) =
                    (attribute.split_once('=')).ok_or(invalid("an attribute has no value"))?;
                let Some(&name) = names.iter().find(|&&known| known == name) else {
                    let names = names.join(", ");
                    return Err(invalid(&format!("{name:?} is not one of {names}")));
                };
                if (attributes.insert(name, percent_decode_str(value).collect())).is_some() {
                    return Err(invalid(&format!("{name} occurs twice")));
                }
            }
        }
        if !attributes.contains_key("module-path") {
            return Err(invalid("module-path is missing"));
        }
        if !attributes.contains_key("object") && !attributes.contains_key("id") {
            return Err(invalid("object or id is missing"));
        }
        Ok(Self(attributes))
    }

    fn get_text(&self, name: &str) -> Option<String> {
        Some(String::from_utf8_lossy(self.0.get(name)?).into_owned())
    }

    fn open_module(&self) -> Result<Pkcs11, TokenError> {
        // A module may run threads until `C_Finalize`, so it is never unloaded.
        static MODULES: Mutex<BTreeMap<String, Pkcs11>> = Mutex::new(BTreeMap::new());
        let (path, mut modules) = (
            self.get_text("module-path").unwrap_or_default(),
            MODULES.lock(),
        );
        let mut load = || match modules.entry(path.clone()) {
            Entry::Occupied(entry) => Ok(entry.get().clone()),
            Entry::Vacant(entry) => Ok(entry.insert(Pkcs11::new(&path)?).clone()),
        };
        let initialize = |module: Pkcs11| match module
            .initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK))
        {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(module),
            Err(error) => Err(error),
        };
        (load().and_then(initialize)).map_err(|error| TokenError::Module(path, error))
    }

    fn find_slot(&self, module: &Pkcs11) -> Result<Slot, TokenError> {
        let mut slots = Vec::new();
        for slot in module.get_slots_with_initialized_token()? {
            let token = module.get_token_info(slot)?;
            let values = [
                ("token", token.label()),
                ("serial", token.serial_number()),
                ("manufacturer", token.manufacturer_id()),
                ("model", token.model()),
            ];
            let is_match =
                |(name, value): (_, &str)| self.get_text(name).is_none_or(|it| it == value);
            slots.extend(values.into_iter().all(is_match).then_some(slot));
        }
        match slots[..] {
            [slot] => Ok(slot),
            _ => Err(TokenError::TokenCount(slots.len())),
        }
    }

    fn read_pin(&self) -> Result<Option<AuthPin>, TokenError> {
        let Some(source) = self.get_text("pin-source") else {
            return Ok(env::var(PIN_VARIABLE).ok().map(AuthPin::from));
        };
        let text = read_text(Path::new(source.strip_prefix("file:").unwrap_or(&source)));
        let text = Zeroizing::new(text.map_err(|error| TokenError::PinFile(source, error))?);
        Ok(Some(text.trim_end_matches(['\r', '\n']).into()))
    }

    fn open_session(&self, is_writable: bool) -> Result<Session, TokenError> {
        let module = self.open_module()?;
        let slot = self.find_slot(&module)?;
        let (token, pin) = (module.get_token_info(slot)?, self.read_pin()?);
        let session = match is_writable {
            true => module.open_rw_session(slot)?,
            false => module.open_ro_session(slot)?,
        };
        match pin {
            None if !token.login_required() => return Ok(session),
            None if !token.protected_authentication_path() => return Err(TokenError::MissingPin),
            _ => {}
        }
        match session.login(UserType::User, pin.as_ref()) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => Err(TokenError::WrongPin),
            Err(error) => Err(error.into()),
        }
    }

    /// Lists the label and the id, followed by `others`.
    fn list_attributes(&self, others: impl IntoIterator<Item = Attribute>) -> Vec<Attribute> {
        let label = self.0.get("object").cloned().map(Attribute::Label);
        let id = self.0.get("id").cloned().map(Attribute::Id);
        label.into_iter().chain(id).chain(others).collect()
    }
}

/// A private key that never leaves its token.
pub(crate) struct TokenKey {
    uri: TokenUri,
    access: Mutex<KeyAccess>,
    public_key: VerifyingKey,
}

enum KeyAccess {
    Open(Session, ObjectHandle),
    /// The token has failed, and the next signature opens another session.
    Lost,
    /// A further attempt could lock the token.
    PinRefused,
}

impl TokenKey {
    /// Finds the key of `uri`, and checks that it can sign.
    pub fn open(uri: &str) -> Result<Self, TokenError> {
        let uri = TokenUri::parse(uri)?;
        let session = uri.open_session(false)?;
        Self::from_session(uri, session)
    }

    /// Does the same, but first generates a key that cannot be extracted, if the token has no object of that name.
    pub fn open_or_generate(uri: &str) -> Result<Self, TokenError> {
        let uri = TokenUri::parse(uri)?;
        let session = uri.open_session(false)?;
        if session.find_objects(&uri.list_attributes([]))?.is_empty() {
            let public = uri.list_attributes([
                Attribute::Token(true),
                Attribute::Verify(true),
                Attribute::EcParams(ED25519_PARAMETERS.into()),
            ]);
            let private = uri.list_attributes([
                Attribute::Token(true),
                Attribute::Private(true),
                Attribute::Sensitive(true),
                Attribute::Extractable(false),
                Attribute::Sign(true),
            ]);
            let mechanism = Mechanism::EccEdwardsKeyPairGen;
            (uri.open_session(true)?).generate_key_pair(&mechanism, &public, &private)?;
        }
        Self::from_session(uri, session)
    }

    fn from_session(uri: TokenUri, session: Session) -> Result<Self, TokenError> {
        let (handle, public_key) = Self::find_key(&uri, &session)?;
        let access = Mutex::new(KeyAccess::Open(session, handle));
        let key = Self {
            uri,
            access,
            public_key,
        };
        key.sign_message(b"proofgate/key-check/v1").map(|_| key)
    }

    fn find_key(
        uri: &TokenUri,
        session: &Session,
    ) -> Result<(ObjectHandle, VerifyingKey), TokenError> {
        let find_object = |class, name| {
            let template = [
                Attribute::Class(class),
                Attribute::KeyType(KeyType::EC_EDWARDS),
            ];
            match session.find_objects(&uri.list_attributes(template))?[..] {
                [handle] => Ok(handle),
                ref handles => Err(TokenError::KeyCount(handles.len(), name)),
            }
        };
        let handle = find_object(ObjectClass::PRIVATE_KEY, "private")?;
        let public_handle = find_object(ObjectClass::PUBLIC_KEY, "public")?;
        let attributes = session.get_attributes(public_handle, &[AttributeType::EcPoint])?;
        let public_key = match &attributes[..] {
            // PKCS#11 3.0 wraps the 32 bytes in a DER string, and 3.1 does not.
            [Attribute::EcPoint(point)] if point.len() <= 34 => point.last_chunk(),
            _ => None,
        };
        let public_key = public_key.and_then(|bytes| VerifyingKey::from_bytes(bytes).ok());
        Ok((handle, public_key.ok_or(TokenError::InvalidKey)?))
    }

    pub fn get_public_key(&self) -> &VerifyingKey {
        &self.public_key
    }

    /// Returns a signature on `message` that verifies. A token that is reset or removed ends its sessions, so a failure
    /// opens another.
    pub fn sign_message(&self, message: &[u8]) -> Result<Signature, TokenError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Ed25519));
        let mut access = self.access.lock();
        let signed = match &*access {
            KeyAccess::Open(session, handle) => session.sign(&mechanism, *handle, message).ok(),
            KeyAccess::Lost => None,
            KeyAccess::PinRefused => return Err(TokenError::WrongPin),
        };
        let bytes = match signed {
            Some(bytes) => bytes,
            None => {
                // The token may give the next session the number of this one, so this one is closed first.
                *access = KeyAccess::Lost;
                let session = self.uri.open_session(false).inspect_err(|error| {
                    if matches!(error, TokenError::WrongPin) {
                        *access = KeyAccess::PinRefused;
                    }
                })?;
                let (handle, public_key) = Self::find_key(&self.uri, &session)?;
                if public_key != self.public_key {
                    return Err(TokenError::ChangedKey);
                }
                let bytes = session.sign(&mechanism, handle, message)?;
                *access = KeyAccess::Open(session, handle);
                bytes
            }
        };
        (Signature::from_slice(&bytes).ok())
            .filter(|signature| self.public_key.verify_strict(message, signature).is_ok())
            .ok_or(TokenError::InvalidKey)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uri_is_decoded_or_refused_without_its_pin() {
        let uri = TokenUri::parse("pkcs11:token=a%20b;id=%01%ff?module-path=/m.so\r\n").unwrap();
        assert_eq!(uri.get_text("token").unwrap(), "a b");
        assert_eq!(uri.get_text("module-path").unwrap(), "/m.so");
        assert_eq!(uri.0["id"], [1, 255]);
        for (text, expected) in [
            ("key.pem", "the scheme differs"),
            ("pkcs11:object=a", "module-path is missing"),
            ("pkcs11:token=a?module-path=m", "object or id is missing"),
            ("pkcs11:object=a;object=b?module-path=m", "occurs twice"),
            (
                "pkcs11:object=a;slot-id=1?module-path=m",
                "\"slot-id\" is not",
            ),
            ("pkcs11:object=a?module-path=m&pin-value=4711", "pin-source"),
            ("pkcs11:object=a?4711", "has no value"),
        ] {
            let message = TokenUri::parse(text).err().unwrap().to_string();
            assert!(
                message.contains(expected) && !message.contains("4711"),
                "{message}"
            );
        }
    }
}
