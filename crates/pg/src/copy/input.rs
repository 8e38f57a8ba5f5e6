//! Keeps the data of `COPY … FROM STDIN`, and reads it as parameters each time its `INSERT` runs.

use std::io::Write;
use std::ops::RangeInclusive;

use bytes::Bytes;
use encoding_rs::{Decoder, DecoderResult};
use meshrow_api::{ApiError, Code, Value};
use meshrow_core::mapped::Watch;
use meshrow_store::{Input, Record, Spool, budget};

use super::fields::{Field, Fields, LONG_BYTES};
use super::sorted::Sorted;
use super::{Format, Header, Options, codes};
use crate::error::{Error, Result, fail, state};
use crate::parameter::Parameter;
use crate::rows::spool_failed;

/// More than the text of the largest transaction that a node takes, unless most of it is quotes.
const MAX_BYTES: usize = 1 << 30;
/// The pages for fewer bytes than this stay in memory, whatever their order.
const SORTED_BYTES: usize = 4 << 20;
/// A thread for each core but one reads such data, up to this many.
const MOST_THREADS: usize = 4;
/// A row is in memory this many times: as values, encoded, and on its way to the disk.
const COPIES: usize = 3;

type Row<'a> = (Vec<Value>, Vec<Field<'a>>);

/// A column that is filled.
#[derive(Debug)]
pub(crate) struct Target {
    pub name: String,
    pub parameter: Parameter,
    pub not_null: bool,
    pub zone: meshrow_values::Zone,
}

/// Collects the data as it comes, in UTF-8 unless it is binary.
pub(crate) struct Receiver {
    options: Options,
    spool: Spool,
    /// Of a character that the last piece ended in.
    first_byte: Option<u8>,
    decoder: Decoder,
    lines: usize,
}

#[derive(Debug)]
pub(crate) struct Data {
    pub(super) bytes: Bytes,
    pub(super) options: Options,
    pub(super) targets: Vec<Target>,
}

impl Receiver {
    pub fn new(options: Options, spool: Spool) -> Self {
        // A byte order mark is dropped, and overrules the encoding.
        Self { decoder: options.encoding.new_decoder(), options, spool, lines: 0, first_byte: None }
    }

    pub fn push(&mut self, bytes: &[u8], last: bool) -> Result<()> {
        if self.spool.len() + bytes.len() > MAX_BYTES {
            fail!(TOO_LARGE, "COPY is limited to {} GiB: split the file", MAX_BYTES >> 30);
        }
        if self.options.is_binary() {
            return Ok(self.spool.write_all(bytes).map_err(spool_failed)?);
        }
        let room = self.decoder.max_utf8_buffer_length_without_replacement(bytes.len());
        let mut text = String::with_capacity(room.unwrap_or_default());
        let (outcome, _) =
            self.decoder.decode_to_string_without_replacement(bytes, &mut text, last);
        if self.decoder.encoding() == self.options.encoding {
            codes::check_pairs(bytes, self.options.encoding, &mut self.first_byte)?;
            text = codes::corrected(text, &self.options);
        }
        self.lines += memchr::memchr_iter(b'\n', text.as_bytes()).count();
        if outcome != DecoderResult::InputEmpty || memchr::memchr(0, text.as_bytes()).is_some() {
            fail!(
                BAD_ENCODING,
                "invalid byte sequence for encoding \"{}\" near line {}: save the file as UTF-8, \
                 or name its encoding, as in ENCODING 'WIN1252'",
                self.decoder.encoding().name(),
                self.lines + 1
            );
        }
        Ok(self.spool.write_all(text.as_bytes()).map_err(spool_failed)?)
    }

    /// Checks that every row can be read. `key` has the places of the key's columns among the targets.
    pub fn finish(
        mut self,
        targets: Vec<Target>,
        key: &[usize],
        spool: impl Fn() -> Spool,
    ) -> Result<Box<dyn Input>> {
        self.push(&[], true)?;
        let bytes = self.spool.finish().map_err(spool_failed)?;
        let data = Data { bytes, options: self.options, targets };
        if data.bytes.len() >= SORTED_BYTES {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            let count = (cores - 1).clamp(1, MOST_THREADS);
            let parts = (0..count).map(|part| data.read_part(part, count));
            return Ok(Box::new(Sorted::new(parts, key, data.targets.len(), spool)?));
        }
        data.read_part(0, 1).try_for_each(|record| record.map(drop))?;
        Ok(Box::new(data))
    }
}

