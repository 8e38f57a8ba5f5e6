//! Reads a CSV file outside a node, by the rules of `COPY`.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use meshrow_api::Value;

use super::fields::{Field, Fields};
use super::input::{Data, Target};
use super::{Format, Header, Options};
use crate::parameter::Parameter;

/// A file whose first line names its columns.
pub struct Csv {
    pub names: Vec<String>,
    /// Each of those is in quotes.
    pub quotes_names: bool,
    bytes: Bytes,
    options: Options,
}

/// A value that is not NULL.
pub struct CsvField {
    pub text: String,
    pub is_quoted: bool,
}

impl Csv {
    /// It takes the delimiter that gives the most names of columns.
    pub fn new(text: String, is_column: impl Fn(&str) -> bool) -> Self {
        // Excel heeds such a line, so programs write one.
        let hint = text.lines().next().filter(|it| it.len() == 5 && it.starts_with("sep="));
        let (start, end) = (hint.map_or(0, str::len), text.trim_end_matches(['\r', '\n']).len());
        let bytes = Bytes::from(text).slice(start..end);
        let with = |delimiter| {
            let options = Options {
                delimiter,
                header: Header::Present,
                quotes_whole_fields: true,
                ..Options::of(Format::Csv)
            };
            let header = header(&bytes, &options);
            let names = header.iter().map(|it| String::from_utf8_lossy(it.bytes.trim_ascii()));
            let quotes_names = header.iter().all(|it| it.is_quoted);
            Self {
                names: names.map(Into::into).collect(),
                quotes_names,
                bytes: bytes.clone(),
                options,
            }
        };
        let fit = |it: &Self| (it.names.iter().filter(|it| is_column(it)).count(), it.names.len());
        b"|\t;,".map(with).into_iter().max_by_key(fit).expect("there are delimiters")
    }

    /// The same file, read in `COPY`'s text format, which has escapes and no quotes.
    pub fn with_escapes(self) -> Self {
        let Options { delimiter, header, .. } = self.options;
        Self { options: Options { delimiter, header, ..Options::of(Format::Text) }, ..self }
    }

    /// The first line with a backslash, if `COPY` may have written the file in its text format. With
    /// commas or semicolons it is seldom asked to, so those need a sign: its spelling of NULL, or an
    /// escaped backslash or delimiter where no field is in quotes.
    pub fn first_escape(&self) -> Option<usize> {
        let (bytes, delimiter) = (&self.bytes[..], self.options.delimiter);
        let first = memchr::memchr(b'\\', bytes)?;
        let ends_field =
            |byte: Option<&u8>| byte.is_none_or(|it| [delimiter, b'\r', b'\n'].contains(it));
        let has_quotes = memchr::memchr_iter(b'"', bytes).any(|at| ends_field(bytes[..at].last()));
        let (mut next, mut is_likely) = (first, b"\t|".contains(&delimiter));
        while let Some(at) = memchr::memchr(b'\\', &bytes[next..]).map(|it| next + it) {
            match *bytes.get(at + 1)? {
                b'N' if ends_field(bytes[..at].last()) && ends_field(bytes.get(at + 2)) => {
                    is_likely = true
                }
                other if other == b'\\' || other == delimiter => is_likely |= !has_quotes,
                b'b' | b'f' | b'n' | b'r' | b't' | b'v' => {}
                // MySQL's files are alike, and have these too.
                b'0' | b'\n' | b'\r' | b'"' => {}
                _ => return None,
            }
            next = at + 2;
        }
        is_likely.then(|| 1 + memchr::memchr_iter(b'\n', &bytes[..first]).count())
    }

    pub fn delimiter(&self) -> u8 {
        self.options.delimiter
    }

    /// Gives `take` each row and its line, for as long as it says so. Says whether it took all.
    pub fn read(
        &self,
        mut take: impl FnMut(u64, Vec<Option<CsvField>>) -> Result<bool>,
    ) -> Result<bool> {
        let target = |name: &String| {
            let (name, parameter) = (name.clone(), Parameter::Unknown);
            // So a row of bare delimiters is always left out.
            Target { name, parameter, not_null: true, zone: Default::default() }
        };
        let targets = self.names.iter().map(target).collect();
        let data = Data { bytes: self.bytes.clone(), options: self.options.clone(), targets };
        for row in data.read_with_fields(0, 1) {
            let (line, (values, fields)) = row.map_err(|it| anyhow!(it.message))?;
            let field = |(value, field): (Value, Field)| match value {
                Value::Text(text) => Some(CsvField { text, is_quoted: field.is_quoted }),
                _ => None,
            };
            if !take(line, values.into_iter().zip(fields).map(field).collect())? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The first row that is not blank, without any blank fields at its end.
fn header<'a>(bytes: &'a [u8], options: &'a Options) -> Vec<Field<'a>> {
    let mut fields = Fields::new(bytes, options);
    while let Ok(Some(mut row)) = fields.next_row() {
        if let Some(last) = row.iter().rposition(|it| !it.bytes.trim_ascii().is_empty()) {
            row.truncate(last + 1);
            return row;
        }
    }
    Vec::new()
}
