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

impl<'a> Encoder<'a> {
    pub fn new(options: &'a Options, fields: &'a [Field]) -> Self {
        let prefix = if options.is_binary() { [SIGNATURE, &[0; 8]].concat() } else { Vec::new() };
        Self { options, fields, prefix }
    }

    pub fn header(&self) -> Option<Vec<u8>> {
        let names = self.fields.iter().map(|field| Some(field.name.as_bytes()));
        (self.options.header != Header::Absent).then(|| self.line(names, false))
    }

    pub fn row(&mut self, message: &[u8]) -> Vec<u8> {
        let mut rest = &message[MESSAGE_HEAD..];
        if self.options.is_binary() {
            return [&std::mem::take(&mut self.prefix), rest].concat();
        }
        rest = &rest[2..];
        let cells = std::iter::from_fn(|| {
            let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            Some(usize::try_from(length).ok().and_then(|length| rest.split_off(..length)))
        });
        self.line(cells, true)
    }

    pub fn trailer(self) -> Option<Vec<u8>> {
        self.options.is_binary().then(|| [&self.prefix[..], &[0xff; 2]].concat())
    }

    fn line<'c>(&self, cells: impl Iterator<Item = Option<&'c [u8]>>, is_row: bool) -> Vec<u8> {
        let (options, mut out) = (self.options, Vec::with_capacity(256));
        for (cell, field) in cells.zip(self.fields) {
            match cell {
                None => out.extend(options.null.as_bytes()),
                Some(cell) if options.format == Format::Text => self.escape(cell, &mut out),
                Some(cell) => {
                    self.quote(cell, is_row && options.force_quote.has(&field.name), &mut out);
                }
            }
            out.push(options.delimiter);
        }
        out.pop();
        out.push(b'\n');
        out
    }

    fn escape(&self, mut cell: &[u8], out: &mut Vec<u8>) {
        if out.is_empty()
            && let Some(rest) = cell.strip_prefix(MARK)
        {
            out.extend(br"\357\273\277");
            cell = rest;
        }
        for &byte in cell {
            match byte {
                8..=13 => out.extend([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
                0 => out.extend(b"\\000"),
                _ if byte == b'\\' || byte == self.options.delimiter => out.extend([b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }

    fn quote(&self, cell: &[u8], forced: bool, out: &mut Vec<u8>) {
        let Options { delimiter, quote, escape, ref null, .. } = *self.options;
        let is_special = |byte: &u8| [delimiter, quote, b'\r', b'\n'].contains(byte);
        let forced = forced || out.is_empty() && cell.starts_with(MARK);
        if !(forced || cell == null.as_bytes() || cell == b"\\." || cell.iter().any(is_special)) {
            return out.extend(cell);
        }
        out.push(quote);
        for &byte in cell {
            out.extend([quote, escape].contains(&byte).then_some(escape));
            out.push(byte);
        }
        out.push(quote);
    }
}