impl Data {
    /// The rows that begin in one of `count` equal parts of the data.
    pub(super) fn read_part(
        &self,
        part: usize,
        count: usize,
    ) -> impl Iterator<Item = Result<Record>> + Send {
        self.read_with_fields(part, count).map(|it| it.map(|(line, (values, _))| (line, values)))
    }

    /// The same, each with its line and with the fields that its values come from.
    pub(super) fn read_with_fields(
        &self,
        part: usize,
        count: usize,
    ) -> impl Iterator<Item = Result<(u64, Row<'_>)>> + Send {
        let mut fields = Fields::new(&self.bytes, &self.options);
        let mut header = self.options.header;
        let left_at = |part| self.bytes.len() - self.bytes.len() * part / count;
        let left = left_at(part + 1) + usize::from(part + 1 < count)..=left_at(part);
        let watch = Watch::over(&self.bytes);
        std::iter::from_fn(move || {
            let _kept = &watch;
            let values = self.next_values(&mut fields, &mut header, &left).transpose()?;
            let place = |error: Error| Error {
                message: format!("{}, in line {}", error.message, fields.line),
                ..error
            };
            Some(values.map(|values| (fields.line, values)).map_err(place))
        })
    }

    /// It takes only a row at whose start a `wanted` number of bytes is left.
    fn next_values<'a>(
        &self,
        fields: &mut Fields<'a>,
        header: &mut Header,
        wanted: &RangeInclusive<usize>,
    ) -> Result<Option<Row<'a>>> {
        while *header == Header::Absent && fields.left() > *wanted.end() {
            if !fields.skip_row()? {
                return Ok(None);
            }
        }
        let mut follows_blank = false;
        while let Some(left) = Some(fields.left()).filter(|left| left >= wanted.start())
            && let Some(row) = fields.next_row()?
        {
            // Below the header, bare delimiters are values. So is an empty line, in a table of one column.
            let may_skip = *header == Header::Present || row.len() == 1 && self.targets.len() > 1;
            let is_blank = || row.iter().all(|field| field.bytes.trim_ascii().is_empty());
            if may_skip && is_blank() && !self.options.is_binary() {
                follows_blank = true;
                continue;
            }
            // To PostgreSQL the blank line was the header, so only the columns' names are still one.
            if follows_blank && *header == Header::Present && !self.has_only_names(&row) {
                *header = Header::Absent;
            }
            match std::mem::take(header) {
                Header::Absent if left > *wanted.end() => {
                    return self.next_values(fields, header, wanted);
                }
                Header::Absent => {
                    let values = self.values(&row)?;
                    if !self.is_filler(&values) {
                        return Ok(Some((values, row)));
                    }
                }
                found => {
                    self.check_header(&row, found)?;
                    return self.next_values(fields, header, wanted);
                }
            }
        }
        Ok(None)
    }

    fn has_only_names(&self, row: &[Field]) -> bool {
        let names = row.iter().filter(|field| !field.bytes.trim_ascii().is_empty());
        names.clone().next().is_some()
            && names.into_iter().all(|field| self.targets.iter().any(|it| is(field, it)))
    }

    /// Spreadsheets leave rows of bare commas. One is skipped only where it could not be stored.
    fn is_filler(&self, values: &[Value]) -> bool {
        self.options.format == Format::Csv
            && values.len() > 1
            && values.iter().all(|value| *value == Value::Null)
            && self.targets.iter().any(|target| target.not_null)
    }

    /// PostgreSQL ignores a plain header. One that has the columns in another order is a mistake
    /// that would put values in the wrong ones.
    fn check_header(&self, row: &[Field], header: Header) -> Result<()> {
        if row.len() > 1 && row[1..].iter().all(|field| field.bytes.starts_with(b" ")) {
            fail!(
                BAD_COPY,
                "a space follows each delimiter of the header, and in the rows such spaces would \
                 become part of the values: remove them"
            );
        }
        let pairs = || row.iter().zip(&self.targets);
        let is_right = match header {
            Header::Matching => row.len() == self.targets.len() && pairs().all(|(a, b)| is(a, b)),
            _ => pairs().all(|(a, b)| is(a, b) || !self.targets.iter().any(|other| is(a, other))),
        };
        if !is_right {
            let shown = |it: &Field| format!("{:.200}", String::from_utf8_lossy(&it.bytes));
            let found: Vec<_> = row.iter().map(shown).collect();
            let wanted: Vec<_> = self.targets.iter().map(|it| it.name.as_str()).collect();
            let (found, wanted) = (found.join(", "), wanted.join(", "));
            fail!(
                BAD_COPY,
                "the header has ({found:.2000}), where the columns are ({wanted}): \
                 list the file's columns after the table's name"
            );
        }
        Ok(())
    }

    fn values(&self, row: &[Field]) -> Result<Vec<Value>> {
        let (options, is_csv) = (&self.options, self.options.format == Format::Csv);
        let is_blank = |field: &Field| is_csv && field.bytes.trim_ascii().is_empty();
        if !row.get(self.targets.len()..).is_some_and(|extra| extra.iter().all(is_blank)) {
            return Err(self.miscount(row));
        }
        let bytes: usize = row.iter().map(|field| field.bytes.len()).sum();
        let _room = (bytes > LONG_BYTES).then(|| budget::reserve(COPIES * bytes)).transpose()?;
        let value = |(field, target): (&Field, &Target)| {
            let is_null = match field.is_null {
                true => !options.force_not_null.has(&target.name),
                false => {
                    *field.bytes == *options.null.as_bytes() && options.force_null.has(&target.name)
                }
            };
            // Some programs put every value in quotes, and a missing number too.
            let is_number = matches!(
                target.parameter,
                Parameter::Inferred(kind) | Parameter::Exact(kind, _) if kind.is_number() || kind.has_one_form()
            );
            if is_null || is_number && is_blank(field) {
                return Ok(Value::Null);
            }
            target.parameter.decode(&field.bytes, options.is_binary(), true, &target.zone).map_err(
                |error| Error {
                    message: format!("column \"{}\": {}", target.name, error.message),
                    ..error
                },
            )
        };
        row.iter().zip(&self.targets).map(value).collect()
    }

    fn miscount(&self, row: &[Field]) -> Error {
        let mut message = match self.targets.get(row.len()) {
            Some(target) => format!("missing data for column \"{}\"", target.name),
            None => "extra data after last expected column".to_owned(),
        };
        let separates = |byte: &&u8| {
            let count = row.iter().flat_map(|it| &*it.bytes).filter(|it| it == byte).count();
            count > 0 && count + 1 >= self.targets.len()
        };
        message += match b";\t|,".iter().find(separates).filter(|_| !self.options.is_binary()) {
            Some(b',') if self.options.format == Format::Text => {
                " (if this is CSV, add FORMAT csv)"
            }
            Some(b';') => " (if semicolons separate the values, add DELIMITER ';')",
            Some(b'\t') => " (if tabs separate the values, add DELIMITER E'\\t')",
            Some(b'|') => " (if bars separate the values, add DELIMITER '|')",
            _ => "",
        };
        Error::new(state::BAD_COPY, message)
    }
}

