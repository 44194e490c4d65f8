//! The canonical encoding of an [`Order`].
//!
//! An order without approvals is its first five fields, which stored chains have signed. An order with approvals has
//! [`APPROVALS_TAG`] and the approvals before its operation, where the operation's own tag would be. No [`Operation`]
//! wraps another for this, so code that matches on an operation cannot overlook an approved one.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{
        DeserializeSeed, EnumAccess, IntoDeserializer, VariantAccess, Visitor,
        value::EnumAccessDeserializer,
    },
};

use super::{Approvals, Operation, Order};

/// A variant index that [`Operation`] never reaches.
const APPROVALS_TAG: u32 = 16_383;

/// The last two fields of an [`Order`], owned or borrowed.
struct OrderBody<A, O>(Option<A>, O);

impl Serialize for Order {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let header = (self.cluster_id, self.id, self.previous, self.unix_time_s);
        let body = OrderBody(self.approvals.as_ref(), self.get_signed_operation());
        (header, body).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Order {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ((cluster_id, id, previous, unix_time_s), OrderBody(approvals, operation)) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self {
            cluster_id,
            id,
            previous,
            unix_time_s,
            operation,
            approvals,
            signed_operation: None,
        })
    }
}

impl Serialize for OrderBody<&Approvals, &Operation> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self(None, operation) => operation.serialize(serializer),
            Self(Some(approvals), operation) => {
                let fields = &(approvals, operation);
                serializer.serialize_newtype_variant("OrderBody", APPROVALS_TAG, "Approved", fields)
            }
        }
    }
}

impl<'de> Deserialize<'de> for OrderBody<Approvals, Operation> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("OrderBody", &[], OrderBodyVisitor)
    }
}

struct OrderBodyVisitor;

impl<'de> Visitor<'de> for OrderBodyVisitor {
    type Value = OrderBody<Approvals, Operation>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an operation, with or without approvals")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<Self::Value, A::Error> {
        let (tag, variant) = access.variant()?;
        if tag == APPROVALS_TAG {
            let (approvals, operation) = variant.newtype_variant()?;
            return Ok(OrderBody(Some(approvals), operation));
        }
        let deserializer = EnumAccessDeserializer::new(TaggedVariant(tag, variant));
        Operation::deserialize(deserializer).map(|operation| OrderBody(None, operation))
    }
}

/// A variant whose tag has been read.
struct TaggedVariant<V>(u32, V);

impl<'de, V: VariantAccess<'de>> EnumAccess<'de> for TaggedVariant<V> {
    type Error = V::Error;
    type Variant = V;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, V), V::Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}
