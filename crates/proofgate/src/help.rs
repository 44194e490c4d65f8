//! Lists the commands for trials and tests apart from those of the product.

use clap::{Command, builder::styling::Styles};

/// Moves the subcommands that `is_tool` selects to a section of their own, after all others.
pub fn separate_tools(command: Command, is_tool: fn(&str) -> bool) -> Command {
    let styles = Styles::default();
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let visible = command.get_subcommands().filter(|one| !one.is_hide_set());
    let visible = Vec::from_iter(visible.map(|one| (one.get_name(), one.get_about())));
    let width = visible
        .iter()
        .map(|(name, _)| name.len())
        .max()
        .unwrap_or(0);
    let rows = visible
        .iter()
        .filter(|(name, _)| is_tool(name))
        .map(|(name, about)| {
            let about = about.map(ToString::to_string).unwrap_or_default();
            format!("\n  {literal}{name:width$}{literal:#}  {about}")
        });
    let section = format!(
        "{header}Trials and test tools:{header:#}{}",
        String::from_iter(rows)
    );
    command.after_help(section).mut_subcommands(|subcommand| {
        let is_hidden = subcommand.is_hide_set() || is_tool(subcommand.get_name());
        subcommand.hide(is_hidden)
    })
}
