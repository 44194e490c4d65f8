//! Export-only HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256) and HKDF-SHA256.
//!
//! Coordinators decapsulate several times per update, so this module runs the key schedule on the
//! X25519 of `aws-lc-rs`. A test compares it with the `hpke` crate, which is slower.

use hkdf::{Hkdf, HkdfExtract};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::primitives::keys::SecretKey;
use crate::primitives::stream::Stream;

pub const EXPORT_CONTEXT: &[u8] = b"proofgate v1 mask seed";

const VERSION_LABEL: &[u8] = b"HPKE-v1";
const KEM_SUITE: &[u8] = b"KEM\x00\x20";
const HPKE_SUITE: &[u8] = b"HPKE\x00\x20\x00\x01\xff\xff";
const BASE_MODE: [u8; 1] = [0];

type Secret = Zeroizing<[u8; 32]>;

/// Returns an encapsulation and its fresh secret, or `None` for a low-order `recipient`.
pub fn encapsulate_secret(
    recipient: &[u8; 32],
    info: &[u8],
    randomness: &mut Stream,
) -> Option<([u8; 32], Secret)> {
    let key_material = Zeroizing::new(randomness.read_bytes::<32>());
    let key = extract_labeled(KEM_SUITE, &[], "dkp_prk", &*key_material);
    let ephemeral = SecretKey::from_bytes(&expand_labeled(KEM_SUITE, &key, "sk", &[]));
    let encapsulation = ephemeral.get_public_key();
    let shared = ephemeral.compute_shared_secret(recipient)?;
    let secret = export_secret(&shared, &encapsulation, recipient, info);
    Some((encapsulation, secret))
}

/// Returns the secret of [`encapsulate_secret`], or `None` for a low-order `encapsulation`.
pub fn decapsulate_secret(
    key: &SecretKey,
    encapsulation: &[u8; 32],
    info: &[u8],
) -> Option<Secret> {
    let shared = key.compute_shared_secret(encapsulation)?;
    Some(export_secret(
        &shared,
        encapsulation,
        &key.get_public_key(),
        info,
    ))
}

/// `ExtractAndExpand`, `KeySchedule` and `Export` of the RFC.
fn export_secret(
    shared: &Secret,
    encapsulation: &[u8; 32],
    recipient: &[u8; 32],
    info: &[u8],
) -> Secret {
    let key = extract_labeled(KEM_SUITE, &[], "eae_prk", &**shared);
    let kem_secret = expand_labeled(
        KEM_SUITE,
        &key,
        "shared_secret",
        &[encapsulation, recipient],
    );
    let psk_id_hash = extract_labeled(HPKE_SUITE, &[], "psk_id_hash", &[]);
    let info_hash = extract_labeled(HPKE_SUITE, &[], "info_hash", info);
    let key = extract_labeled(HPKE_SUITE, &*kem_secret, "secret", &[]);
    let exporter_secret = expand_labeled(
        HPKE_SUITE,
        &key,
        "exp",
        &[&BASE_MODE, &*psk_id_hash, &*info_hash],
    );
    expand_labeled(HPKE_SUITE, &exporter_secret, "sec", &[EXPORT_CONTEXT])
}

fn extract_labeled(suite: &[u8], salt: &[u8], label: &str, key_material: &[u8]) -> Secret {
    let mut extractor = HkdfExtract::<Sha256>::new(Some(salt));
    for part in [VERSION_LABEL, suite, label.as_bytes(), key_material] {
        extractor.input_ikm(part);
    }
    Zeroizing::new(extractor.finalize().0.into())
}

fn expand_labeled(suite: &[u8], key: &Secret, label: &str, info: &[&[u8]]) -> Secret {
    let mut output = Secret::default();
    let prefix = [&32u16.to_be_bytes(), VERSION_LABEL, suite, label.as_bytes()];
    Hkdf::<Sha256>::from_prk(&**key)
        .expect("the key has the length of a SHA-256 digest")
        .expand_multi_info(&[&prefix, info].concat(), &mut *output)
        .expect("the output has the length of a SHA-256 digest");
    output
}
