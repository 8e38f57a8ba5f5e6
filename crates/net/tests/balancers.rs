//! An address behind which a balancer chooses among nodes.

#[allow(dead_code, reason = "these tests use only some of it")]
mod peer;

use std::{net::SocketAddr, time::Duration};

use meshrow_net::{Event, Lane};
use peer::{Peer, config, eventually, numbered};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::sleep,
};

/// Gives each connection to the next of the targets.
async fn balance(targets: Vec<SocketAddr>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        for target in targets.into_iter().cycle() {
            let mut near = listener.accept().await.unwrap().0;
            let mut far = TcpStream::connect(target).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    address
}

#[tokio::test]
async fn a_node_that_keeps_asking_gets_past_itself_and_past_a_node_that_is_of_no_help() {
    let mut asker = Peer::bind(config("a", "iad")).await;
    let mut unhelpful = Peer::bind(config("b", "iad")).await;
    let mut wanted = Peer::bind(config("c", "iad")).await;
    let balancer =
        balance([&asker, &unhelpful, &wanted].map(|it| it.transport.local_addr()).into())
            .await
            .into();
    eventually(|| {
        asker.transport.send(balancer, Lane::Live, numbered(0, 8));
        assert!(!matches!(asker.events.try_recv(), Some(Event::Unreachable(_))));
        if unhelpful.events.try_recv().is_some() {
            unhelpful.send(&asker, Lane::Live, numbered(1, 8));
        }
        wanted.events.try_recv().is_some()
    })
    .await;
}

#[tokio::test]
async fn a_connection_to_a_nodes_own_address_stays_whether_or_not_it_calls_back() {
    let mut a = Peer::bind(config("a", "iad")).await;
    let mut b = Peer::bind(config("b", "iad")).await;
    for round in 0..12 {
        a.reach(&mut b).await;
        if round > 5 {
            b.reach(&mut a).await;
        }
        sleep(Duration::from_millis(250)).await;
    }
    assert_eq!((a.transport.counters().dials, b.transport.counters().dials), (1, 1));
}
