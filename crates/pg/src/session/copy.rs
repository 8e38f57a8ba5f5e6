//! The messages of `COPY`. Its work is done by an ordinary `INSERT` or `SELECT`.

use std::sync::Arc;

use meshrow_core::mapped;
use meshrow_node::Role;
use meshrow_node::block_in_place;
use meshrow_schema::lexer::quote;
use meshrow_store::{Line, budget};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse};

use super::prepare::Source;
use super::{Outcome, Session};
use crate::copy::{Encoder, Options, Part, Receiver, Target};
use crate::error::{Error, Result, fail, state};
use crate::names;
use crate::prepared::Prepared;
use crate::rows::Layout;
use crate::sql::{Command, Copy, CopyKind};
use crate::wire::{Wire, next_piece};

impl Session {
    pub(super) async fn copy(&mut self, copy: &Copy, last: bool) -> Result<Outcome> {
        let count = match &copy.kind {
            CopyKind::From(table, columns) => {
                self.copy_from(table, columns, &copy.options, last).await?
            }
            CopyKind::To(table, columns) => {
                let from = format!("FROM public.{}", quote(table));
                let query = match self.columns_of(table, columns).await? {
                    all if all.is_empty() => format!("SELECT * {from}"),
                    // The client learns which columns there are, as it does from a `*`.
                    all if columns.is_empty() => {
                        format!("WITH shown AS (SELECT * {from}) SELECT {} {from}", quoted(&all))
                    }
                    listed => format!("SELECT {} {from}", quoted(&listed)),
                };
                self.copy_to(&query, &copy.options).await?
            }
            CopyKind::Query(query) => self.copy_to(query, &copy.options).await?,
        };
        Ok(Outcome::done(format!("COPY {count}")))
    }

    /// The listed columns, or else the table's. A view has none.
    async fn columns_of(&mut self, table: &str, listed: &[String]) -> Result<Vec<String>> {
        let schema = self.schema().await?;
        // The statement that does the work judges the name's case.
        let table = names::relation_called(&schema.catalog, table).unwrap_or(table);
        let Some(table) = schema.catalog.table(table).filter(|_| listed.is_empty()) else {
            return Ok(listed.to_vec());
        };
        let stored = table.columns.iter().filter(|column| column.generated.is_none());
        Ok(stored.map(|column| column.name.clone()).collect())
    }

    async fn prepare_own(&mut self, sql: &str) -> Result<Arc<Prepared>> {
        let schema = self.schema().await?;
        self.prepare(&Source::new(sql.to_owned(), Vec::new()), &schema)
    }

    async fn copy_from(
        &mut self,
        table: &str,
        listed: &[String],
        options: &Options,
        last: bool,
    ) -> Result<u64> {
        self.check_may(Role::Write)?;
        let columns = self.columns_of(table, listed).await?;
        if columns.is_empty() {
            return Err(Error::new("42P01", format!("no such table: {table}")));
        }
        options.check_columns(&columns)?;
        let values: Vec<_> = (1..=columns.len()).map(|number| format!("${number}")).collect();
        // A client that named no columns must not fail because one is renamed before its commit.
        // But with no list, an `INSERT` would give values to generated columns too.
        let width = self.schema().await?.catalog.table(table).map(|it| it.columns.len());
        let is_whole = listed.is_empty() && width == Some(columns.len());
        let list = if is_whole { String::new() } else { format!("({})", quoted(&columns)) };
        let insert =
            format!("INSERT INTO public.{} {list} VALUES ({})", quote(table), values.join(", "));
        let insert = self.prepare_own(&insert).await?;
        self.enter(&insert, last)?;

        let (format, count) = (i8::from(options.is_binary()), columns.len());
        self.link.wire.send(CopyInResponse::new(
            format,
            count as i16,
            vec![format.into(); count],
        ))?;
        self.link.wire.flush().await?;
        let receiver = self.receive_data(options).await?;
        let schema = self.schema().await?;
        let target = |(name, &parameter): (String, _)| {
            let column = schema.catalog.table(table).and_then(|table| table.column(&name));
            let not_null = column.is_some_and(|column| column.not_null);
            Target { not_null, name, parameter, zone: insert.reading.zone.clone() }
        };
        let key = schema.catalog.table(table).into_iter().flat_map(|table| table.key_columns());
        let place = |name: &str| columns.iter().position(|it| it.eq_ignore_ascii_case(name));
        let key: Vec<_> = key.map_while(|column| place(&column.name)).collect();
        let targets = columns.into_iter().zip(&insert.parameters).map(target).collect();
        let data = block_in_place(|| receiver.finish(targets, &key, || self.server.node.spool()))?;

        let line = Line { input: Some(data), ..self.line(&insert, Vec::new())? };
        let result = self.write_line(&insert, Arc::new(line), last).await?;
        Ok(result.rows_affected)
    }

