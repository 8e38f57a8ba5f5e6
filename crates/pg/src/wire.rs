//! A client's connection after start-up: messages in, with one of look-ahead, and buffered out.

use std::time::Duration;

use bytes::BytesMut;
use meshrow_api::ApiError;
use meshrow_core::mapped;
use meshrow_node::bring_along;
use meshrow_store::budget::{self, Reservation, Sending};
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request};
use pgwire::tokio::server::MaybeTls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::error::{Error, Result, state};
use crate::rows::is_binary;
use crate::types::{Field, Type};

/// Room for the largest row that a node stores, in hexadecimal.
const MAX_MESSAGE_BYTES: usize = 2 * meshrow_store::MAX_ROW_BYTES + (1 << 20);
const READ_BYTES: usize = 4 << 10;
/// A session that waits for its client keeps no larger buffer than this.
const IDLE_BYTES: usize = 2 * READ_BYTES;
/// A longer message needs a reservation, and its buffer is given back at once.
const BUFFER_BYTES: usize = 64 << 10;
/// A message is in memory this many times: as it came, decoded, and on its way to the writer.
const COPIES: usize = 3;
const LINGER_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Wire {
    socket: MaybeTls,
    context: DecodeContext,
    input: BytesMut,
    output: BytesMut,
    ahead: Option<Request>,
    /// For working on the last large message, until the client is waited for again.
    room: Reservation,
}

/// Ending the session frees all that it holds.
fn out_of_memory(error: ApiError) -> Error {
    Error { fatal: true, ..error.into() }
}

/// Removes as much from the front as may be copied for a client at once.
pub(crate) fn next_piece<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    bytes.split_off(..bytes.len().min(budget::piece_bytes())).filter(|it| !it.is_empty())
}

