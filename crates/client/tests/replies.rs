//! What the client makes of replies that a healthy node never gives.

use meshrow_client::{Client, Code, Error, Value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

/// A client of a server that sends `reply` once, a byte at a time, and hangs up.
async fn replying(reply: String) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket.read_u8().await.unwrap();
        for byte in reply.bytes() {
            socket.write_u8(byte).await.unwrap();
            tokio::task::yield_now().await;
        }
        socket.shutdown().await.unwrap();
        let _ = socket.read_to_end(&mut Vec::new()).await;
    });
    client
}

const ROWS: &str = "HTTP/1.1 200 OK\r\n\r\n{\"columns\":[\"a\"]}\n{\"row\":[1,[\"é\"]]}\n";

#[tokio::test]
async fn rows_are_read_across_any_chunking() {
    let client = replying(format!("{ROWS}{{\"eoq\":{{\"time\":0.5}}}}\n")).await;
    let rows = client.query("SELECT").await.unwrap();
    assert_eq!(rows.columns(), ["a"]);
    assert_eq!(rows.collect().await.unwrap(), [[Value::from("é")]]);
}

#[tokio::test]
async fn a_result_cut_short_is_an_error() {
    let rows = replying(ROWS.into()).await.query("SELECT").await.unwrap();
    assert!(matches!(rows.collect().await, Err(Error::Interrupted { .. })));
}

#[tokio::test]
async fn an_error_after_the_first_rows_is_passed_on() {
    let client = replying(format!("{ROWS}{{\"error\":\"integer overflow\"}}\n")).await;
    let error = client.query("SELECT").await.unwrap().collect().await.unwrap_err();
    assert_eq!(error.to_string(), "integer overflow");
}

#[tokio::test]
async fn a_write_without_a_reply_may_have_committed() {
    let error = replying(String::new()).await.execute(&["DELETE".into()]).await.unwrap_err();
    assert!(error.may_have_committed() && !error.is_retryable(), "{error:?}");
}

#[tokio::test]
async fn an_overloaded_node_gives_its_retry_hint() {
    let reply = "HTTP/1.1 429 X\r\nretry-after: 2\r\n\r\n{\"error\":\"x\",\"code\":\"overloaded\"}";
    let error = replying(reply.into()).await.execute(&["DELETE".into()]).await.unwrap_err();
    assert_eq!(error.code(), Some(Code::Overloaded));
    assert!(error.is_retryable() && !error.may_have_committed());
    assert!(matches!(error, Error::Node { retry_after: Some(hint), .. } if hint.as_secs() == 2));
}

#[tokio::test]
async fn another_kind_of_server_is_named_as_such() {
    let error = replying("HTTP/1.1 404 X\r\n\r\n<html>".into()).await.status().await.unwrap_err();
    assert!(error.to_string().contains("does not reply like a Meshrow node"), "{error}");
    assert!(matches!(Client::new("postgresql://localhost"), Err(Error::Url(_))));
}

#[tokio::test]
async fn a_missed_count_is_not_sent_again_without_its_key() {
    let reply = "HTTP/1.1 409 X\r\n\r\n{\"error\":\"x\",\"code\":\"conflict\",\"statement\":0}";
    let (client, mut options) = (replying(reply.into()).await, Default::default());
    let error = client.execute_keyed(&["DELETE".into()], &mut options).await.unwrap_err();
    assert_eq!(error.code(), Some(Code::Conflict));
}
