//! Prints rows as a table, JSON or CSV, in bounded memory.

use std::io::{self, BufWriter, Write};

use meshrow_client::Value;
use meshrow_pg::CsvField;
use unicode_width::UnicodeWidthStr;

use crate::cell::{Cell, NotUtf8};
use crate::terminal::{Out, remark};

/// A table's columns are sized for this many rows, and the rest are printed as they come.
const MEASURED_ROWS: usize = 1000;
/// A wider cell pushes the rest of its own line to the right, and no other.
const MAX_COLUMN_WIDTH: usize = 80;
/// Ends the JSON of some rows. By this white space, which no other program prints, `import` knows
/// that a list of numbers is a blob.
pub const EXPORT_END: &str = " \t]";

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Format {
    /// Aligned columns
    #[default]
    Table,
    /// An array with an object for each row
    Json,
    /// With a header; NULL is an empty field, and empty text is "". Text that a spreadsheet would
    /// run as a formula gets a ' before it
    Csv,
    /// The same with all text as it is, and blobs as \x00ff, for loading into a database
    RawCsv,
}

impl Format {
    pub fn is_csv(self) -> bool {
        matches!(self, Self::Csv | Self::RawCsv)
    }
}

/// Prints one result.
pub struct Printer<W: Write = BufWriter<Out>> {
    out: W,
    format: Format,
    columns: Vec<String>,
    count: usize,
    held: Vec<Vec<Value>>,
    widths: Vec<usize>,
    /// Whether some text has been marked as no formula.
    has_marked: bool,
}

impl Printer {
    pub fn stdout(format: Format, columns: &[impl AsRef<str>]) -> io::Result<Self> {
        Self::new(BufWriter::new(Out), format, columns)
    }
}

impl<W: Write> Printer<W> {
    pub fn new(out: W, format: Format, columns: &[impl AsRef<str>]) -> io::Result<Self> {
        let columns = columns.iter().map(|name| name.as_ref().to_owned()).collect();
        let (held, widths) = Default::default();
        let mut printer = Self { out, format, columns, count: 0, held, widths, has_marked: false };
        match format {
            Format::Table => {}
            Format::Json => printer.number_repeated_names(),
            Format::Csv | Format::RawCsv => printer.csv_line(&exact(printer.header(), []))?,
        }
        Ok(printer)
    }

    pub fn row(&mut self, cells: Vec<Value>) -> io::Result<()> {
        self.exact_row(cells, [])
    }

    /// The same, given the column and the bytes of each text that is not UTF-8.
    pub fn exact_row<'b>(
        &mut self,
        cells: Vec<Value>,
        text_bytes: impl IntoIterator<Item = (usize, &'b [u8])>,
    ) -> io::Result<()> {
        self.count += 1;
        match self.format {
            Format::Csv | Format::RawCsv => self.csv_line(&exact(cells, text_bytes)),
            Format::Json => self.json_object(&exact(cells, text_bytes)),
            Format::Table if self.count > MEASURED_ROWS => self.table_line(&cells),
            Format::Table => {
                self.held.push(cells);
                if self.count == MEASURED_ROWS { self.release_table() } else { Ok(()) }
            }
        }
    }

    /// Prints `rows` and ends the result.
    pub fn finish(mut self, rows: impl IntoIterator<Item = Vec<Value>>) -> io::Result<()> {
        rows.into_iter().try_for_each(|cells| self.row(cells))?;
        match self.format {
            Format::Table if self.count < MEASURED_ROWS => self.release_table()?,
            Format::Json if self.count == 0 => writeln!(self.out, "[]")?,
            Format::Json => writeln!(self.out, "{EXPORT_END}")?,
            _ => {}
        }
        self.out.flush()?;
        if self.has_marked {
            remark(
                "note: text that a spreadsheet would run as a formula has a ' before it; \
                 --format raw-csv leaves it as it is",
            );
        }
        Ok(())
    }

    fn header(&self) -> Vec<Value> {
        self.columns.iter().map(|name| name.as_str().into()).collect()
    }

