//! How a query is attached to its task: as its JSON, and the number of the round from which on it is asked.
//!
//! The operators' chain keeps every attachment. So a long list of cuts is a setting of its own, named by its digest, which
//! later trainings use again. The JSON has an empty list in its place.

use std::collections::BTreeMap;

use proofgate_core::{
    Digest,
    state::{AttachmentChange, Operation, OperationError},
};
use proofgate_query::{Feature, Query, QueryError, Subject};

use crate::{Attachments, SettingValue};

const QUERY_SETTING: &str = "query";
const ROUND_SETTING: &str = "query_round";
/// The digests of the cuts that the JSON lacks, in the order of the features.
const DIGESTS_SETTING: &str = "query_cuts";
const CUTS_PREFIX: &str = "cuts-";
const MAX_INLINE_CUT_COUNT: usize = 4;

/// A query in the operators' chain.
pub(crate) struct AttachedQuery<'a> {
    json: &'a str,
    digests: &'a str,
    pub first_round: u64,
}

impl<'a> AttachedQuery<'a> {
    fn from_settings(get_setting: impl Fn(&str) -> Option<&'a SettingValue>) -> Option<Self> {
        let get_text = |name| match get_setting(name)? {
            SettingValue::Text(text) => Some(&text[..]),
            _ => None,
        };
        let &SettingValue::Integer(first_round @ 1..) = get_setting(ROUND_SETTING)? else {
            return None;
        };
        Some(Self {
            json: get_text(QUERY_SETTING)?,
            digests: get_text(DIGESTS_SETTING).unwrap_or(""),
            first_round: first_round as u64,
        })
    }

    pub fn from_attachments(attachments: &'a Attachments) -> Option<Self> {
        Self::from_settings(|name| attachments.settings.get(name))
    }

    pub fn from_operation(operation: &'a Operation) -> Option<Self> {
        let settings = &operation.find_attachment_change()?.settings;
        Self::from_settings(|name| settings.get(name)?.as_ref())
    }

    /// Returns one of the [`list_query_keys`] of the query.
    pub fn compute_key(&self) -> Digest {
        Digest::compute([self.json, self.digests].concat().as_bytes())
    }

    /// Parses and validates the query, whose cuts are in `attachments`.
    pub fn read_query(&self, attachments: &Attachments) -> Result<Query, QueryError> {
        let mut query: Query = parse_json(self.json)?;
        let features = list_features(&mut query).iter_mut();
        for (feature, digest) in
            (features.filter(|it| it.cuts.is_empty())).zip(self.digests.split(' '))
        {
            let name = format!("{CUTS_PREFIX}{digest}");
            let Some(SettingValue::Text(cuts)) = attachments.settings.get(&name) else {
                return Err(QueryError(format!(
                    "the query needs the setting {name:?}, which is not attached"
                )));
            };
            feature.cuts = parse_json(cuts)?;
        }
        query.count_coordinates().map(|_| query)
    }
}

fn parse_json<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, QueryError> {
    serde_json::from_str(text).map_err(|it| QueryError(format!("the query is malformed: {it}")))
}

fn list_features(query: &mut Query) -> &mut [Feature] {
    match &mut query.subject {
        Subject::Trees(trees) => &mut trees.features,
        _ => &mut [],
    }
}

/// Returns the JSON of `query` without its long cuts, their digests, and their settings.
fn split_query(query: &Query) -> (String, String, BTreeMap<String, SettingValue>) {
    let (mut query, mut digests, mut settings) = (query.clone(), Vec::new(), BTreeMap::new());
    let features = list_features(&mut query).iter_mut();
    for feature in features.filter(|it| it.cuts.len() > MAX_INLINE_CUT_COUNT) {
        let cuts =
            serde_json::to_string(&std::mem::take(&mut feature.cuts)).expect("it has no key");
        let digest = format!("{:.16}", Digest::compute(cuts.as_bytes()));
        settings.insert(format!("{CUTS_PREFIX}{digest}"), SettingValue::Text(cuts));
        digests.push(digest);
    }
    let json = String::from_utf8(query.to_json()).expect("JSON is UTF-8");
    (json, digests.join(" "), settings)
}

