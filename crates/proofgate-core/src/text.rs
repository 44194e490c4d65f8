//! Shows another party's text in a terminal or a log, in any script.
//!
//! `{:?}` also escapes combining marks, without which Hindi or Thai is unreadable.

/// Returns whether `character` can move the cursor, reorder the surrounding text or hide text.
fn is_unsafe(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}'
                | '\u{feff}' | '\u{fff9}'..='\u{fffb}' | '\u{e0000}'..='\u{e007f}'
        )
}

/// Returns `text` with an escape sequence for each unsafe character.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match is_unsafe(character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Returns `text` in double quotes, within which quotes and backslashes are escaped too.
pub fn quote_text(text: &str) -> String {
    let text = text.replace('\\', r"\\").replace('"', r#"\""#);
    format!("\"{}\"", escape_text(&text))
}

/// Restores the safe characters that `{:?}` has escaped in `text`. The descriptions of operator actions
/// are replicated state, so they keep that format.
pub fn restore_text(text: &str) -> String {
    let restore_escape = |part: &str| {
        let (code, rest) = part.split_once('}')?;
        let character = char::from_u32(u32::from_str_radix(code, 16).ok()?)?;
        Some(format!("{character}{rest}"))
    };
    let restore_escapes = |segment: &str| {
        let mut parts = segment.split(r"\u{");
        let first = parts.next().unwrap_or_default().to_owned();
        first
            + &String::from_iter(
                parts.map(|part| restore_escape(part).unwrap_or(format!(r"\u{{{part}"))),
            )
    };
    escape_text(&itertools::join(
        text.split(r"\\").map(restore_escapes),
        r"\\",
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unsafe_characters_are_escaped() {
        for (text, expected) in [
            ("डेटा में त्रुटि", r#""डेटा में त्रुटि""#),
            ("ข้อมูลผิดพลาด", r#""ข้อมูลผิดพลาด""#),
            ("می\u{200c}شود", "\"می\u{200c}شود\""),
            ("a\n\u{1b}[2J\u{202e}", r#""a\n\u{1b}[2J\u{202e}""#),
            (r#"it's "\u{941}""#, r#""it's \"\\u{941}\"""#),
        ] {
            assert_eq!(quote_text(text), expected);
            assert_eq!(restore_text(&format!("{text:?}")), expected);
        }
    }
}