    async fn receive_data(&mut self, options: &Options) -> Result<Receiver> {
        let mut receiver = Receiver::new(options.clone(), self.server.node.spool());
        loop {
            match self.receive().await? {
                Request::CopyData(piece) => receiver.push(&piece.data, false)?,
                Request::CopyDone(_) => return Ok(receiver),
                Request::CopyFail(it) => fail!(CANCELLED, "COPY from stdin failed: {}", it.message),
                // Drivers send these behind any statement, before they learn that it is a COPY.
                Request::Flush(_) | Request::Sync(_) => {}
                _ => {
                    return Err(Error::fatal(
                        state::PROTOCOL_VIOLATION,
                        "COPY was left unfinished",
                    ));
                }
            }
        }
    }

    async fn copy_to(&mut self, query: &str, options: &Options) -> Result<u64> {
        let read = self.prepare_own(query).await?;
        if !matches!(read.command, Command::Read { .. } | Command::Catalog) || read.bound > 0 {
            fail!(NOT_SUPPORTED, "COPY takes only a SELECT that has no parameters");
        }
        let (announced, format) = (options.is_binary(), i8::from(options.is_binary()));
        let layout = Layout { announced, formats: vec![format.into()], ..Layout::of(&read) };
        let mut rows = self.execute(&read, Vec::new(), layout, false).await?.rows;
        let (fields, count, wire) = (rows.fields.clone(), rows.count, &mut self.link.wire);
        options.check_columns(&Vec::from_iter(fields.iter().map(|it| it.name.clone())))?;
        let formats = vec![format.into(); fields.len()];
        wire.send(CopyOutResponse::new(format, fields.len() as i16, formats))?;

        let data = |bytes: Vec<u8>| CopyData::new(bytes.into());
        let mut encoder = Encoder::new(options, &fields);
        encoder.header().map(|header| wire.send(data(header))).transpose()?;
        while rows.count > 0 {
            let (mut line, row) = (encoder.take_prefix(), rows.take(1).0);
            if row.len() > budget::piece_bytes() {
                send_long_row(wire, &encoder, &line, &row).await?;
                continue;
            }
            line.reserve(row.len());
            encoder.row(&mapped::into_memory(row), |part| encoder.put(part, &mut line));
            wire.send(data(line))?;
            wire.make_room().await?;
        }
        encoder.trailer().map(|trailer| wire.send(data(trailer))).transpose()?;
        wire.send(CopyDone::new()).map(|()| count)
    }
}

/// Sends one `CopyData`, with only a piece of it in memory. A first pass finds its length.
async fn send_long_row(
    wire: &mut Wire,
    encoder: &Encoder<'_>,
    prefix: &[u8],
    row: &[u8],
) -> Result<()> {
    let (mut parts, mut length) =
        (vec![Part { bytes: prefix, is_escaped: false }], size_of::<i32>());
    encoder.row(row, |part| parts.push(part));
    mapped::confirm(row);
    let pieces = || {
        parts.iter().copied().flat_map(|mut part| {
            std::iter::from_fn(move || {
                let piece = mapped::in_memory(next_piece(&mut part.bytes)?);
                let mut out = Vec::with_capacity(piece.len());
                encoder.put(Part { bytes: &piece, ..part }, &mut out);
                Some(out)
            })
        })
    };
    let pieces = || Box::new(pieces()) as Box<dyn Iterator<Item = Vec<u8>> + Send + '_>;
    for piece in pieces() {
        length += piece.len();
        tokio::task::coop::consume_budget().await;
    }
    let Ok(length) = i32::try_from(length) else {
        fail!(TOO_LARGE, "a row of COPY is limited to 2 GiB")
    };
    wire.send_encoded(&[&b"d"[..], &length.to_be_bytes()].concat()).await?;
    for piece in pieces() {
        wire.send_encoded(&piece).await?;
    }
    Ok(())
}

fn quoted(names: &[String]) -> String {
    names.iter().map(|name| quote(name)).collect::<Vec<_>>().join(", ")
}
