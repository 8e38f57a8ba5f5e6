//! Runs the commands of the manual's page on service discovery.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;

use crate::harness::{BINARY, Http, TestFleet, eventually};
use crate::joining::{mark_of, secret};
use crate::members::await_voters;
use crate::process::{Process, any_peer_port};

const PAGE: &str = include_str!("../../../../../docs/using/discovery.md");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

/// Runs the page's commands in one folder, at addresses that no other test has.
struct Shell {
    dir: TempDir,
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
    fn new() -> Self {
        let (dir, ip) = (tempfile::tempdir().unwrap(), any_peer_port().replace(":0", ""));
        std::os::unix::fs::symlink(EXAMPLES, dir.path().join("examples")).unwrap();
        Self { dir, ports: [("8080", free_port(&ip)), ("8600", free_port(&ip))], ip }
    }

    fn create_tables(&self, fleet: &TestFleet, node: &Http) {
        node.migrate("DROP TABLE items").ok();
        self.output(1, &node.url);
        fleet.all().iter().for_each(|it| {
            eventually("it has the schema", || it.query("", "SELECT * FROM healthy").status == 200)
        });
    }

    fn start_proxy(&self, node: &Http) -> Job {
        Job(self.command(&self.text(2), &node.url, self.dir.path()).spawn().unwrap())
    }

    fn kill_haproxy(&self) {
        let path = self.dir.path().join("haproxy.pid");
        let id = std::fs::read_to_string(&path).unwrap_or_default().trim().parse().ok();
        let _ = id.and_then(Pid::from_raw).map(|it| kill_process(it, Signal::KILL));
        let _ = std::fs::remove_file(path);
    }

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
        String::from_utf8(
            self.command(&self.text(step), url, self.dir.path()).output().unwrap().stdout,
        )
        .unwrap()
    }

    /// Its page is its port's number.
    fn serve(&self, url: &str) -> (Job, u16) {
        let port = free_port(&self.ip);
        let dir = self.dir.path().join(port.to_string());
        std::fs::create_dir(&dir)
            .and_then(|()| std::fs::write(dir.join("index.html"), port.to_string()))
            .unwrap();
        let mut command = self.command(&self.text(3).replace("9001", &port.to_string()), url, &dir);
        (Job(command.stderr(Stdio::null()).spawn().unwrap()), port)
    }

    /// Waits until DNS names just these services, and the proxy has taken turns among just these.
    #[track_caller]
    fn await_ports(&self, ports: &[u16]) {
        let port = |line: &str| line.split(' ').nth(2).unwrap_or(line).to_owned();
        eventually("DNS has them", || are_just(ports, self.output(5, "").lines().map(port)));
        self.await_proxy(ports);
    }

    #[track_caller]
    fn await_proxy(&self, ports: &[u16]) {
        eventually("the proxy has them", || are_just(ports, (0..8).map(|_| self.output(4, ""))));
    }

    /// Fails if the proxy's file lacks one of these services at any look during `work`.
    fn keeping<T: Send>(&self, ports: &[u16], work: impl FnOnce() -> T + Send) -> T {
        thread::scope(|scope| {
            let work = scope.spawn(work);
            while !work.is_finished() {
                let file = std::fs::read_to_string(self.dir.path().join("haproxy.cfg")).unwrap();
                let is_kept = |port| file.contains(&format!(":{port} check"));
                assert!(ports.iter().all(is_kept), "it lacks one of {ports:?}: {file}");
                thread::sleep(Duration::from_millis(2));
            }
            work.join().unwrap()
        })
    }
}

fn are_just(ports: &[u16], texts: impl Iterator<Item = String>) -> bool {
    let texts = Vec::from_iter(texts.filter(|it| !it.is_empty()));
    ports.iter().all(|it| texts.contains(&it.to_string()))
        && texts.iter().all(|it| it.parse().is_ok_and(|port| ports.contains(&port)))
}

impl Drop for Shell {
    fn drop(&mut self) {
        self.kill_haproxy();
    }
}

