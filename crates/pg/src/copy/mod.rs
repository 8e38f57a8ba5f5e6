//! The data of `COPY … FROM STDIN` and `COPY … TO STDOUT`, in text, CSV and binary.

mod codes;
mod csv;
mod fields;
mod input;
mod output;
mod sorted;

pub use self::csv::{Csv, CsvField};
pub(crate) use input::{Receiver, Target};
pub(crate) use output::{Encoder, Part};

use crate::error::{Error, Result};

/// It begins binary data, before the flags and the length of an extension.
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Format {
    #[default]
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Header {
    #[default]
    Absent,
    Present,
    /// It must name the columns.
    Matching,
}

/// The columns that an option applies to.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Columns {
    Named(Vec<String>),
    All,
}

impl Columns {
    fn has(&self, column: &str) -> bool {
        match self {
            Self::Named(names) => names.iter().any(|name| name.eq_ignore_ascii_case(column)),
            Self::All => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Options {
    pub format: Format,
    pub header: Header,
    pub delimiter: u8,
    pub null: String,
    pub quote: u8,
    pub escape: u8,
    /// A quote within a field is plain text, as to a spreadsheet. To PostgreSQL it begins a quotation.
    pub quotes_whole_fields: bool,
    pub encoding: &'static encoding_rs::Encoding,
    /// The bytes 0x80 to 0x9F are control codes, as in ISO 8859. The web's encodings, which are the
    /// ones at hand, give some of its parts Windows' signs there.
    pub has_controls: bool,
    pub force_quote: Columns,
    pub force_null: Columns,
    pub force_not_null: Columns,
}

impl Options {
    pub fn of(format: Format) -> Self {
        let (delimiter, null) = if format == Format::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self {
            format,
            header: Header::Absent,
            delimiter,
            null: null.to_owned(),
            quote: b'"',
            escape: b'"',
            quotes_whole_fields: false,
            encoding: encoding_rs::UTF_8,
            has_controls: false,
            force_quote: Columns::Named(Vec::new()),
            force_null: Columns::Named(Vec::new()),
            force_not_null: Columns::Named(Vec::new()),
        }
    }

    /// Refuses an option that names a column which is not among these.
    pub fn check_columns(&self, columns: &[String]) -> Result<()> {
        let copied = Columns::Named(columns.to_vec());
        for option in [&self.force_quote, &self.force_null, &self.force_not_null] {
            if let Columns::Named(names) = option
                && let Some(name) = names.iter().find(|name| !copied.has(name))
            {
                let message =
                    format!("an option names \"{name}\", which is no column of this COPY");
                return Err(Error::new("42703", message));
            }
        }
        Ok(())
    }

    pub fn is_binary(&self) -> bool {
        self.format == Format::Binary
    }
}
