//! The option that accepts the gaps of an archive before a round.

use clap::Args;

#[derive(Args)]
pub struct SinceOption {
    /// Missing data of earlier rounds is no gap, such as that of rounds which expired before the archive began. Without TASK, it applies to the default task, or to --task; repeatable
    #[arg(long = "since", value_name = "[TASK=]ROUND", value_parser = parse_entry)]
    entries: Vec<(Option<String>, u64)>,
}

fn parse_entry(text: &str) -> anyhow::Result<(Option<String>, u64)> {
    Ok(match text.split_once('=') {
        Some((task, round)) => (Some(task.to_owned()), round.parse()?),
        None => (None, text.parse()?),
    })
}

impl SinceOption {
    /// Returns the first round of the task `name` that must be complete. An entry without a task applies if it `is_selected`.
    pub fn get_first_round(&self, name: &str, is_selected: bool) -> u64 {
        let mut entries = self.entries.iter();
        let entry = entries.rfind(|(task, _)| task.as_ref().map_or(is_selected, |it| it == name));
        entry.map_or(1, |&(_, round)| round)
    }
}
