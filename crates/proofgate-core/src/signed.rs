//! Signed statements: by one bank, node or operator, or by a majority of coordinators.

use std::{collections::BTreeMap, sync::LazyLock};

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::{CoordinatorId, Digest, Principal, PublicKey, Violation, encoding};

/// Covers the signatures between their arrival and their last check, in the largest burst.
const SIGNATURE_CACHE_CAPACITY: usize = 1 << 16;

static VALID_SIGNATURES: LazyLock<Cache<blake3::Hash, ()>> =
    LazyLock::new(|| Cache::new(SIGNATURE_CACHE_CAPACITY));

/// A value that can be signed.
pub trait Statement: Serialize {
    /// Separates this statement type and its format version from every other.
    const DOMAIN: &'static str;

    /// Returns the digest that identifies the statement and that signatures cover.
    fn compute_digest(&self) -> Digest {
        Digest::compute(&encoding::encode(&(Self::DOMAIN, self)))
    }
}

/// A signed statement that must not be trusted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    /// A signature does not verify.
    #[error("invalid signature on {domain} for public key {key}")]
    Invalid {
        /// The statement type.
        domain: &'static str,
        /// The key of the claimed signer.
        key: PublicKey,
    },
    /// A signer is not in the committee.
    #[error("coordinator {0} signed but is not a member of the committee")]
    UnknownSigner(CoordinatorId),
    /// Too few coordinators signed.
    #[error("{found} coordinators signed; a majority is {expected}")]
    NoMajority {
        /// The size of a majority.
        expected: usize,
        /// The number of signers.
        found: usize,
    },
    /// The statement belongs to another cluster.
    #[error("the statement is for cluster {found}; expected cluster {expected}")]
    WrongCluster {
        /// The verifier's cluster id.
        expected: Digest,
        /// The statement's cluster id.
        found: Digest,
    },
    /// The statement does not belong to a task of this name in the verifier's cluster.
    #[error("the statement is not for a task {0:?} of this cluster")]
    WrongTask(String),
    /// An announcement is that of a committee of another size than the known one.
    #[error("the announcement has {found} subset keys; the known committee has {expected} subsets")]
    WrongCommitteeSize {
        /// The number of subsets of the known committee.
        expected: usize,
        /// The number of subset keys.
        found: usize,
    },
    /// A receipt's Merkle path does not lead to the signed root.
    #[error("the receipt's Merkle path does not lead to the signed root")]
    InvalidPath,
    /// A committee change does not follow the latest known committee.
    #[error("committee version {0} does not follow the latest known committee")]
    CommitteeOutOfOrder(u32),
}

/// The key of this principal has not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the token with the key of {0} cannot sign")]
pub struct SigningError(pub Principal);

fn verify_signature<T: Statement>(
    digest: Digest,
    key: PublicKey,
    signature: &Signature,
) -> Result<(), SignatureError> {
    VerifyingKey::from_bytes(&key.0)
        .and_then(|verifying_key| verifying_key.verify_strict(&digest.0, signature))
        .map_err(|_| SignatureError::Invalid {
            domain: T::DOMAIN,
            key,
        })
}

/// Memoizes [`verify_signature`]. A coordinator checks the same signature when it receives it, when
/// it applies the command and when it signs the result, and pays only once.
pub(crate) fn verify_signature_once<T: Statement>(
    digest: Digest,
    key: PublicKey,
    signature: &Signature,
) -> Result<(), SignatureError> {
    let entry = hash_signature(digest, key, signature);
    VALID_SIGNATURES.get_or_insert_with(&entry, || verify_signature::<T>(digest, key, signature))
}

fn hash_signature(digest: Digest, key: PublicKey, signature: &Signature) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&digest.0).update(&key.0);
    hasher.update(&signature.to_bytes()).finalize()
}

/// Signs `digest`, and memoizes the signature, which a coordinator meets again in its log.
pub(crate) fn sign_digest(digest: Digest, signing_key: &SigningKey) -> Signature {
    let (signature, key) = (
        signing_key.sign(&digest.0),
        PublicKey(signing_key.verifying_key().to_bytes()),
    );
    VALID_SIGNATURES.insert(hash_signature(digest, key, &signature), ());
    signature
}

/// A statement with the signature of one node or operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The statement.
    pub statement: T,
    /// Who signed it.
    pub signer: Principal,
    /// The signature over the statement's digest.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Signs `statement` as `signer`.
    pub fn sign(statement: T, signer: Principal, signing_key: &SigningKey) -> Self {
        Self {
            signature: sign_digest(statement.compute_digest(), signing_key),
            statement,
            signer,
        }
    }

    /// Does the same with a key that can fail, such as one in a hardware security module.
    pub fn try_sign(
        statement: T,
        signer: Principal,
        key: &(impl Signer<Signature> + ?Sized),
    ) -> Result<Self, SigningError> {
        let signature = key.try_sign(&statement.compute_digest().0);
        Ok(Self {
            signature: signature.map_err(|_| SigningError(signer))?,
            statement,
            signer,
        })
    }

    /// Checks the signature against `key`, which the caller knows to be that of `self.signer`.
    pub fn verify(&self, key: PublicKey) -> Result<(), Violation> {
        verify_signature_once::<T>(self.statement.compute_digest(), key, &self.signature).map_err(
            |_| Violation::InvalidSignature {
                signer: self.signer,
                domain: T::DOMAIN,
            },
        )
    }
}

/// A statement with a bank's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankSigned<T> {
    /// The statement.
    pub statement: T,
    /// The signer's key.
    pub key: PublicKey,
    /// The signature over the statement's digest.
    pub signature: Signature,
}

impl<T: Statement> BankSigned<T> {
    /// Signs `statement` with `signing_key`.
    pub fn sign(statement: T, signing_key: &SigningKey) -> Self {
        let signature = signing_key.sign(&statement.compute_digest().0);
        let key = PublicKey(signing_key.verifying_key().to_bytes());
        Self {
            statement,
            key,
            signature,
        }
    }

    /// Checks the signature against `self.key`. The caller decides whose key that is.
    pub fn verify(&self) -> Result<(), SignatureError> {
        verify_signature_once::<T>(self.statement.compute_digest(), self.key, &self.signature)
    }
}

/// A statement with coordinators' signatures. It is valid once a majority has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed<T> {
    /// The statement.
    pub statement: T,
    /// Signatures over the statement's digest.
    pub signatures: BTreeMap<CoordinatorId, Signature>,
}
