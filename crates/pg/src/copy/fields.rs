//! Cuts `COPY` data into rows of fields.

use std::borrow::Cow;

use meshrow_store::budget;

use super::{Format, Options, SIGNATURE};
use crate::error::{Result, fail};

/// Most quoted fields are shorter.
const USUAL_BYTES: usize = 256;
/// A row that is longer than this asks the budget for its memory.
pub(super) const LONG_BYTES: usize = 64 << 10;
/// As in binary data. It is more than a table has, or a spreadsheet leaves empty.
const MAX_FIELDS: usize = u16::MAX as usize;

pub(super) struct Field<'a> {
    pub bytes: Cow<'a, [u8]>,
    /// It is written just as `NULL` is.
    pub is_null: bool,
    pub is_quoted: bool,
}

pub(super) struct Fields<'a> {
    rest: &'a [u8],
    options: &'a Options,
    /// Where the last row began, from 1. Binary data has a line for each row.
    pub line: u64,
    lines_passed: u64,
    /// For each byte, whether it ends a field's plain text.
    stops: [bool; 256],
    /// The fields in the last row.
    width: usize,
    /// The bytes that were left when the last row began.
    left_at_row: usize,
    /// The row is only passed over, so no field is copied.
    skips: bool,
}

/// The byte that begins a quotation or an escape.
fn special(options: &Options) -> u8 {
    if options.format == Format::Csv { options.quote } else { b'\\' }
}

impl<'a> Fields<'a> {
    pub fn new(data: &'a [u8], options: &'a Options) -> Self {
        let ends = [options.delimiter, special(options), b'\r', b'\n'];
        let stops = std::array::from_fn(|byte| ends.contains(&(byte as u8)));
        Self {
            rest: data,
            options,
            line: 0,
            lines_passed: 0,
            stops,
            width: 0,
            left_at_row: 0,
            skips: false,
        }
    }

    /// The bytes that are yet to be read.
    pub fn left(&self) -> usize {
        self.rest.len()
    }

    /// Says whether there was one.
    pub fn skip_row(&mut self) -> Result<bool> {
        self.skips = true;
        let row = self.next_row();
        self.skips = false;
        row.map(|row| row.is_some())
    }

