//! Sends one transaction over and over, from clients that each wait for their reply, and prints the count.
//!
//! Usage: post ADDRESS CLIENTS SECONDS ROWS BODY [keyed]. In the body `@K` becomes a key, of which the low
//! ones are far busier, and `@N` a new number. With `keyed` each request has an idempotency key.

use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

const THREADS: usize = 4;

fn read_reply(socket: &mut BufReader<TcpStream>) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(socket.read_line(&mut head).unwrap() > 0, "the node hung up");
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.unwrap().parse().unwrap()];
    socket.read_exact(&mut body).unwrap();
    let body = String::from_utf8(body).unwrap();
    assert!(head.starts_with("HTTP/1.1 200") && body.contains("\"rows_affected\":1"), "{body}");
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (clients, rows) = (args[1].parse::<usize>().unwrap(), args[3].parse::<f64>().unwrap());
    let end = Instant::now() + Duration::from_secs_f64(args[2].parse().unwrap());
    let drive = |thread: usize| {
        let (random, mut sent) = (RandomState::new(), 0_u64);
        let mut send = |socket: &mut BufReader<TcpStream>| {
            sent += 1;
            let number = random.hash_one(sent) >> 11;
            let key = rows.powf((number as f64 / (1_u64 << 53) as f64).sqrt()) as u64;
            let body = args[4].replace("@K", &key.to_string()).replace("@N", &number.to_string());
            let header = args.get(5).map(|_| format!("idempotency-key: {number:016x}-{number:019}\r\n"));
            let request = format!(
                "POST /v1/transactions HTTP/1.1\r\nhost: {}\r\ncontent-type: application/json\r\n\
                 {}content-length: {}\r\n\r\n{body}",
                args[0],
                header.unwrap_or_default(),
                body.len()
            );
            socket.get_mut().write_all(request.as_bytes()).unwrap();
        };
        let connect = |_| BufReader::new(TcpStream::connect(&args[0]).unwrap());
        let mut sockets = Vec::from_iter((thread..clients).step_by(THREADS).map(connect));
        sockets.iter_mut().for_each(&mut send);
        while Instant::now() < end {
            for socket in &mut sockets {
                read_reply(socket);
                send(socket);
            }
        }
        sockets.iter_mut().for_each(read_reply);
        sent
    };
    let sent: u64 = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..clients.min(THREADS)).map(|it| scope.spawn(move || drive(it))));
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    });
    println!("{sent}");
}
