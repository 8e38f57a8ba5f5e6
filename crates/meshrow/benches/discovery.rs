//! Measures DNS and a template on one node: how soon each shows a write, and the rate of answers.
//!
//! `cargo bench --bench discovery -- RECORDS TEMPLATE_ROWS`. Each name has four records. Times count
//! from the write's acknowledgement, and every answer is checked.

use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use domain::base::{Message, MessageBuilder, Name, Rtype};
use domain::rdata::A;
use meshrow_client::Client;

const HTTP: &str = "127.0.0.1:7470";
const DNS: &str = "127.0.0.1:7453";
const SCHEMA: [&str; 2] = [
    "CREATE TABLE hosts (id INT PRIMARY KEY, service INT, ip TEXT)",
    "CREATE VIEW dns_records AS
     SELECT 's' || service || '.fleet' AS name, 'A' AS type, ip AS value, 5 AS ttl FROM hosts",
];
const WRITES: u32 = 300;
const WRITE_GAP: Duration = Duration::from_millis(10);
const POLL: Duration = Duration::from_micros(100);
const LOAD_TIME: Duration = Duration::from_secs(5);
/// Questions in flight.
const WINDOW: usize = 64;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start(dir: &Path, args: &[&str]) -> Result<Running> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshrow"));
    Ok(Running(command.args(args).current_dir(dir).stderr(Stdio::null()).spawn()?))
}

fn ask(socket: &UdpSocket, service: u32) -> Result<()> {
    let mut message = MessageBuilder::new_vec().question();
    message.push((Name::vec_from_str(&format!("s{service}.fleet"))?, Rtype::A))?;
    Ok(socket.send(message.as_slice()).map(drop)?)
}

fn hear(socket: &UdpSocket) -> Result<Vec<Ipv4Addr>> {
    let mut reply = [0; 512];
    let length = socket.recv(&mut reply)?;
    let reply = Message::from_octets(&reply[..length])?;
    reply.answer()?.limit_to::<A>().map(|it| Ok(it?.data().addr())).collect()
}

fn wait(mut holds: impl FnMut() -> Result<bool>) -> Result<Duration> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed().as_secs() < 120, "it never showed");
        thread::sleep(POLL);
    }
    Ok(began.elapsed())
}

/// Changes one row again and again, and prints how long each change took to show.
async fn time_writes(
    what: &str,
    client: &Client,
    shows: impl Fn(Ipv4Addr) -> Result<bool>,
) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..WRITES {
        let ip = Ipv4Addr::from(fastrand::u32(11 << 24..12 << 24));
        client.execute(&[format!("UPDATE hosts SET ip = '{ip}' WHERE id = 0").into()]).await?;
        times.push(wait(|| shows(ip))?);
        thread::sleep(WRITE_GAP);
    }
    times.sort();
    println!(
        "{what}: p50 {:.2?}, p99 {:.2?}",
        times[times.len() / 2],
        times[times.len() * 99 / 100]
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let sizes = Vec::from_iter(std::env::args().filter_map(|it| it.parse::<u32>().ok()));
    let [records, rows] = sizes[..].try_into().context("give RECORDS and TEMPLATE_ROWS")?;
    let (dir, client) = (tempfile::tempdir()?, Client::new(HTTP)?);
    let node = start(dir.path(), &["node", "--http", HTTP, "--dns", DNS, "--peer=127.0.0.1:0"])?;
    while client.migrate(&SCHEMA).await.is_err_and(|it| it.is_retryable()) {
        thread::sleep(WRITE_GAP);
    }
    let load = format!(
        "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {records})
         INSERT INTO hosts SELECT i, i / 4, printf('10.%d.%d.%d', i >> 16, i >> 8 & 255, i & 255) FROM n"
    );
    client.execute(&[load.into()]).await?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.connect(DNS).and_then(|()| socket.set_read_timeout(Some(LOAD_TIME)))?;
    let first = || ask(&socket, 0).and_then(|()| hear(&socket));
    println!("{records} records show after {:.2?}", wait(|| Ok(first()?.len() == 4))?);

    // A few names are far busier than the rest.
    let service = || (f64::from(records / 4).powf(fastrand::f64()) - 1.0) as u32;
    (0..WINDOW).try_for_each(|_| ask(&socket, service()))?;
    let (began, mut answers) = (Instant::now(), 0);
    while began.elapsed() < LOAD_TIME {
        ensure!(hear(&socket)?.len() == 4, "an answer lacks records");
        ask(&socket, service())?;
        answers += 1;
    }
    (0..WINDOW).try_for_each(|_| hear(&socket).map(drop))?;
    let status = fs::read_to_string(format!("/proc/{}/status", node.0.id()))?;
    let memory = status.lines().find(|it| it.starts_with("RssAnon")).unwrap_or_default();
    println!("{} answers a second; {memory}", answers / LOAD_TIME.as_secs());
    time_writes("DNS", &client, |ip| Ok(first()?.contains(&ip))).await?;

    let template = format!(
        "{{% for it in sql('SELECT * FROM hosts WHERE id < {rows} ORDER BY id') %}}\
         {{{{ it.ip }}}} s{{{{ it.service }}}}\n{{% endfor %}}"
    );
    fs::write(dir.path().join("in"), template)?;
    let _template = start(dir.path(), &["template", "--url", HTTP, "in:out"])?;
    let output = dir.path().join("out");
    wait(|| Ok(output.exists()))?;
    let shows = |ip| Ok(fs::read(&output)?.starts_with(format!("{ip} ").as_bytes()));
    time_writes(&format!("a template of {rows} rows"), &client, shows).await
}
