//! Turns a result's `DataRow` messages into the data of `COPY … TO STDOUT`.

use super::{Format, Header, Options, SIGNATURE};
use crate::types::Field;

/// A message's type and length.
const MESSAGE_HEAD: usize = 5;
/// At the start of the data, `COPY FROM` would drop this character as a byte order mark.
const MARK: &[u8] = "\u{feff}".as_bytes();

pub(crate) struct Encoder<'a> {
    options: &'a Options,
    fields: &'a [Field],
    /// Binary data has a header, which clients expect in one message with what follows it.
    prefix: Vec<u8>,
}

/// A stretch of a line. It may be cut anywhere, and its pieces [written](Encoder::put) one by one.
#[derive(Clone, Copy)]
pub(crate) struct Part<'a> {
    pub bytes: &'a [u8],
    pub is_escaped: bool,
}

fn plain(bytes: &[u8]) -> Part<'_> {
    Part { bytes, is_escaped: false }
}

impl<'a> Encoder<'a> {
    pub fn new(options: &'a Options, fields: &'a [Field]) -> Self {
        let prefix = if options.is_binary() { [SIGNATURE, &[0; 8]].concat() } else { Vec::new() };
        Self { options, fields, prefix }
    }

    pub fn header(&self) -> Option<Vec<u8>> {
        let names = self.fields.iter().map(|field| Some(field.name.as_bytes()));
        let mut out = Vec::new();
        self.line(names, false, |part| self.put(part, &mut out));
        (self.options.header != Header::Absent).then_some(out)
    }

    /// What must come before the next row, in its message.
    pub fn take_prefix(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.prefix)
    }

    /// Gives `each` the parts of a row, with no copy of its cells.
    pub fn row<'c>(&'c self, message: &'c [u8], mut each: impl FnMut(Part<'c>)) {
        let mut rest = &message[MESSAGE_HEAD..];
        if self.options.is_binary() {
            return each(plain(rest));
        }
        rest = &rest[2..];
        let cells = std::iter::from_fn(|| {
            let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            Some(usize::try_from(length).ok().and_then(|length| rest.split_off(..length)))
        });
        self.line(cells, true, each);
    }

    pub fn trailer(self) -> Option<Vec<u8>> {
        self.options.is_binary().then(|| [&self.prefix[..], &[0xff; 2]].concat())
    }

    fn line<'c>(
        &'c self,
        cells: impl Iterator<Item = Option<&'c [u8]>>,
        is_row: bool,
        mut each: impl FnMut(Part<'c>),
    ) {
        let options = self.options;
        let [delimiter, quote] = [&options.delimiter, &options.quote].map(std::slice::from_ref);
        for (at, (cell, field)) in cells.zip(self.fields).enumerate() {
            if at > 0 {
                each(plain(delimiter));
            }
            let Some(cell) = cell else {
                each(plain(options.null.as_bytes()));
                continue;
            };
            let after_mark = cell.strip_prefix(MARK).filter(|_| at == 0);
            if options.format == Format::Text {
                if after_mark.is_some() {
                    each(plain(br"\357\273\277"));
                }
                each(Part { bytes: after_mark.unwrap_or(cell), is_escaped: true });
            } else if is_row && options.force_quote.has(&field.name)
                || after_mark.is_some()
                || self.needs_quotes(cell)
            {
                each(plain(quote));
                each(Part { bytes: cell, is_escaped: true });
                each(plain(quote));
            } else {
                each(plain(cell));
            }
        }
        each(plain(b"\n"));
    }

    fn needs_quotes(&self, cell: &[u8]) -> bool {
        let Options { delimiter, quote, ref null, .. } = *self.options;
        let is_special = |byte: &u8| [delimiter, quote, b'\r', b'\n'].contains(byte);
        cell == null.as_bytes() || cell == b"\\." || cell.iter().any(is_special)
    }

    pub fn put(&self, part: Part, out: &mut Vec<u8>) {
        let Options { delimiter, quote, escape, .. } = *self.options;
        if !part.is_escaped {
            return out.extend(part.bytes);
        }
        let is_csv = self.options.format == Format::Csv;
        for &byte in part.bytes {
            match byte {
                _ if is_csv && (byte == quote || byte == escape) => out.extend([escape, byte]),
                _ if is_csv => out.push(byte),
                8..=13 => out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                0 => out.extend(b"\\000"),
                _ if byte == b'\\' || byte == delimiter => out.extend([b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }
}
