//! The settings and the files that the admins attach to a task, for its banks' own code. The service interprets none.
//!
//! An order holds only a change, so a new learning rate does not repeat the files in the operators' chain.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ClusterState, Operation, OperationError, OperatorChain};
use crate::{Digest, encoding::count_bytes};

/// The limit on the attachments of a task at one time.
const MAX_ATTACHED_BYTES: usize = 1 << 20;
/// The limit on all changes in a cluster. The operators' chain keeps every one, and each coordinator's identity directory holds it.
const MAX_TOTAL_CHANGE_BYTES: usize = 8 << 20;
const MAX_NAME_BYTES: usize = 128;

/// The value of an attached setting. These are the types of a configuration in Flower.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant is named after its type")]
pub enum SettingValue {
    Boolean(bool),
    Integer(i64),
    /// It is finite.
    Float(f64),
    Text(String),
}

/// What is attached to a task, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Attachments {
    /// Values such as a learning rate.
    pub settings: BTreeMap<String, SettingValue>,
    /// Files such as a feature schema. No name is a path.
    pub files: BTreeMap<String, Bytes>,
}

/// Sets each of the named attachments, or removes it with `None`. The others stay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttachmentChange {
    /// The settings to change.
    pub settings: BTreeMap<String, Option<SettingValue>>,
    /// The files to change.
    pub files: BTreeMap<String, Option<Bytes>>,
}

impl Attachments {
    /// Applies `operation` if it changes the attachments.
    pub fn apply_operation(&mut self, operation: &Operation) {
        fn apply<T: Clone>(
            values: &mut BTreeMap<String, T>,
            changes: &BTreeMap<String, Option<T>>,
        ) {
            for (name, change) in changes {
                match change {
                    Some(value) => values.insert(name.clone(), value.clone()),
                    None => values.remove(name),
                };
            }
        }
        if let Some(change) = operation.find_attachment_change() {
            apply(&mut self.settings, &change.settings);
            apply(&mut self.files, &change.files);
        }
    }
}

impl From<Attachments> for AttachmentChange {
    fn from(Attachments { settings, files }: Attachments) -> Self {
        Self {
            settings: settings
                .into_iter()
                .map(|(name, it)| (name, Some(it)))
                .collect(),
            files: files
                .into_iter()
                .map(|(name, it)| (name, Some(it)))
                .collect(),
        }
    }
}

impl AttachmentChange {
    /// Checks the names and the values, and that the result of this change of `attached` is within the limit.
    pub fn validate(&self, mut attached: Attachments) -> Result<(), OperationError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        for name in self.settings.keys().chain(self.files.keys()) {
            if !(1..=MAX_NAME_BYTES).contains(&name.len())
                || name.starts_with('.')
                || !name.bytes().all(is_allowed)
            {
                let name = name.chars().take(MAX_NAME_BYTES + 1).collect();
                return Err(OperationError::InvalidAttachmentName(name));
            }
        }
        for (name, value) in &self.settings {
            if matches!(value, Some(SettingValue::Float(value)) if !value.is_finite()) {
                return Err(OperationError::NonFiniteSetting(name.clone()));
            }
        }
        attached.apply_operation(&Operation::Attach(self.clone()));
        match count_bytes(&attached) {
            ..=MAX_ATTACHED_BYTES => Ok(()),
            length => Err(OperationError::AttachmentsTooLong {
                length,
                limit: MAX_ATTACHED_BYTES,
            }),
        }
    }

    /// Describes the change of each attachment.
    pub fn list_descriptions(&self) -> impl Iterator<Item = String> {
        let settings = self.settings.iter().map(|(name, value)| match value {
            Some(value) => format!("{name} = {}", toml::Value::from(value.clone())),
            None => format!("no setting {name}"),
        });
        settings.chain(self.files.iter().map(|(name, bytes)| match bytes {
            Some(bytes) => format!(
                "file {name} of {} bytes with hash {}",
                bytes.len(),
                Digest::compute(bytes)
            ),
            None => format!("no file {name}"),
        }))
    }

    /// Returns whether this and `other` change one attachment.
    pub(super) fn overlaps(&self, other: &Self) -> bool {
        self.settings
            .keys()
            .any(|name| other.settings.contains_key(name))
            || self.files.keys().any(|name| other.files.contains_key(name))
    }
}

impl OperatorChain {
    /// Returns the attachments of the task whose view this is.
    pub fn derive_attachments(&self) -> Attachments {
        let mut attachments = Attachments::default();
        (self.orders.iter())
            .for_each(|order| attachments.apply_operation(&order.statement.operation));
        attachments
    }
}

impl ClusterState {
    pub(super) fn check_attachments(
        &self,
        change: &AttachmentChange,
    ) -> Result<(), OperationError> {
        let chain = &self.operator_chain;
        change.validate(chain.derive_attachments())?;
        let earlier = chain.orders.iter().filter_map(|order| {
            (order.statement.get_signed_operation().split_task().1).find_attachment_change()
        });
        match earlier.chain([change]).map(count_bytes).sum() {
            ..=MAX_TOTAL_CHANGE_BYTES => Ok(()),
            _ => Err(OperationError::AttachmentQuotaExceeded(
                MAX_TOTAL_CHANGE_BYTES,
            )),
        }
    }
}

impl From<SettingValue> for toml::Value {
    fn from(value: SettingValue) -> Self {
        match value {
            SettingValue::Boolean(value) => value.into(),
            SettingValue::Integer(value) => value.into(),
            SettingValue::Float(value) => value.into(),
            SettingValue::Text(value) => value.into(),
        }
    }
}
