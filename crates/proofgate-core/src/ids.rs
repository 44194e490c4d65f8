//! Identifiers, digests and public keys.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// The most banks that a setting can count.
pub const MAX_BANK_COUNT: u32 = 1_000_000;

/// Text that is not a valid identifier.
#[derive(Debug, thiserror::Error)]
#[error("expected {expected}, found {found:?}")]
pub struct ParseIdError {
    expected: &'static str,
    found: String,
}

impl ParseIdError {
    pub(crate) fn new(expected: &'static str, found: &str) -> Self {
        let found = found.to_owned();
        Self { expected, found }
    }
}

macro_rules! define_numeric_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_numeric_id!(
    /// A member bank.
    BankId
);
define_numeric_id!(
    /// A coordinator. It names a set of keys, and stays the same when the disk is replaced.
    CoordinatorId
);
define_numeric_id!(
    /// The nodes that one organization runs. They may fail, or be taken over, together.
    SiteId
);

/// Serializes as `Display` text in TOML and JSON, and as `$binary` in the binary encoding.
macro_rules! implement_serde {
    ($name:ident, $binary:ty, $to_binary:expr, $from_binary:expr) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    $to_binary(self).serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?
                        .parse()
                        .map_err(D::Error::custom)
                } else {
                    <$binary>::deserialize(deserializer).map($from_binary)
                }
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

macro_rules! define_byte_array {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                hex::FromHex::from_hex(text)
                    .map(Self)
                    .map_err(|_| ParseIdError::new("64 hexadecimal digits", text))
            }
        }

        implement_serde!($name, [u8; 32], |value: &$name| value.0, $name);
    };
}

define_byte_array!(
    /// A 256-bit hash.
    Digest
);
define_byte_array!(
    /// A sequence of rounds with its own model. It is the `cluster_id` in the statements of those rounds, so no
    /// signature or proof of one task is valid in another. The default task has the id of its cluster.
    TaskId
);
define_byte_array!(
    /// An Ed25519 or X25519 public key.
    PublicKey
);

impl Digest {
    /// Returns the BLAKE3 hash of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// What a certificate permits its holder to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Submits updates and reads models.
    Bank,
    /// Replicates the log and holds subset keys.
    Coordinator,
    /// Stores bodies and serves models.
    Ingest,
    /// Verifies proofs.
    Verifier,
    /// Reads and orders what its [`Grant`](crate::Grant) permits.
    Operator,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 5] = [
        Self::Bank,
        Self::Coordinator,
        Self::Ingest,
        Self::Verifier,
        Self::Operator,
    ];

    /// Returns whether the role belongs to the service, and not to one of its clients.
    pub fn is_node(self) -> bool {
        !matches!(self, Self::Bank | Self::Operator)
    }

    /// Returns the name of the role in lower case.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Bank => "bank",
            Self::Coordinator => "coordinator",
            Self::Ingest => "ingest",
            Self::Verifier => "verifier",
            Self::Operator => "operator",
        }
    }
}

/// The subject of a certificate: a role and an id, written `bank-17`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Principal {
    /// The role.
    pub role: Role,
    /// The id, unique within the role.
    pub id: u32,
}

impl Principal {
    /// Creates a principal.
    pub const fn new(role: Role, id: u32) -> Self {
        Self { role, id }
    }
}

impl From<BankId> for Principal {
    fn from(bank: BankId) -> Self {
        Self::new(Role::Bank, bank.0)
    }
}

impl From<CoordinatorId> for Principal {
    fn from(coordinator: CoordinatorId) -> Self {
        Self::new(Role::Coordinator, coordinator.0)
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{}-{}", self.role.as_str(), self.id))
    }
}

impl FromStr for Principal {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        text.split_once('-')
            .and_then(|(name, id)| {
                let role = Role::ALL.into_iter().find(|role| role.as_str() == name)?;
                Some(Self::new(role, id.parse().ok()?))
            })
            .ok_or_else(|| {
                ParseIdError::new("a role and an id, such as bank-17 or coordinator-1", text)
            })
    }
}

implement_serde!(
    Principal,
    (Role, u32),
    |principal: &Principal| (principal.role, principal.id),
    |(role, id)| Principal::new(role, id)
);

/// Identifies one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubmissionId {
    /// The bank.
    pub bank: BankId,
    /// The digest of the header, which covers the round.
    pub digest: Digest,
}
