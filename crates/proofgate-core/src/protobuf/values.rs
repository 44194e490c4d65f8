//! The conversions of scalars, collections and canonical encodings.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use ed25519_dalek::Signature;
use proofgate_model::StepBits;
use serde::{Serialize, de::DeserializeOwned};

use super::{Convert, DecodeError};
use crate::{
    BankId, BankSigned, CoordinatorId, Digest, Endorsed, PublicKey, Signed, SiteId, TaskId,
    encoding, schema, signer,
};

/// A signed statement or a part of one. Signatures cover its canonical [`encoding`], which therefore
/// never changes. A `bytes` field holds that encoding.
pub trait Canonical: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Canonical for Signed<T> {}
impl<T: Serialize + DeserializeOwned> Canonical for BankSigned<T> {}
impl<T: Serialize + DeserializeOwned> Canonical for Endorsed<T> {}
impl<T: Canonical> Canonical for Arc<T> {}
impl<T: Canonical> Canonical for Box<T> {}
impl Canonical for crate::AbortReason {}
impl Canonical for crate::Acceptance {}
impl Canonical for crate::Announcement {}
impl Canonical for crate::BankSizes {}
impl Canonical for crate::Certificate {}
impl Canonical for crate::Charter {}
impl Canonical for crate::Committee {}
impl Canonical for crate::Grant {}
impl Canonical for crate::NamedTask {}
impl Canonical for crate::Member {}
impl Canonical for crate::ModelState {}
impl Canonical for crate::Refusal {}
impl Canonical for crate::state::Approvals {}
impl Canonical for crate::state::CheckpointPolicy {}
impl Canonical for crate::state::SignedProposal {}
impl Canonical for signer::Eviction {}
impl Canonical for signer::ReleaseKey {}
impl Canonical for signer::Seal {}
impl Canonical for proofgate_model::RoundReport {}
impl Canonical for proofgate_proof::MaskClaim {}
impl Canonical for proofgate_proof::Projection {}
impl Canonical for Vec<crate::v1::Command> {}

impl<T: Canonical> Convert<T> for Bytes {
    fn from_value(value: &T) -> Self {
        encoding::encode(value).into()
    }

    fn into_value(self) -> Result<T, DecodeError> {
        encoding::decode(&self)
    }
}

/// Implements [`Convert`], one row each. The second closure returns `None` for an invalid field.
macro_rules! convert_values {
    ($($value:ty as $field:ty: $to_field:expr, $to_value:expr;)+) => {
        $(impl Convert<$value> for $field {
            fn from_value(value: &$value) -> Self {
                let convert: fn(&$value) -> Self = $to_field;
                convert(value)
            }

            fn into_value(self) -> Result<$value, DecodeError> {
                let convert: fn(Self) -> Option<$value> = $to_value;
                convert(self).ok_or_else(|| DecodeError::InvalidValue(type_name::<$value>()))
            }
        })+
    };
}

convert_values! {
    bool as bool: Clone::clone, Some;
    u32 as u32: Clone::clone, Some;
    u64 as u64: Clone::clone, Some;
    f64 as f64: Clone::clone, Some;
    String as String: Clone::clone, Some;
    Bytes as Bytes: Clone::clone, Some;
    u8 as u32: |&value| value.into(), |field| field.try_into().ok();
    StepBits as u32:
        |step| step.to_bits().unwrap_or(0).into(),
        |field| field.try_into().ok().map(|bits| StepBits::from_bits((bits > 0).then_some(bits)));
    usize as u64: |&value| value as u64, |field| field.try_into().ok();
    [f64; 2] as Vec<f64>: |value| value.to_vec(), |field| field.try_into().ok();
    BankId as u32: |id| id.0, |field| Some(BankId(field));
    CoordinatorId as u32: |id| id.0, |field| Some(CoordinatorId(field));
    SiteId as u32: |id| id.0, |field| Some(SiteId(field));
    Digest as Bytes: |digest| Bytes::copy_from_slice(&digest.0), |field| field[..].try_into().ok().map(Digest);
    TaskId as Bytes: |task| Bytes::copy_from_slice(&task.0), |field| field[..].try_into().ok().map(TaskId);
    PublicKey as Bytes: |key| Bytes::copy_from_slice(&key.0), |field| field[..].try_into().ok().map(PublicKey);
    Signature as Bytes: |signature| Bytes::copy_from_slice(&signature.to_bytes()), |field| Signature::from_slice(&field).ok();
    Duration as schema::Duration:
        |value| schema::Duration { seconds: value.as_secs(), nanoseconds: value.subsec_nanos() },
        |field| (field.nanoseconds < 1_000_000_000).then(|| Duration::new(field.seconds, field.nanoseconds));
}

impl<T, P: Convert<T>> Convert<Option<T>> for Option<P> {
    fn from_value(value: &Option<T>) -> Self {
        value.as_ref().map(P::from_value)
    }

    fn into_value(self) -> Result<Option<T>, DecodeError> {
        self.map(P::into_value).transpose()
    }
}

macro_rules! convert_collections {
    ($($collection:ident $(: $bound:path)?),+) => {
        $(impl<T $(: $bound)?, P: Convert<T>> Convert<$collection<T>> for Vec<P> {
            fn from_value(values: &$collection<T>) -> Self {
                values.iter().map(P::from_value).collect()
            }

            fn into_value(self) -> Result<$collection<T>, DecodeError> {
                self.into_iter().map(P::into_value).collect()
            }
        })+
    };
}

convert_collections!(Vec, VecDeque, BTreeSet: Ord);

impl<T, P: Convert<T>> Convert<Arc<Vec<T>>> for Vec<P> {
    fn from_value(values: &Arc<Vec<T>>) -> Self {
        Self::from_value(values.as_ref())
    }

    fn into_value(self) -> Result<Arc<Vec<T>>, DecodeError> {
        Convert::<Vec<T>>::into_value(self).map(Arc::new)
    }
}

impl<K: Clone + Ord, V: Clone, P: Convert<(K, V)>> Convert<BTreeMap<K, V>> for Vec<P> {
    fn from_value(map: &BTreeMap<K, V>) -> Self {
        let convert_entry = |(key, value): (&K, &V)| P::from_value(&(key.clone(), value.clone()));
        map.iter().map(convert_entry).collect()
    }

    fn into_value(self) -> Result<BTreeMap<K, V>, DecodeError> {
        self.into_iter().map(P::into_value).collect()
    }
}
