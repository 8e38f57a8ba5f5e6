//! A subscription against servers that fail, lag or stand in for a node.

use std::time::Duration;

use meshrow_client::{Client, Subscription, Update};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
const RESULT: &str = "HTTP/1.1 200 OK\r\ncorro-query-id: a\r\n\r\n{\"columns\":[\"a\"]}\n\
    {\"eoq\":{\"time\":0,\"change_id\":1,\"sent\":0}}\n";

fn refusal(status: u16) -> String {
    format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 7\r\n\r\n<html>\n")
}

/// Subscribes to a server that gives each connection the next reply, after `delay`. The last stays open.
async fn subscribe(replies: Vec<String>, delay: Duration) -> Subscription {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        for (at, reply) in replies.iter().enumerate() {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            sleep(delay).await;
            socket.write_all(reply.as_bytes()).await.unwrap();
            if at + 1 < replies.len() {
                socket.shutdown().await.unwrap();
            }
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    client.subscribe("SELECT a")
}

/// The next update, from calls that are each cancelled after 10 ms.
async fn impatiently(subscription: &mut Subscription) -> Update {
    let polling = async {
        loop {
            if let Ok(update) = timeout(Duration::from_millis(10), subscription.next()).await {
                return update.unwrap();
            }
        }
    };
    timeout(PATIENCE, polling).await.expect("no update came")
}

#[tokio::test]
async fn cancelled_calls_delay_neither_a_reconnect_nor_the_notice_of_silence() {
    let replies = vec![String::new(), String::new(), RESULT.into()];
    let mut subscription = subscribe(replies, Duration::from_millis(50)).await;
    for _ in 0..2 {
        assert!(matches!(impatiently(&mut subscription).await, Update::Interrupted(_)));
    }
    assert!(matches!(impatiently(&mut subscription).await, Update::Reset { .. }));
    let update = impatiently(&mut subscription).await;
    assert!(matches!(update, Update::Interrupted(cause) if cause.to_string().contains("silent")));
}

#[tokio::test]
async fn what_a_balancer_says_in_a_nodes_place_only_interrupts() {
    let change = "HTTP/1.1 200 OK\r\n\r\n{\"change\":[\"insert\",1,[1],2]}\n\
        {\"boundary\":{\"change_id\":2}}\n";
    let replies =
        vec![refusal(503), RESULT.into(), refusal(502), refusal(404), refusal(200), change.into()];
    let mut subscription = subscribe(replies, Duration::ZERO).await;
    let mut kinds = String::new();
    while !kinds.ends_with('C') {
        kinds.push(match timeout(PATIENCE, subscription.next()).await.unwrap().unwrap() {
            Update::Reset { .. } => 'R',
            Update::Changes(_) => 'C',
            Update::Interrupted(_) => 'i',
        });
    }
    assert_eq!(kinds, "iRiiiiC");
    assert!(subscribe(vec![refusal(404)], Duration::ZERO).await.next().await.is_err());
}

#[tokio::test]
async fn a_reader_is_behind_by_the_time_that_its_lines_have_waited() {
    let step = |id: u64, sent: u64| {
        format!(
            "{{\"change\":[\"insert\",{id},[1],{id}]}}\n\
            {{\"boundary\":{{\"change_id\":{id},\"sent\":{sent}}}}}\n"
        )
    };
    let reply = [RESULT.into(), step(2, 0), step(3, 0), step(4, 1000), step(5, 2000)].concat();
    let mut subscription = subscribe(vec![reply], Duration::ZERO).await;
    let (progress, lag) = (subscription.progress(), Duration::from_millis(1200));
    for _ in 0..2 {
        subscription.next().await.unwrap();
    }
    // First while it applies a step, and then because the next has waited meanwhile.
    sleep(lag).await;
    for _ in 0..3 {
        assert!(progress.behind().is_some_and(|behind| behind >= Duration::from_secs(1)));
        subscription.next().await.unwrap();
    }
    let _ = timeout(Duration::ZERO, subscription.next()).await;
    assert_eq!(progress.behind(), None);
}

fn failure(status: u16, code: &str) -> String {
    let body = format!(r#"{{"error":"no","code":"{code}"}}"#);
    format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// A server that gives each connection the next reply, and then says which requests had `text`.
async fn serve<const N: usize>(
    replies: [String; N],
    text: &'static str,
) -> (Client, JoinHandle<Vec<bool>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    let server = tokio::spawn(async move {
        let mut has_text = Vec::new();
        for reply in replies {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut request = String::new();
            socket.read_line(&mut request).await.unwrap();
            has_text.push(request.contains(text));
            socket.write_all(reply.as_bytes()).await.unwrap();
            socket.shutdown().await.unwrap();
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
        has_text
    });
    (client, server)
}

#[tokio::test]
async fn only_a_node_that_is_not_behind_can_end_a_subscription_by_refusing_its_query() {
    let first = || RESULT.replace(r#""sent":0"#, r#""token":"seen""#);
    let (no_table, late) = (|| failure(400, "bad_sql"), failure(504, "token_timeout"));
    let replies = [first(), no_table(), late, first(), no_table(), no_table()];
    let (client, server) = serve(replies, "after=seen").await;
    let (mut subscription, mut kinds) = (client.subscribe("SELECT a"), String::new());
    while let Ok(update) = timeout(PATIENCE, subscription.next()).await.unwrap() {
        kinds.push(if matches!(update, Update::Reset { .. }) { 'R' } else { 'i' });
    }
    assert_eq!(kinds, "RiiRi");
    assert_eq!(server.await.unwrap(), [false, false, true, false, false, true]);
}

#[tokio::test]
async fn every_node_behind_a_balancer_is_asked_for_the_token_until_it_expires() {
    let first = RESULT.replace(r#""sent":0"#, r#""token":"theirs""#);
    let replies =
        [first, failure(504, "token_timeout"), failure(410, "token_expired"), RESULT.into()];
    let (client, server) = serve(replies, "after=mine").await;
    let mut subscription = client.subscribe("SELECT a").after("mine");
    for is_reset in [true, false, false, true] {
        let update = timeout(PATIENCE, subscription.next()).await.unwrap().unwrap();
        assert_eq!(matches!(update, Update::Reset { .. }), is_reset, "{update:?}");
    }
    drop(subscription);
    assert_eq!(server.await.unwrap(), [true, true, true, false]);
}

#[tokio::test]
async fn only_a_node_that_is_not_behind_can_say_that_a_subscription_is_no_longer_incremental() {
    let first = || RESULT.replace(r#""sent":0"#, r#""token":"seen""#);
    let no_index = || failure(400, "bad_request");
    let replies = [first(), no_index(), first(), no_index(), no_index()];
    let (client, server) = serve(replies, "after=seen").await;
    let (mut subscription, mut kinds) = (client.subscribe("SELECT a").incremental(), String::new());
    while let Ok(update) = timeout(PATIENCE, subscription.next()).await.unwrap() {
        kinds.push(if matches!(update, Update::Reset { .. }) { 'R' } else { 'i' });
    }
    assert_eq!(kinds, "RiRi");
    assert_eq!(server.await.unwrap(), [false, false, true, false, true]);
}

#[tokio::test]
async fn a_subscription_whose_token_never_arrives_tells_of_the_refusal_and_ends_with_it() {
    let first = RESULT.replace(r#""sent":0"#, r#""token":"seen""#);
    let (no_table, late) = (|| failure(400, "bad_sql"), failure(504, "token_timeout"));
    let replies = [first, no_table(), late, no_table(), failure(410, "token_expired")];
    let mut subscription = serve(replies, "").await.0.subscribe("SELECT a");
    let mut next = async || timeout(PATIENCE, subscription.next()).await.unwrap();
    assert!(next().await.is_ok() && next().await.is_ok());
    let Ok(Update::Interrupted(cause)) = next().await else { panic!("it did not go on") };
    for error in [cause, next().await.unwrap_err()] {
        assert_eq!(error.code(), Some(meshrow_api::Code::BadSql));
    }
}

#[tokio::test]
async fn what_a_balancer_says_in_a_nodes_place_only_interrupts_a_feed_too() {
    let resume = |at| format!("HTTP/1.1 200 OK\r\n\r\n{{\"resume\":{{\"from\":\"{at}\"}}}}\n");
    let mut feed = serve([resume(1), refusal(404), refusal(200), resume(2)], "").await.0.changes();
    for is_cursor in [true, false, false, false, true] {
        let event = timeout(PATIENCE, feed.next()).await.unwrap().unwrap();
        assert_eq!(matches!(event, meshrow_client::FeedEvent::Resume { .. }), is_cursor);
    }
    for status in [404, 200] {
        assert!(serve([refusal(status)], "").await.0.changes().next().await.is_err());
    }
}