fn is(field: &Field, target: &Target) -> bool {
    field.bytes.trim_ascii().eq_ignore_ascii_case(target.name.as_bytes())
}

impl Input for Data {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        // It has been read once without an error, so only memory can be lacking.
        let lack = |error: Error| ApiError::new(Code::Overloaded, error.message);
        Box::new(self.read_part(0, 1).map(move |it| it.map_err(lack)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_give_the_rows_and_the_first_error_of_the_whole_wherever_they_are_cut() {
        let rows = "\n\na,b\r\n1,\"x\n2,\"\"y\n\"\r\n\n3,\n,\n4,\"\\.\n\"\n5,z";
        for (end, outcome) in [
            ("", Ok(5)),
            ("\n\\.\n\n", Ok(5)),
            ("\n\\.\n6,w", Err("line 13")),
            ("\n6\n7,w\n8,\"", Err("line 13")),
        ] {
            let target = |name: &str| Target {
                name: name.into(),
                parameter: Parameter::Unknown,
                not_null: false,
                zone: Default::default(),
            };
            let data = Data {
                bytes: [rows, end].concat().into(),
                options: Options { header: Header::Present, ..Options::of(Format::Csv) },
                targets: ["a", "b"].map(target).into(),
            };
            let read = |count| {
                let records = (0..count).flat_map(|part| data.read_part(part, count));
                records.collect::<Result<Vec<_>>>().map_err(|error| error.message)
            };
            let whole = read(1);
            let summary = whole.as_ref().map(Vec::len).map_err(|it| &it[it.len() - 7..]);
            assert_eq!(summary, outcome);
            (2..=data.bytes.len())
                .for_each(|count| assert_eq!(read(count), whole, "{count} parts"));
        }
    }
}