    fn release_table(&mut self) -> io::Result<()> {
        let (header, rows) = (self.header(), std::mem::take(&mut self.held));
        let width = |at: usize| {
            let cells = rows.iter().chain([&header]).filter_map(|row| row.get(at));
            cells.map(|cell| printable(cell).width()).max().unwrap_or(0).min(MAX_COLUMN_WIDTH)
        };
        self.widths = (0..header.len()).map(width).collect();
        let rule = self.widths.iter().map(|&width| "-".repeat(width).into()).collect();
        [header, rule].iter().chain(&rows).try_for_each(|cells| self.table_line(cells))
    }

    fn table_line(&mut self, cells: &[Value]) -> io::Result<()> {
        for (at, (cell, width)) in cells.iter().zip(&self.widths).enumerate() {
            let text = printable(cell);
            let padding = " ".repeat(width.saturating_sub(text.width()));
            let separator = if at == 0 { "" } else { "  " };
            match cell {
                Value::Integer(_) | Value::Real(_) => {
                    write!(self.out, "{separator}{padding}{text}")
                }
                _ if at + 1 == cells.len() => write!(self.out, "{separator}{text}"),
                _ => write!(self.out, "{separator}{text}{padding}"),
            }?;
        }
        writeln!(self.out)
    }

    fn csv_line(&mut self, cells: &[Cell]) -> io::Result<()> {
        let mut plain = |cell: &Value| match cell {
            Value::Null => String::new(),
            Value::Text(text) if self.format == Format::Csv && is_formula(text) => {
                self.has_marked = true;
                csv_text(&format!("'{text}"), breaks_csv)
            }
            Value::Text(text) => csv_text(text, needs_quotes),
            // As `COPY` reads it.
            Value::Blob(_) if self.format == Format::RawCsv => {
                format!("\\x{}", cell.to_string().trim_matches(['x', '\'']))
            }
            other => other.to_string(),
        };
        let field = |cell: &Cell| match cell {
            Cell::Plain(value) => plain(value),
            Cell::NotUtf8(text) => text.to_csv(),
        };
        let line = cells.iter().map(field).collect::<Vec<_>>().join(",");
        writeln!(self.out, "{line}")
    }

    fn json_object(&mut self, cells: &[Cell]) -> io::Result<()> {
        self.out.write_all(if self.count == 1 { b"[{" } else { b",\n{" })?;
        for (at, (name, cell)) in self.columns.iter().zip(cells).enumerate() {
            self.out.write_all(if at == 0 { b"" } else { b"," })?;
            serde_json::to_writer(&mut self.out, name)?;
            self.out.write_all(b":")?;
            serde_json::to_writer(&mut self.out, cell)?;
        }
        self.out.write_all(b"}")
    }

    /// JSON readers keep only one of two equal keys, so a second `id` becomes `id:1`.
    fn number_repeated_names(&mut self) {
        for at in 0..self.columns.len() {
            let name = self.columns[at].clone();
            let mut number = 0;
            while self.columns[..at].contains(&self.columns[at]) {
                number += 1;
                self.columns[at] = format!("{name}:{number}");
            }
        }
    }
}

fn exact<'b>(
    values: Vec<Value>,
    text_bytes: impl IntoIterator<Item = (usize, &'b [u8])>,
) -> Vec<Cell> {
    let mut cells = Vec::from_iter(values.into_iter().map(Cell::Plain));
    for (at, bytes) in text_bytes {
        cells[at] = Cell::NotUtf8(NotUtf8 { bytes: bytes.into() });
    }
    cells
}

fn csv_text(text: &str, is_quoted: fn(&str) -> bool) -> String {
    if is_quoted(text) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.to_owned() }
}

/// To psql, a line with just `\.` ends the data. Some spreadsheets also split at `;` or a tab.
fn breaks_csv(text: &str) -> bool {
    ["", r"\."].contains(&text)
        || text.contains([',', ';', '\t', '"', '\n', '\r'])
        || NotUtf8::of_csv(text).is_some()
}

