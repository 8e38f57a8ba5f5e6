//! Runs the commands of the manual's page on service discovery, on three nodes.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::harness::{BINARY, TestFleet, eventually};
use crate::joining::secret;
use crate::process::{Process, any_peer_port};

const PAGE: &str = include_str!("../../../../../docs/using/discovery.md");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

/// Runs the page's commands in one folder, at addresses that no other test has.
struct Shell {
    dir: PathBuf,
    ip: String,
    ports: [(&'static str, u16); 2],
}

/// A command that runs until it is dropped, with all that it has started.
struct Job(Child);

impl Drop for Job {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

impl Shell {
    fn text(&self, step: usize) -> String {
        let block = PAGE.split("```sh\n").nth(step).unwrap().split("```").next().unwrap();
        let text = block.replace("127.0.0.1", &self.ip);
        self.ports.iter().fold(text, |text, (old, new)| text.replace(old, &new.to_string()))
    }

    fn command(&self, text: &str, url: &str, dir: &Path) -> Command {
        let programs = Path::new(BINARY).parent().unwrap().display();
        let path = format!("{programs}:{}", std::env::var("PATH").unwrap());
        let mut command = Command::new("sh");
        command.args(["-c", &format!("exec env {text}")]).current_dir(dir).process_group(0);
        command.env("PATH", path).env("MESHROW_URL", url).env("no_proxy", "*");
        command
    }

    fn output(&self, step: usize, url: &str) -> String {
        String::from_utf8(self.command(&self.text(step), url, &self.dir).output().unwrap().stdout)
            .unwrap()
    }

    /// Its page is its port's number.
    fn serve(&self, url: &str) -> (Job, u16) {
        let port = free_port(&self.ip);
        let dir = self.dir.join(port.to_string());
        std::fs::create_dir(&dir)
            .and_then(|()| std::fs::write(dir.join("index.html"), port.to_string()))
            .unwrap();
        let mut command = self.command(&self.text(3).replace("9001", &port.to_string()), url, &dir);
        (Job(command.stderr(Stdio::null()).spawn().unwrap()), port)
    }

    /// Waits until DNS names just these services, and the proxy has taken turns among just these.
    #[track_caller]
    fn await_ports(&self, ports: &[u16]) {
        let found = |mut texts: Vec<String>| {
            texts.retain(|it| !it.is_empty());
            ports.iter().all(|it| texts.contains(&it.to_string()))
                && texts.iter().all(|it| it.parse().is_ok_and(|port| ports.contains(&port)))
        };
        let port = |line: &str| line.split(' ').nth(2).unwrap_or(line).to_owned();
        eventually("DNS has them", || found(self.output(5, "").lines().map(port).collect()));
        eventually("the proxy has them", || found((0..6).map(|_| self.output(4, "")).collect()));
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        let haproxy = std::fs::read_to_string(self.dir.join("haproxy.pid")).unwrap_or_default();
        let _ = haproxy
            .trim()
            .parse()
            .ok()
            .and_then(Pid::from_raw)
            .map(|it| kill_process(it, Signal::KILL));
    }
}

fn free_port(ip: &str) -> u16 {
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap().port()
}

#[test]
#[ignore = "needs haproxy, dig, curl and python3"]
fn a_service_reaches_haproxy_and_dns_and_leaves_them_however_it_stops() {
    let (fleet, dir) = (TestFleet::up(2, 1), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(EXAMPLES, dir.path().join("examples")).unwrap();
    let ip = any_peer_port().replace(":0", "");
    let ports = [("8080", free_port(&ip)), ("8600", free_port(&ip))];
    let shell = Shell { dir: dir.path().into(), ip, ports };
    let (dns, seed) = (format!("{}:{}", shell.ip, ports[1].1), fleet.node("n0").unwrap().peer);
    let flags = ["--name=edge", "--dns", &dns, "--seed", &seed.to_string(), &secret(&fleet)];
    let edge = Process::start(&dir.path().join("edge"), &flags);
    edge.http.await_health();
    eventually("all three vote", || {
        edge.http.members().iter().filter(|it| it["voter"] == true).count() == 3
    });
    fleet.n(0).migrate("DROP TABLE items").ok();
    shell.output(1, &edge.http.url);
    fleet.all().iter().for_each(|it| {
        eventually("it has the schema", || it.query("", "SELECT * FROM healthy").status == 200)
    });
    let _proxy = Job(shell.command(&shell.text(2), &edge.http.url, &shell.dir).spawn().unwrap());

    let [(first, a), (second, b)] = [0, 1].map(|at| shell.serve(&fleet.n(at).url));
    shell.await_ports(&[a, b]);
    fleet.kill("n1").unwrap();
    shell.await_ports(&[a]);
    fleet.start("n1").unwrap();
    shell.await_ports(&[a, b]);
    kill_process(Pid::from_child(&first.0), Signal::TERM).unwrap();
    shell.await_ports(&[b]);
    // Its service runs on, so only the lease's end can take it out.
    kill_process(Pid::from_child(&second.0), Signal::KILL).unwrap();
    shell.await_ports(&[]);
}
