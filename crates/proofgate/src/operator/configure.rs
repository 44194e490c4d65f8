//! Changes single settings. It works on their TOML form, so it needs no list of the settings.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Error, Operator};
use proofgate_core::{RoundSettings, state::Operation};
use proofgate_model::RULES_VERSION;
use proofgate_proto::read_toml;
use toml::{Table, Value};

use crate::output::print_line;

#[derive(Args)]
pub struct ConfigureOptions {
    /// A TOML file with the keys to change
    #[arg(required_unless_present = "unset_keys")]
    settings: Option<PathBuf>,
    /// Return a key or a whole table to its default before the file is applied, such as training.max_l2_bound; repeatable
    #[arg(long = "unset", value_name = "KEY")]
    unset_keys: Vec<String>,
    /// Only check the values and print what would change. The limits of the model are checked without this option
    #[arg(long)]
    dry_run: bool,
}

impl ConfigureOptions {
    pub fn from_file(path: PathBuf) -> Self {
        Self {
            settings: Some(path),
            unset_keys: Vec::new(),
            dry_run: false,
        }
    }

    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let changes = self.read_changes()?;
        let merge = |old: RoundSettings| {
            merge_settings(&old, &self.unset_keys, changes.clone())
                .map_err(|error| Error::OperationRefused(format!("{error:#}")))
        };
        let result = match self.dry_run {
            true => (operator.preview_settings(merge).await)
                .and_then(|[old, new]| operator.check_settings(&new).map(|()| [old, new])),
            false => operator.change_settings(merge).await,
        };
        let [old, new] = match result {
            Err(error @ Error::OperationRefused(_)) => bail!(
                "{error}\nnothing has changed. A key that the file lacks keeps its value; --unset KEY returns it to its default"
            ),
            result => result?,
        };
        let differences = describe_differences(&old, &new)?;
        differences.iter().try_for_each(print_line)?;
        if let Some(version) = new
            .training
            .version
            .filter(|&version| version < RULES_VERSION)
        {
            tracing::info!(
                "training.version is {version}; set it to {RULES_VERSION} for the latest rules, once every bank has upgraded"
            );
        }
        print_line(match (differences.is_empty(), self.dry_run) {
            (true, _) => "done: configure; no setting changes",
            (false, true) => "dry run: nothing has changed",
            (false, false) => "done: configure, from the next round on",
        })
    }

    /// Returns the settings to propose.
    pub async fn plan(self, operator: &Operator) -> anyhow::Result<RoundSettings> {
        ensure!(
            !self.dry_run,
            "--dry-run cannot be proposed; run it without `propose`"
        );
        let changes = self.read_changes()?;
        let merge = |old: RoundSettings| {
            let mut new = merge_settings(&old, &self.unset_keys, changes.clone())
                .map_err(|error| Error::OperationRefused(format!("{error:#}")))?;
            // Otherwise the next `resume` would need approvals for it.
            new.training.replace_outdated_rules();
            Ok(new)
        };
        let [_, new] = operator.preview_settings(merge).await?;
        operator.check_settings(&new)?;
        Ok(new)
    }

    /// Returns the default settings with the changes, for a new task.
    pub fn apply_to_defaults(&self) -> anyhow::Result<RoundSettings> {
        merge_settings(&RoundSettings::default(), &[], self.read_changes()?)
    }

    fn read_changes(&self) -> anyhow::Result<Table> {
        let Some(path) = &self.settings else {
            return Ok(Table::new());
        };
        // Only parsing the file itself gives errors with line numbers.
        read_toml::<RoundSettings>(path)?;
        let changes: Table = read_toml(path)?;
        ensure!(!changes.is_empty(), "{} has no setting", path.display());
        Ok(changes)
    }
}

/// Returns the operation that selects the latest training rules, if those in force are outdated.
pub async fn plan_rules_version(operator: &Operator) -> anyhow::Result<Option<Operation>> {
    let mut training = operator.get_administration().await?.settings.training;
    if !training.replace_outdated_rules() {
        return Ok(None);
    }
    let options = ConfigureOptions {
        settings: None,
        unset_keys: Vec::new(),
        dry_run: false,
    };
    Ok(Some(Operation::Configure(options.plan(operator).await?)))
}

/// Returns `settings` without `unset_keys`, and with the values in `changes`.
fn merge_settings(
    settings: &RoundSettings,
    unset_keys: &[String],
    changes: Table,
) -> anyhow::Result<RoundSettings> {
    let mut table = Table::try_from(settings)?;
    // Unlike TOML, JSON also has the keys without a value.
    let known_keys = serde_json::to_value(settings)?;
    for key in unset_keys {
        let path = parse_key(key).with_context(|| format!("--unset {key:?} is not a TOML key"))?;
        let known = (path.iter()).try_fold(&known_keys, |value, name| value.get(name));
        // An empty table has no key in either.
        let is_table = || {
            let mut extended = table.clone();
            merge_tables(&mut extended, format!("{key} = {{}}").parse()?);
            anyhow::Ok(extended.try_into::<RoundSettings>()?)
        };
        ensure!(
            known.is_some() || is_table().is_ok(),
            "--unset {key:?} names no setting; `proofgate operator settings` prints them, with --task for a further task, and a key in a table is written as training.bits"
        );
        remove_key(&mut table, &path);
    }
    merge_tables(&mut table, changes);
    let merged: RoundSettings = table.try_into()?;
    let is_outdated = |settings: &RoundSettings| settings.training.clone().replace_outdated_rules();
    ensure!(
        is_outdated(settings) || !is_outdated(&merged),
        "training.version {} would use the block code, which withholds small weights; set it to {RULES_VERSION}, or step_bits to \"exact\"",
        merged.training.get_version()
    );
    Ok(merged)
}