/// Quotes also tell text from a number, a blob, NULL or a marked formula that is spelt alike.
pub fn needs_quotes(text: &str) -> bool {
    breaks_csv(text)
        || text == r"\N"
        || as_number(text).is_some()
        || text.trim_ascii().parse().is_ok_and(f64::is_infinite)
        || text.strip_prefix('\'').is_some_and(is_formula)
        || text.trim_ascii().is_empty()
        || [r"\x", "x'", "X'"].iter().any(|start| text.starts_with(start))
}

/// The text for which `--format csv` prints this field, if it marks that as no formula.
pub fn unmarked(field: &CsvField) -> Option<&str> {
    let text = field.text.strip_prefix('\'')?;
    (is_formula(text) && field.is_quoted == breaks_csv(&field.text)).then_some(text)
}

/// The number that is printed just so.
pub fn as_number(text: &str) -> Option<Value> {
    let real = || text.parse().ok().filter(|it: &f64| !it.is_nan()).map(Value::Real);
    text.parse().ok().map(Value::Integer).or_else(real).filter(|it| it.to_string() == text)
}

/// Whether a spreadsheet would run it. A signed number does no harm.
fn is_formula(text: &str) -> bool {
    text.trim_start().starts_with(['=', '+', '-', '@']) && !text.parse().is_ok_and(f64::is_finite)
}

/// A cell on one line, with nothing in it that a terminal would obey.
pub fn printable(cell: &Value) -> String {
    let escape = |it: char| match it.is_control() {
        true => it.escape_default().to_string(),
        false => it.to_string(),
    };
    let text = cell.to_string();
    if text.contains(char::is_control) { text.chars().map(escape).collect() } else { text }
}

/// Prints a reply for programs.
pub fn print_json(reply: &impl serde::Serialize) -> anyhow::Result<()> {
    Ok(writeln!(Out, "{}", serde_json::to_string_pretty(reply)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn print(format: Format, rows: Vec<Vec<Value>>) -> String {
        let mut out = Vec::new();
        Printer::new(&mut out, format, &["id", "id"]).unwrap().finish(rows).unwrap();
        String::from_utf8(out).unwrap()
    }

    fn awkward() -> Vec<Vec<Value>> {
        vec![
            vec!["漢字".into(), Value::Null],
            vec!["".into(), vec![0, 255].into()],
            vec![1.0.into(), "a,\"b\"\n\x1b".into()],
        ]
    }

    #[test]
    fn csv_quotes_what_psql_takes_for_the_end_of_the_data() {
        let mut out = Vec::new();
        let printer = Printer::new(&mut out, Format::Csv, &["name"]).unwrap();
        printer.finish(vec![vec![r"\.".into()]]).unwrap();
        assert_eq!(out, b"name\n\"\\.\"\n");
    }

    #[test]
    fn a_table_aligns_wide_characters_and_escapes_control_characters() {
        let lines = [
            "id    id",
            "----  -------------",
            "漢字  NULL",
            "      x'00ff'",
            r#" 1.0  a,"b"\n\u{1b}"#,
        ];
        assert_eq!(print(Format::Table, awkward()).lines().collect::<Vec<_>>(), lines);
    }

    #[test]
    fn csv_tells_null_from_empty_text() {
        let expected = "id,id\n漢字,\n\"\",x'00ff'\n1.0,\"a,\"\"b\"\"\n\x1b\"\n";
        assert_eq!(print(Format::Csv, awkward()), expected);
    }

    #[test]
    fn json_keeps_columns_that_share_a_name() {
        let json: serde_json::Value = print(Format::Json, awkward()).parse().unwrap();
        assert_eq!(json[1], serde_json::json!({"id": "", "id:1": [0, 255]}));
        assert_eq!(print(Format::Json, Vec::new()), "[]\n");
    }

    #[test]
    fn every_row_of_a_long_table_is_printed_once() {
        for rows in [0, MEASURED_ROWS - 1, MEASURED_ROWS, MEASURED_ROWS + 1] {
            let table = print(Format::Table, vec![vec![1.into(), 2.into()]; rows]);
            assert_eq!(table.lines().count(), rows + 2);
        }
    }
}
