//! Attaches settings and files to a task, and reads those of a round.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Attachments, Operator, SettingValue};
use proofgate_core::{
    state::{AttachmentChange, Operation},
    text::escape_text,
};
use toml::Value;

use crate::{
    client_options::ClientOptions,
    files::{read_bytes, write_file},
    output::{print_json, print_line},
};

/// What `operator attach` and `operator task create` attach.
#[derive(Args)]
pub struct AttachedValues {
    /// A setting for the banks' code, such as learning_rate=0.01. The value is a number, true, false or a text; repeatable
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_setting)]
    attached_settings: Vec<(String, SettingValue)>,
    /// A file for the banks' code, such as a feature schema, which they get under its file name; repeatable
    #[arg(long = "file", value_name = "FILE")]
    attached_files: Vec<PathBuf>,
}

#[derive(Args)]
pub struct AttachOptions {
    #[command(flatten)]
    values: AttachedValues,
    /// Remove the setting or the file of this name; repeatable
    #[arg(long = "remove", value_name = "NAME")]
    removed_names: Vec<String>,
}

#[derive(Args)]
pub struct ReadOptions {
    /// A retained round [default: the one in progress, or else the next, which it waits for]
    #[arg(long)]
    round: Option<u64>,
    /// Write the files to this directory
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

/// Reads the value as TOML. Any other that starts with a letter or a slash is a text, so `0,01` is an error.
fn parse_setting(text: &str) -> anyhow::Result<(String, SettingValue)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let value = match value.parse() {
        Ok(Value::Boolean(value)) => SettingValue::Boolean(value),
        Ok(Value::Integer(value)) => SettingValue::Integer(value),
        Ok(Value::Float(value)) => SettingValue::Float(value),
        Ok(Value::String(value)) => SettingValue::Text(value),
        _ if value.to_lowercase().parse::<bool>().is_ok() => bail!(
            "{value} would be a text, which is true in Python; write true or false in lowercase, or put a text in double quotes"
        ),
        _ if value.starts_with(|first: char| first.is_alphabetic() || first == '/') => {
            SettingValue::Text(value.into())
        }
        _ => bail!(
            "expected a number such as 0.01, true, false or a text; put any other text in double quotes, and a list in a --file"
        ),
    };
    Ok((name.into(), value))
}

impl AttachedValues {
    /// Returns the operation that attaches these to `attached` and removes `removed_names`, unless it is empty.
    pub fn create_operation(
        self,
        attached: Attachments,
        removed_names: &[String],
    ) -> anyhow::Result<Option<Operation>> {
        fn insert_once<T>(
            changes: &mut BTreeMap<String, T>,
            name: &str,
            value: T,
        ) -> anyhow::Result<()> {
            ensure!(
                changes.insert(name.into(), value).is_none(),
                "the attachment {name:?} is given more than once"
            );
            Ok(())
        }
        let mut change = AttachmentChange::default();
        for (name, value) in self.attached_settings {
            insert_once(&mut change.settings, &name, Some(value))?;
        }
        for path in self.attached_files {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            insert_once(&mut change.files, &name, Some(read_bytes(&path)?.into()))?;
        }
        for name in removed_names {
            match attached.settings.contains_key(name) {
                true => insert_once(&mut change.settings, name, None)?,
                false if attached.files.contains_key(name) => {
                    insert_once(&mut change.files, name, None)?
                }
                false => bail!(
                    "--remove {name:?} names no attachment; `proofgate operator attach` lists them, with --task for a further task"
                ),
            }
        }
        change.validate(attached)?;
        Ok((change != AttachmentChange::default()).then_some(Operation::Attach(change)))
    }
}

impl AttachOptions {
    /// Returns the operation of these options. Without one, it prints what the next round will have.
    pub async fn plan(self, operator: &Operator) -> anyhow::Result<Option<Operation>> {
        let attached = operator
            .get_ordered_state()
            .await?
            .chain
            .derive_attachments();
        let operation = (self.values).create_operation(attached.clone(), &self.removed_names)?;
        if operation.is_none() {
            print_change(&attached.into(), "")?;
        }
        Ok(operation)
    }
}

/// Prints one line for each attachment in `change`.
pub fn print_change(change: &AttachmentChange, indentation: &str) -> anyhow::Result<()> {
    (change.list_descriptions())
        .try_for_each(|line| print_line(format_args!("{indentation}{}", escape_text(&line))))
}

impl ReadOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self
            .client
            .apply_shared_default()
            .open_task_session()
            .await?;
        let announcement = match self.round {
            Some(round) => {
                session.get_round().await?;
                session.get_announcement(round).await?
            }
            None => {
                tracing::info!("waiting for a round");
                let current = session.await_round(0).await?.current;
                current.context("no round is in progress")?.announcement
            }
        };
        let attached = session.fetch_attachments(&announcement.statement).await?;
        let change = AttachmentChange::from(Attachments::clone(&attached));
        // A name must not lead out of the directory, whatever the cluster has signed.
        change.validate(Attachments::default())?;
        if let Some(directory) = self.output {
            std::fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            for (name, bytes) in &attached.files {
                write_file(&directory.join(name), bytes)?;
            }
        }
        if !self.json {
            return print_change(&change, "");
        }
        let settings = attached
            .settings
            .iter()
            .map(|(name, value)| (name, Value::from(value.clone())));
        print_json(&serde_json::json!({
            "round": announcement.statement.round,
            "settings": BTreeMap::from_iter(settings),
            "files": Vec::from_iter(attached.files.keys()),
        }))
    }
}
