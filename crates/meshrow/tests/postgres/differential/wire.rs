//! A real PostgreSQL server, and a client that shows every byte of an answer.

use std::collections::HashMap;
use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use crate::protocol::message;

/// PostgreSQL does not run as root.
const NOBODY: u32 = 65534;

/// It listens on a socket in its own directory.
pub struct Postgres(tempfile::TempDir);

impl Postgres {
    pub fn start() -> Self {
        Self::with("-h ''")
    }

    /// One that also listens on this port of the loopback address, for a driver that needs TCP.
    pub fn on_port(port: u16) -> Self {
        Self::with(&format!("-h 127.0.0.1 -p {port}"))
    }

    fn with(listening: &str) -> Self {
        let server = Self(tempfile::tempdir().unwrap());
        if server.0.path().metadata().unwrap().uid() == 0 {
            chown(server.0.path(), Some(NOBODY), None).unwrap();
        }
        let options = format!(
            "-k {} {listening} -F -c TimeZone=UTC -c jit=off -c lock_timeout=10s",
            server.0.path().display()
        );
        server.run("initdb", &["-N", "-U", "me", "-A", "trust", "--locale=C.UTF-8"]);
        server.run("pg_ctl", &["start", "-l", "/dev/null", "-o", &options]);
        server
    }

    fn run(&self, program: &str, args: &[&str]) {
        // Debian keeps the server's programs off the path.
        let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten();
        let dir =
            versions.map(|it| it.unwrap().path().join("bin")).max().unwrap_or_else(PathBuf::new);
        let mut command = Command::new(dir.join(program));
        command.args(args).env("PGDATA", self.0.path().join("data")).current_dir(&self.0);
        let output = command.uid(self.0.path().metadata().unwrap().uid()).output().unwrap();
        assert!(output.status.success() || std::thread::panicking(), "{program}: {output:?}");
    }

    pub fn url(&self) -> String {
        format!("postgresql://me@/postgres?host={}", self.0.path().display())
    }

    pub fn connect(&self) -> Client {
        Client::new(Box::new(UnixStream::connect(self.0.path().join(".s.PGSQL.5432")).unwrap()))
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.run("pg_ctl", &["stop", "-m", "immediate"]);
    }
}

trait Socket: Read + Write {}
impl<T: Read + Write> Socket for T {}

/// With the settings that the server has reported.
pub struct Client(BufReader<Box<dyn Socket>>, pub HashMap<String, String>);

#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    /// Names and OIDs.
    pub columns: Vec<(String, u32)>,
    pub rows: Vec<Vec<Option<String>>>,
    pub tag: String,
}

#[derive(Debug)]
pub struct Failure {
    pub state: String,
    pub message: String,
}

pub type Outcome = Result<Answer, Failure>;

fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    bytes.split_off(..count).unwrap()
}

fn number(bytes: &mut &[u8], size: usize) -> u32 {
    take(bytes, size).iter().fold(0, |sum, &byte| sum << 8 | u32::from(byte))
}

fn string(bytes: &mut &[u8]) -> String {
    let length = bytes.iter().position(|&byte| byte == 0).unwrap();
    String::from_utf8_lossy(&take(bytes, length + 1)[..length]).into_owned()
}

impl Client {
    pub fn of_node(url: &str) -> Self {
        let socket = TcpStream::connect(url.split(['@', '/']).nth(3).unwrap()).unwrap();
        socket.set_nodelay(true).unwrap();
        Self::new(Box::new(socket))
    }

    fn new(socket: Box<dyn Socket>) -> Self {
        let mut client = Self(BufReader::new(socket), HashMap::new());
        client.exchange(&message(0, b"\0\x03\0\0user\0me\0database\0postgres\0\0")[1..]).unwrap();
        client
    }

    pub fn simple(&mut self, sql: &str) -> Outcome {
        self.exchange(&message(b'Q', format!("{sql}\0").as_bytes()))
    }

    /// Each parameter is in text, with an OID or 0.
    pub fn extended(&mut self, sql: &str, parameters: &[(u32, String)], binary: bool) -> Outcome {
        self.exchange(&[Self::execution(sql, parameters, binary), message(b'S', &[])].concat())
    }

    /// Runs a statement of a pipeline, and leaves the pipeline open.
    pub fn without_sync(&mut self, sql: &str) -> Outcome {
        self.exchange_until(&[Self::execution(sql, &[], false), message(b'H', &[])].concat(), b"CE")
    }

    fn execution(sql: &str, parameters: &[(u32, String)], binary: bool) -> Vec<u8> {
        let count = (parameters.len() as u16).to_be_bytes();
        let mut parse = [format!("\0{sql}\0").as_bytes(), &count].concat();
        let mut bind = [&[0; 4][..], &count].concat();
        for (oid, text) in parameters {
            parse.extend(oid.to_be_bytes());
            bind.extend((text.len() as u32).to_be_bytes().iter().chain(text.as_bytes()));
        }
        bind.extend([0, 1, 0, binary.into()]);
        let messages = [(b'P', &parse[..]), (b'B', &bind), (b'D', b"P\0"), (b'E', &[0; 5])];
        messages.map(|(kind, body)| message(kind, body)).concat()
    }

    fn exchange(&mut self, request: &[u8]) -> Outcome {
        self.exchange_until(request, b"Z")
    }

    fn exchange_until(&mut self, request: &[u8], ends: &[u8]) -> Outcome {
        self.0.get_mut().write_all(request).unwrap();
        let (mut answer, mut failure) = (Answer::default(), None);
        loop {
            let mut head = [0; 5];
            self.0.read_exact(&mut head).unwrap();
            let mut body = vec![0; number(&mut &head[1..], 4) as usize - 4];
            self.0.read_exact(&mut body).unwrap();
            let body = &mut &body[..];
            match head[0] {
                b'S' => _ = self.1.insert(string(body), string(body)),
                b'C' => answer.tag = string(body),
                b'T' => {
                    let count = number(body, 2);
                    let column = |_| (string(body), number(&mut &take(body, 18)[6..], 4));
                    answer.columns = (0..count).map(column).collect();
                }
                b'D' => {
                    let count = number(body, 2);
                    let cell = |_| match number(body, 4) {
                        u32::MAX => None,
                        length => Some(take(body, length as usize).escape_ascii().to_string()),
                    };
                    answer.rows.push((0..count).map(cell).collect());
                }
                b'E' => {
                    let fields: Vec<_> =
                        String::from_utf8_lossy(body).split('\0').map(String::from).collect();
                    let field =
                        |code| fields.iter().find_map(|it| it.strip_prefix(code)).unwrap().into();
                    failure = Some(Failure { state: field('C'), message: field('M') });
                }
                _ => {}
            }
            if ends.contains(&head[0]) {
                return failure.map_or(Ok(answer), Err);
            }
        }
    }
}