/// Splits a dotted TOML key, whose names may be quoted.
fn parse_key(key: &str) -> Option<Vec<String>> {
    let table = format!("{key} = 0").parse().ok()?;
    let mut paths = list_values(&table).into_keys();
    paths.next().filter(|_| paths.next().is_none())
}

fn remove_key(table: &mut Table, path: &[String]) {
    match path {
        [name] => _ = table.remove(name),
        [name, rest @ ..] if let Some(Value::Table(inner)) = table.get_mut(name) => {
            remove_key(inner, rest)
        }
        _ => {}
    }
}

fn merge_tables(table: &mut Table, changes: Table) {
    for (name, change) in changes {
        match (table.get_mut(&name), change) {
            (Some(Value::Table(inner)), Value::Table(change)) => merge_tables(inner, change),
            (_, change) => _ = table.insert(name, change),
        }
    }
}

/// Lists the values that are not tables, by the names that lead to them.
fn list_values(table: &Table) -> BTreeMap<Vec<String>, String> {
    let mut values = BTreeMap::new();
    for (name, value) in table {
        let inner = match value {
            Value::Table(inner) => list_values(inner),
            value => BTreeMap::from([(Vec::new(), value.to_string())]),
        };
        let prepend_name = |(path, value)| ([vec![name.clone()], path].concat(), value);
        values.extend(inner.into_iter().map(prepend_name));
    }
    values
}

/// Returns one line for each key whose value differs.
pub fn describe_differences(
    old: &RoundSettings,
    new: &RoundSettings,
) -> anyhow::Result<Vec<String>> {
    let old = list_values(&Table::try_from(old)?);
    let new = list_values(&Table::try_from(new)?);
    let paths = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let changed = paths
        .into_iter()
        .filter(|&path| old.get(path) != new.get(path));
    let describe = |path: &Vec<String>| {
        let [old, new] =
            [&old, &new].map(|values| values.get(path).map_or("unset", String::as_str));
        let names = path.iter().map(|name| match parse_key(name) {
            Some(parsed) if parsed == [name.as_str()] => name.clone(),
            _ => Value::from(name.as_str()).to_string(),
        });
        format!("{}: {old} -> {new}", Vec::from_iter(names).join("."))
    };
    Ok(changed.map(describe).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTINGS: &str = "retained_rounds = 5
        [training]
        optimizer = 'fedadam'
        max_l2_bound = 1.0
        metrics = { auc = [0, 1], 'f0.5' = [0, 1] }";

    fn list_differences(unset_keys: &[&str], changes: &str) -> anyhow::Result<Vec<String>> {
        let old = toml::from_str(SETTINGS)?;
        let unset_keys = Vec::from_iter(unset_keys.iter().map(ToString::to_string));
        describe_differences(&old, &merge_settings(&old, &unset_keys, changes.parse()?)?)
    }

    #[test]
    fn only_the_named_keys_change() {
        for (unset_keys, changes, expected) in [
            (&[][..], "[training]", &[][..]),
            (&[], "training.bits = 12", &["training.bits: unset -> 12"]),
            (
                &[],
                "training.metrics.auc = [0, 2]",
                &["training.metrics.auc: [0.0, 1.0] -> [0.0, 2.0]"],
            ),
            (&["retained_rounds"], "", &["retained_rounds: 5 -> 12"]),
            (&["training.bits"], "", &[]),
            (
                &["training.max_l2_bound", "training.metrics.'f0.5'"],
                "training.l2_bound = 2",
                &[
                    "training.l2_bound: unset -> 2.0",
                    "training.max_l2_bound: 1.0 -> unset",
                    "training.metrics.\"f0.5\": [0.0, 1.0] -> unset",
                ],
            ),
            (
                &["training.metrics"],
                "training.metrics.auc = [0, 1]",
                &["training.metrics.\"f0.5\": [0.0, 1.0] -> unset"],
            ),
        ] {
            assert_eq!(list_differences(unset_keys, changes).unwrap(), expected);
        }
    }

    #[test]
    fn the_block_code_cannot_be_selected() {
        for changes in ["version = 3, step_bits = 4", "version = 2"] {
            let error = list_differences(&[], &format!("training = {{ {changes} }}")).unwrap_err();
            assert!(error.to_string().contains("block code"), "{error}");
        }
        list_differences(&[], "training = { version = 2, step_bits = 'exact' }").unwrap();
    }

    #[test]
    fn an_unknown_key_cannot_be_unset() {
        for key in [
            "bits",
            "training.metrics.loss",
            "",
            "duration = 0\ntraining",
        ] {
            let error = list_differences(&[key], "").unwrap_err().to_string();
            assert!(error.starts_with("--unset"), "{error}");
        }
    }
}
