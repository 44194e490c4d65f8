//! Writes results to stdout. Unlike `println!`, a closed stdout is an error and not a panic.

use std::{fmt::Display, io::Write};

use anyhow::Context;
use proofgate_core::text::escape_text;

/// Prints `text` and a line feed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(std::io::stdout(), "{text}").context("cannot write to stdout")
}

/// Prints `value` as one line of JSON.
pub fn print_json(value: &impl serde::Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string(value)?)
}

/// Formats `error` and its causes, omitting a cause that the preceding message already quotes.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut text = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !text.ends_with(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    // A library may quote the contents of a file.
    Vec::from_iter(text.trim_end().lines().map(escape_text)).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_keeps_its_lines_and_has_no_control_sequence() {
        let error = anyhow::anyhow!("tensor `w\u{1b}[2J`\nsecond line").context("file");
        assert_eq!(
            format_error(&error),
            "file: tensor `w\\u{1b}[2J`\nsecond line"
        );
    }
}
