//! Writes results to stdout. Unlike `println!`, a closed stdout is an error and not a panic.

use std::{fmt::Display, io::Write};

use anyhow::Context;

/// Prints `text` and a line feed.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(std::io::stdout(), "{text}").context("cannot write to stdout")
}