fn free_port(ip: &str) -> u16 {
    TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap().port()
}

#[test]
#[ignore = "needs haproxy, dig, curl and python3"]
fn a_service_reaches_haproxy_and_dns_and_leaves_them_however_it_stops() {
    let (fleet, shell) = (TestFleet::up(2, 1), Shell::new());
    let dns = format!("{}:{}", shell.ip, shell.ports[1].1);
    let seed = fleet.node("n0").unwrap().peer;
    let flags = ["--name=edge", "--dns", &dns, "--seed", &seed.to_string(), &secret(&fleet)];
    let edge = Process::start(&shell.dir.path().join("edge"), &flags);
    edge.http.await_health();
    eventually("all three vote", || {
        edge.http.members().iter().filter(|it| it["voter"] == true).count() == 3
    });
    shell.create_tables(&fleet, &edge.http);
    let _proxy = shell.start_proxy(&edge.http);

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

/// Each machine has a node and a service, and the first has the proxy too.
#[test]
#[ignore = "needs haproxy, curl and python3"]
fn the_proxy_keeps_every_living_service_through_a_rolling_reboot() {
    let (fleet, shell) = (TestFleet::up(3, 1), Shell::new());
    await_voters(&fleet, 3);
    shell.create_tables(&fleet, &fleet.n(0));
    let mut proxy = Some(shell.start_proxy(&fleet.n(0)));
    let mut services = Vec::from_iter(fleet.all().iter().map(|it| shell.serve(&it.url)));
    let ports = |services: &[(Job, u16)]| Vec::from_iter(services.iter().map(|it| it.1));
    shell.await_proxy(&ports(&services));
    for at in 0..3 {
        let (name, node, (lost, _)) = (format!("n{at}"), fleet.n(at), services.remove(0));
        let living = ports(&services);
        let new = shell.keeping(&living, || {
            let mark = mark_of(&node);
            fleet.kill(&name).unwrap();
            std::fs::remove_file(mark).unwrap();
            drop(lost);
            if at == 0 {
                drop(proxy.take());
                shell.kill_haproxy();
                proxy = Some(shell.start_proxy(&node));
            }
            // One machine is away until the others have hidden it, and the rest return at once.
            if at == 1 {
                let count = || fleet.n(0).rows("SELECT count(*) FROM healthy")[0][0].clone();
                eventually("it is hidden", || count() == 2);
                shell.await_proxy(&living);
            }
            let new = shell.serve(&node.url);
            fleet.start(&name).unwrap();
            node.await_health();
            shell.await_proxy(&[&living[..], &[new.1]].concat());
            new
        });
        services.push(new);
    }
}

/// The services go on answering, so HAProxy's own checks take none of them out.
#[test]
#[ignore = "needs haproxy, curl and python3"]
fn the_proxy_of_a_region_that_is_cut_off_drops_a_dead_machine_and_a_dead_agent() {
    let (fleet, shell) = (TestFleet::up(9, 3), Shell::new());
    await_voters(&fleet, 7);
    shell.create_tables(&fleet, &fleet.n(0));
    let _proxy = shell.start_proxy(&fleet.n(1));
    // All but the last are in the proxy's region.
    let services = [4, 4, 7, 0].map(|at| shell.serve(&fleet.n(at).url));
    let all @ [living, of_agent, _, far] = services.each_ref().map(|it| it.1);
    shell.await_proxy(&all);
    shell.keeping(&[living, far], || {
        fleet.partition(&fleet.node("n1").unwrap().region).unwrap();
        let count = || fleet.n(0).rows("SELECT count(*) FROM healthy")[0][0].clone();
        eventually("the others have hidden the region", || count() == 1);
        shell.await_proxy(&all);
        fleet.kill("n7").unwrap();
        shell.await_proxy(&[living, of_agent, far]);
        kill_process(Pid::from_child(&services[1].0.0), Signal::KILL).unwrap();
        shell.await_proxy(&[living, far]);
    });
}