impl Wire {
    /// `input` has been read from the socket already.
    pub fn new(mut socket: MaybeTls, input: BytesMut) -> Self {
        if let MaybeTls::Tls(socket) = &mut socket {
            socket.get_mut().1.set_buffer_limit(Some(budget::TLS_BUFFER_BYTES));
        }
        let mut context = DecodeContext::default();
        (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
        Self {
            socket,
            context,
            input,
            output: BytesMut::new(),
            ahead: None,
            room: Reservation::default(),
        }
    }

    /// The next message. It is safe to drop this future.
    pub async fn receive(&mut self) -> Result<Request> {
        loop {
            if let Some(request) =
                self.ahead.take().map_or_else(|| self.decode(), |it| Ok(Some(it)))?
            {
                return Ok(request);
            }
            self.room = Reservation::default();
            if let Some(length) = self.next_length()
                && let Err(error) = budget::check_rest(COPIES * length, self.input.len())
            {
                return Err(self.refuse(length, error).await);
            }
            self.read().await?;
        }
    }

    fn next_length(&self) -> Option<usize> {
        self.input.first_chunk().map(|&[_, a, b, c, d]| u32::from_be_bytes([a, b, c, d]) as usize)
    }

    /// Skips the rest of the next message, so that its sender sees the error and not a reset.
    async fn refuse(&mut self, length: usize, error: ApiError) -> Error {
        let rest = (1 + length).saturating_sub(self.input.len());
        self.input = BytesMut::new();
        let (mut rest, mut nowhere) = ((&mut self.socket).take(rest as u64), tokio::io::sink());
        let _ = timeout(LINGER_TIME, tokio::io::copy(&mut rest, &mut nowhere)).await;
        out_of_memory(error)
    }

    /// The next message, left to be received. A client sends `Sync` or `Flush` before it waits.
    pub async fn peek(&mut self) -> Result<&Request> {
        let request = self.receive().await?;
        Ok(self.ahead.insert(request))
    }

    /// Resolves if the client goes away while the node works for it.
    pub async fn hung_up(&mut self) -> Error {
        while self.input.len() < BUFFER_BYTES {
            if let Err(error) = self.read().await {
                return error;
            }
        }
        std::future::pending().await
    }

    async fn read(&mut self) -> Result<()> {
        match &mut self.socket {
            MaybeTls::Plain(socket) => bring_along(socket),
            MaybeTls::Tls(socket) => bring_along(socket.get_mut().0),
            _ => {}
        }
        self.input.reserve(READ_BYTES);
        match self.socket.read_buf(&mut self.input).await? {
            0 => Err(Error::fatal(state::CONNECTION_FAILURE, "the client closed the connection")),
            _ => Ok(()),
        }
    }

    fn decode(&mut self) -> Result<Option<Request>> {
        let Some(length) = self.next_length() else { return Ok(None) };
        if length > MAX_MESSAGE_BYTES {
            let message = format!("a message is limited to {} MiB", MAX_MESSAGE_BYTES >> 20);
            return Err(Error::fatal(state::TOO_LARGE, message));
        }
        // The decoder would put U+FFFD in place of bad bytes, and that would be stored.
        let strings = match self.input[0] {
            b'Q' => 1,
            b'P' => 2,
            _ => 0,
        };
        let body = self.input.get(5..=length).unwrap_or_default();
        if body.split(|&byte| byte == 0).take(strings).any(|it| std::str::from_utf8(it).is_err()) {
            let message = "invalid byte sequence for encoding \"UTF8\" in a statement";
            return Err(Error::fatal(state::BAD_ENCODING, message));
        }
        if length > BUFFER_BYTES && !body.is_empty() {
            self.room = Reservation::default();
            let texts = body.split(|&byte| byte == 0).take(strings).flat_map(str::from_utf8);
            let bytes = (COPIES - 1) * length + texts.map(budget::token_bytes).sum::<usize>();
            self.room = budget::reserve(bytes).map_err(out_of_memory)?;
        } else if strings > 0 || self.input[0] == b'B' {
            // Only these begin new work.
            budget::check(0).map_err(out_of_memory)?;
        }
        let request = Request::decode(&mut self.input, &self.context)
            .map_err(|error| Error::fatal(state::PROTOCOL_VIOLATION, error))?;
        if request.is_some() && length > BUFFER_BYTES {
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(request)
    }

    pub fn send(&mut self, message: impl Message) -> Result<()> {
        let start = self.output.len();
        message.encode(&mut self.output).map_err(|error| {
            self.output.truncate(start);
            Error::new(state::TOO_LARGE, error)
        })
    }

    pub fn send_error(&mut self, error: &Error) -> Result<()> {
        self.send_error_with(error, [])
    }

    pub fn send_error_with(
        &mut self,
        error: &Error,
        more: impl IntoIterator<Item = (u8, String)>,
    ) -> Result<()> {
        let mut fields = error.fields(if error.fatal { "FATAL" } else { "ERROR" });
        fields.extend(more);
        self.send(ErrorResponse::new(fields))
    }

    pub fn send_notice(&mut self, severity: &str, notice: &Error) -> Result<()> {
        self.send(NoticeResponse::new(notice.fields(severity)))
    }

    pub fn send_fields(&mut self, fields: &[Field], formats: &[i16]) -> Result<()> {
        let describe = |(at, field): (usize, &Field)| {
            let (kind, format) = (field.kind.unwrap_or(Type::Text), is_binary(formats, at).into());
            FieldDescription::new(field.name.clone(), 0, 0, kind.oid(), kind.size(), -1, format)
        };
        self.send(RowDescription::new(fields.iter().enumerate().map(describe).collect()))
    }

    /// Sends messages that are encoded already. They may be mapped.
    pub async fn send_encoded(&mut self, mut messages: &[u8]) -> Result<()> {
        if messages.len() < budget::piece_bytes() {
            self.output.extend_from_slice(&mapped::in_memory(messages));
            return self.make_room().await;
        }
        self.write_out().await?;
        let _sending = Sending::begin();
        while let Some(piece) = next_piece(&mut messages) {
            self.socket.write_all(&mapped::in_memory(piece)).await?;
        }
        Ok(())
    }

    /// Keeps a long pipeline's replies from piling up.
    pub async fn make_room(&mut self) -> Result<()> {
        if self.output.len() < budget::piece_bytes() {
            return Ok(());
        }
        let _sending = Sending::begin();
        self.write_out().await
    }

    /// Sends all that the client waits for. It may then stay idle for as long as it likes.
    pub async fn flush(&mut self) -> Result<()> {
        self.write_out().await?;
        for buffer in [&mut self.input, &mut self.output] {
            // Its capacity leaves out what has been consumed.
            if buffer.is_empty() && buffer.try_reclaim(IDLE_BYTES + 1) {
                *buffer = BytesMut::new();
            }
        }
        Ok(())
    }

    async fn write_out(&mut self) -> Result<()> {
        self.socket.write_all(&self.output).await?;
        self.output.clear();
        if self.output.capacity() > 4 * BUFFER_BYTES {
            self.output = BytesMut::new();
        }
        Ok(self.socket.flush().await?)
    }
}

#[cfg(test)]
mod tests {
    use pgwire::messages::simplequery::Query;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn an_idle_session_keeps_no_room_for_its_last_query_or_result() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = MaybeTls::Plain(listener.accept().await.unwrap().0);
        let (mut wire, mut query) = (Wire::new(socket, BytesMut::new()), BytesMut::new());
        Query::new("x".repeat(60_000)).encode(&mut query).unwrap();
        let received = tokio::spawn(async move {
            client.write_all(&query).await.unwrap();
            tokio::io::copy(&mut client, &mut tokio::io::sink()).await.unwrap()
        });
        wire.receive().await.unwrap();
        for _ in 0..100 {
            wire.send_encoded(&[0; 1000]).await.unwrap();
        }
        wire.flush().await.unwrap();
        assert!(!wire.output.try_reclaim(10_000) && !wire.input.try_reclaim(10_000));
        drop(wire);
        assert_eq!(received.await.unwrap(), 100_000);
    }
}
