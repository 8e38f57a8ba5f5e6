//! Prints messages that may quote stored text, with nothing in them that a terminal would obey.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};

/// Escapes control characters, other than those that only lay the text out.
fn escaped(text: impl Display) -> String {
    let escape = |it: char| match it.is_control() && !matches!(it, '\n' | '\t') {
        true => it.escape_default().to_string(),
        false => it.to_string(),
    };
    text.to_string().replace("\r\n", "\n").chars().map(escape).collect()
}

/// Prints a line on standard output. A file or a pipe gets it exactly, since it may be SQL.
pub fn say(line: impl Display) -> io::Result<()> {
    let mut out = io::stdout();
    if out.is_terminal() { writeln!(out, "{}", escaped(line)) } else { writeln!(out, "{line}") }
}

/// Prints a line on standard error.
pub fn remark(line: impl Display) {
    eprintln!("{}", escaped(line));
}