/// Lists the keys of `query` as it is attached now, and as release 0.5 has attached it, with all cuts in its JSON.
pub(crate) fn list_query_keys(query: &Query) -> [Digest; 2] {
    let (json, digests, _) = split_query(query);
    [(json + &digests).into_bytes(), query.to_json()].map(|bytes| Digest::compute(&bytes))
}

/// Returns the change of `attached` that makes `round` ask `query`.
pub(crate) fn create_attachment(
    query: &Query,
    round: u64,
    attached: &Attachments,
) -> Result<AttachmentChange, OperationError> {
    let (json, digests, cuts) = split_query(query);
    let settings = [
        (QUERY_SETTING, Some(SettingValue::Text(json))),
        (ROUND_SETTING, Some(SettingValue::Integer(round as i64))),
        (
            DIGESTS_SETTING,
            (!digests.is_empty()).then_some(SettingValue::Text(digests)),
        ),
    ];
    let mut change = AttachmentChange {
        settings: settings.map(|(name, value)| (name.into(), value)).into(),
        ..AttachmentChange::default()
    };
    let new_cuts =
        (cuts.iter()).filter(|&(name, value)| attached.settings.get(name) != Some(value));
    (change.settings).extend(new_cuts.map(|(name, value)| (name.clone(), Some(value.clone()))));
    // The cuts of earlier trainings stay until the task needs their space.
    if change.validate(attached.clone()).is_err() {
        let unused = (attached.settings.keys())
            .filter(|it| it.starts_with(CUTS_PREFIX) && !cuts.contains_key(*it));
        change
            .settings
            .extend(unused.map(|name| (name.clone(), None)));
    }
    change.validate(attached.clone()).map(|()| change)
}

#[cfg(test)]
mod tests {
    use proofgate_core::encoding::count_bytes;

    use super::*;

    /// It has 100 features of 255 bins, from `first_index` on, and one with a single cut.
    fn create_query(learning_rate: f64, first_index: usize) -> Query {
        let features = (first_index..first_index + 100).map(|index| {
            format!(
                "{{ name = \"x{index}\", range = [0.01, {}], bin_count = 255 }}, ",
                index + 1
            )
        });
        let features = String::from_iter(features) + "{ name = \"z\", cuts = [0.1] }";
        Query::parse_trees(&format!(
            "label = \"y\"\nlearning_rate = {learning_rate}\nfeatures = [{features}]"
        ))
        .unwrap()
    }

    /// Attaches `query`, checks that it is read back, and returns the length of the change.
    fn attach_query(query: &Query, attached: &mut Attachments) -> usize {
        let operation = Operation::Attach(create_attachment(query, 7, attached).unwrap());
        attached.apply_operation(&operation);
        let found = AttachedQuery::from_attachments(attached).unwrap();
        assert_eq!(found.read_query(attached).as_ref(), Ok(query));
        assert_eq!(found.compute_key(), list_query_keys(query)[0]);
        count_bytes(&operation)
    }

    #[test]
    fn later_trainings_attach_only_their_new_cuts() {
        let attached = &mut Attachments::default();
        assert!(attach_query(&create_query(0.1, 0), attached) > 200_000);
        assert!(attach_query(&create_query(0.2, 0), attached) < 5_000);
        assert!(attach_query(&create_query(0.2, 1), attached) < 8_000);
        // These have more than a task can have at once.
        for index in 1..6 {
            attach_query(&create_query(0.1, 100 * index), attached);
        }
        attach_query(
            &Query::parse_stats("columns.x.range = [0, 1]").unwrap(),
            attached,
        );
    }

    #[test]
    fn query_with_all_cuts_in_its_json_is_read() {
        let query = create_query(0.1, 0);
        let json = SettingValue::Text(String::from_utf8(query.to_json()).unwrap());
        let attached = Attachments {
            settings: [
                ("query".into(), json),
                ("query_round".into(), SettingValue::Integer(1)),
            ]
            .into(),
            ..Attachments::default()
        };
        let found = AttachedQuery::from_attachments(&attached).unwrap();
        assert!(list_query_keys(&query).contains(&found.compute_key()));
        assert_eq!(found.read_query(&attached), Ok(query));
    }
}
