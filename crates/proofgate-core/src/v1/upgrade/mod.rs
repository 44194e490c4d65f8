//! Converts version-1 values to the current types.

mod clock;
mod ledger;
mod refusal;
mod round;
mod settings;
mod state;
mod statements;

use std::{collections::BTreeMap, sync::Arc};

use crate::{BankSigned, Endorsed};

/// A version-1 value. A signed statement keeps its digest, so its signatures stay valid.
pub trait Upgrade {
    /// The current type.
    type Current;

    /// Converts the value.
    fn upgrade(self) -> Self::Current;
}

impl<T: Upgrade> Upgrade for Option<T> {
    type Current = Option<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade> Upgrade for Vec<T> {
    type Current = Vec<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(T::upgrade).collect()
    }
}

impl<K: Ord, T: Upgrade> Upgrade for BTreeMap<K, T> {
    type Current = BTreeMap<K, T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter()
            .map(|(key, value)| (key, value.upgrade()))
            .collect()
    }
}

impl<T: Upgrade + Clone> Upgrade for Arc<T> {
    type Current = Arc<T::Current>;

    fn upgrade(self) -> Self::Current {
        Arc::new(Arc::unwrap_or_clone(self).upgrade())
    }
}

impl<T: Upgrade> Upgrade for Endorsed<T> {
    type Current = Endorsed<T::Current>;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            signatures: self.signatures,
            statement: self.statement.upgrade(),
        }
    }
}

impl<T: Upgrade> Upgrade for BankSigned<T> {
    type Current = BankSigned<T::Current>;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            key: self.key,
            signature: self.signature,
            statement: self.statement.upgrade(),
        }
    }
}
