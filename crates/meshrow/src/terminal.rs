//! Prints messages that may quote stored text, with nothing in them that a terminal would obey.
//!
//! A reader such as `head` may leave at any time. That changes neither a command's work nor its status.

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

/// Standard output, which drops what comes after its reader has left.
pub struct Out;

impl Write for Out {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stdout().write(bytes).or_else(|error| unless_left(error).map(|()| bytes.len()))
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush().or_else(unless_left)
    }
}

fn unless_left(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) }
}

/// The outcome of a command whose only work is to print, and which stops when its reader leaves.
pub fn while_read(outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    outcome.or_else(|error| Ok(unless_left(error.downcast()?)?))
}

/// Prints a line on standard output. A file or a pipe gets it exactly, since it may be SQL.
pub fn say(line: impl Display) -> io::Result<()> {
    match io::stdout().is_terminal() {
        true => writeln!(Out, "{}", escaped(line)),
        false => writeln!(Out, "{line}"),
    }
}

/// Prints a line on standard error.
pub fn remark(line: impl Display) {
    // There is nowhere left to report this failure.
    let _ = writeln!(io::stderr(), "{}", escaped(line));
}
