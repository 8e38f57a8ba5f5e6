//! Reads a CSV file outside a node, by the rules of `COPY`.

use anyhow::{Result, anyhow};
use bytes::Bytes;
use meshrow_store::Record;

use super::fields::Fields;
use super::input::{Data, Target};
use super::{Format, Header, Options};
use crate::parameter::Parameter;
use crate::types::Type;

/// A file whose first line names its columns.
pub struct Csv {
    pub names: Vec<String>,
    bytes: Bytes,
    options: Options,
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
            Self { names: names(&bytes, &options), bytes: bytes.clone(), options }
        };
        let fit = |it: &Self| (it.names.iter().filter(|it| is_column(it)).count(), it.names.len());
        b"|\t;,".map(with).into_iter().max_by_key(fit).expect("there are delimiters")
    }

    /// Gives `take` each row. `kinds` has the type to read for each name, and none for text as it is.
    pub fn read(
        self,
        kinds: &[Option<Type>],
        mut take: impl FnMut(Record) -> Result<()>,
    ) -> Result<()> {
        let target = |(name, kind): (String, &Option<Type>)| {
            let parameter = kind.map_or(Parameter::Unknown, |it| Parameter::Exact(it, it.oid()));
            // So a row of bare delimiters is always left out.
            Target { name, parameter, not_null: true, zone: Default::default() }
        };
        let targets = self.names.into_iter().zip(kinds).map(target).collect();
        let data = Data { bytes: self.bytes, options: self.options, targets };
        data.read_part(0, 1).try_for_each(|it| take(it.map_err(|it| anyhow!(it.message))?))
    }
}

fn names(bytes: &[u8], options: &Options) -> Vec<String> {
    let mut fields = Fields::new(bytes, options);
    while let Ok(Some(row)) = fields.next_row() {
        if let Some(last) = row.iter().rposition(|it| !it.bytes.trim_ascii().is_empty()) {
            let names =
                row[..=last].iter().map(|it| String::from_utf8_lossy(it.bytes.trim_ascii()));
            return names.map(Into::into).collect();
        }
    }
    Vec::new()
}