    pub fn next_row(&mut self) -> Result<Option<Vec<Field<'a>>>> {
        (self.line, self.left_at_row) = (self.lines_passed + 1, self.left());
        if self.options.is_binary() {
            return self.binary_row();
        }
        let ends_data = matches!(self.rest, [] | [b'\\', b'.'] | [b'\\', b'.', b'\r' | b'\n', ..]);
        if ends_data {
            if !self.rest.get(2..).unwrap_or_default().trim_ascii().is_empty() {
                fail!(BAD_COPY, "more data follows the end marker \\.: put such a value in quotes");
            }
            return Ok(None);
        }
        let mut row = Vec::with_capacity(self.width);
        loop {
            row.push(self.field()?);
            let ending = match self.rest {
                [b'\r', b'\n', ..] => 2,
                [b'\r' | b'\n', ..] => 1,
                [] => 0,
                _ if row.len() == MAX_FIELDS => {
                    fail!(BAD_COPY, "a row has more than {MAX_FIELDS} fields")
                }
                [_, rest @ ..] => {
                    self.rest = rest;
                    continue;
                }
            };
            (self.rest, self.lines_passed) = (&self.rest[ending..], self.lines_passed + 1);
            self.width = row.len();
            return Ok(Some(row));
        }
    }

    /// Reads up to a delimiter or the end of a line.
    fn field(&mut self) -> Result<Field<'a>> {
        let Options { format, ref null, quotes_whole_fields, .. } = *self.options;
        let start = self.rest;
        let mut bytes = Cow::Borrowed(self.plain());
        while self.rest.first() == Some(&special(self.options)) {
            let sign = self.take(1)?[0];
            match format {
                Format::Csv if quotes_whole_fields && start[0] != sign => {
                    self.append(&mut bytes, &[sign])?
                }
                Format::Csv => self.quoted(&mut bytes)?,
                _ => self.escaped().and_then(|byte| self.append(&mut bytes, &[byte]))?,
            }
            let rest = self.plain();
            if quotes_whole_fields && start[0] == sign && !rest.is_empty() {
                fail!(BAD_COPY, "text follows a closing quote: write a quote inside quotes twice");
            }
            self.append(&mut bytes, rest)?;
        }
        let spelt = &start[..start.len() - self.rest.len()];
        let is_null = spelt.len() == null.len() && spelt.iter().eq(null.as_bytes());
        let is_quoted = format == Format::Csv && spelt.first() == Some(&self.options.quote);
        Ok(Field { bytes, is_null, is_quoted })
    }

    fn plain(&mut self) -> &'a [u8] {
        let length = self.rest.iter().position(|byte| self.stops[usize::from(*byte)]);
        self.rest.split_off(..length.unwrap_or(self.rest.len())).unwrap_or_default()
    }

    /// Adds to a field what has just been read.
    fn append(&self, field: &mut Cow<[u8]>, more: &[u8]) -> Result<()> {
        if self.skips {
            return Ok(());
        }
        let room = if let Cow::Owned(owned) = field { owned.capacity() } else { 0 };
        if field.len() + more.len() > room {
            let size = (field.len() + more.len()).max(room + room / 2).max(USUAL_BYTES);
            let row = self.left_at_row - self.left();
            let _room = (row > LONG_BYTES).then(|| budget::reserve(row.max(size))).transpose()?;
            let mut grown = Vec::with_capacity(size);
            grown.extend_from_slice(field);
            *field = Cow::Owned(grown);
        }
        field.to_mut().extend_from_slice(more);
        Ok(())
    }

    /// Reads past the closing quote.
    fn quoted(&mut self, field: &mut Cow<'a, [u8]>) -> Result<()> {
        let Options { quote, escape, .. } = *self.options;
        loop {
            let Some(length) = memchr::memchr2(quote, escape, self.rest) else {
                fail!(BAD_COPY, "unterminated CSV quoted field");
            };
            let text = self.take(length)?;
            self.lines_passed += memchr::memchr_iter(b'\n', text).count() as u64;
            self.append(field, text)?;
            let byte = match *self.rest {
                [first, next, ..] if first == escape && [quote, escape].contains(&next) => {
                    &self.take(2)?[1..]
                }
                [first, ..] if first == quote => return self.take(1).map(drop),
                _ => self.take(1)?,
            };
            self.append(field, byte)?;
        }
    }

    /// Reads what follows a backslash.
    fn escaped(&mut self) -> Result<u8> {
        let (radix, skipped, longest) = match self.rest {
            [b'0'..=b'7', ..] => (8, 0, 3),
            [b'x', digit, ..] if digit.is_ascii_hexdigit() => (16, 1, 2),
            _ => {
                let byte = self.take(1)?[0];
                let named = b"bfnrtv".iter().position(|&it| it == byte);
                return Ok(named.map_or(byte, |at| b"\x08\x0c\n\r\t\x0b"[at]));
            }
        };
        let digits = self.rest[skipped..].iter().take(longest);
        let digits = digits.map_while(|&digit| char::from(digit).to_digit(radix));
        let (value, count) = digits.fold((0, 0), |(sum, count), it| (sum * radix + it, count + 1));
        self.take(skipped + count).map(|_| value as u8)
    }

    fn binary_row(&mut self) -> Result<Option<Vec<Field<'a>>>> {
        if self.lines_passed == 0 {
            if self.take(SIGNATURE.len()).ok() != Some(SIGNATURE) || self.number(4)? >> 16 != 0 {
                fail!(BAD_COPY, "COPY file signature not recognized");
            }
            let extension = self.number(4)?;
            self.take(extension)?;
        }
        self.lines_passed += 1;
        let count = if self.rest.is_empty() { 0xffff } else { self.number(2)? };
        if count == 0xffff {
            if !self.rest.is_empty() {
                fail!(BAD_COPY, "received copy data after EOF marker");
            }
            return Ok(None);
        }
        let field = |_| {
            let length = self.number(4)?;
            let is_null = length == u32::MAX as usize;
            let bytes = self.take(if is_null { 0 } else { length })?.into();
            Ok(Field { bytes, is_null, is_quoted: false })
        };
        (0..count).map(field).collect::<Result<_>>().map(Some)
    }

    fn number(&mut self, bytes: usize) -> Result<usize> {
        Ok(self.take(bytes)?.iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        match self.rest.split_off(..length) {
            Some(taken) => Ok(taken),
            None => fail!(BAD_COPY, "unexpected end of the COPY data"),
        }
    }
}
