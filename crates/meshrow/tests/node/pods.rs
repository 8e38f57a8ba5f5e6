//! The image's and the Kubernetes manifests' settings, on processes. Each pod has a loopback address
//! in place of its name, and a folder in place of its root.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, ITEMS, eventually};
use crate::process::Process;

const IMAGE: &str = include_str!("../../../../Dockerfile");
const FOUND: &str = include_str!("../../../../deploy/kubernetes/found.yaml");
const FLEET: &str = include_str!("../../../../deploy/kubernetes/meshrow.yaml");
const FOLLOWERS: &str = include_str!("../../../../deploy/kubernetes/followers.yaml");
const TOKEN: &str = "0123456789abcdef0123";

fn address(pod: usize) -> String {
    let [.., high, low] = std::process::id().to_be_bytes();
    format!("127.{}.{high}.{low}", 70 + pod)
}

/// The program, with the environment that this pod of the manifest has.
fn in_pod(root: &Path, manifest: &str, pod: usize) -> Command {
    let (name, mut command) = (format!("meshrow-{pod}"), Command::new(BINARY));
    let of_image = IMAGE.lines().filter_map(|it| it.strip_prefix("ENV ")?.split_once('='));
    let own = manifest.lines().filter_map(|line| {
        let (variable, value) = line.trim().strip_prefix("- {name: ")?.split_once(", value")?;
        Some((variable, value.strip_prefix(": ").map_or(&*name, |it| it.trim_matches(['"', '}']))))
    });
    command.env_clear().current_dir("/");
    for (variable, value) in of_image.chain(own) {
        let value = (value.replace("$(MESHROW_NAME)", &name))
            .replace(&format!("{name}.meshrow-peers"), &address(pod))
            .replace("meshrow-peers", &address(0))
            .replace("//meshrow:", &format!("//{}:", address(1)))
            .replace("0.0.0.0", &address(pod))
            .replace("localhost", &address(pod))
            .replace("/var/lib/meshrow", root.join(&name).to_str().unwrap())
            .replace("/etc/meshrow", root.to_str().unwrap());
        command.env(variable, value.replace(":748", ":648"));
    }
    command
}

fn container(root: &Path, manifest: &str, pod: usize) -> Command {
    let args = manifest.lines().find_map(|it| it.trim().strip_prefix("args: [")?.strip_suffix(']'));
    let mut command = in_pod(root, manifest, pod);
    command.args(args.unwrap().split(", "));
    command
}

#[test]
fn the_manifests_found_one_fleet_which_a_first_pod_with_an_empty_volume_does_not_found_again() {
    let folder = tempfile::tempdir().unwrap();
    let (root, key) = (folder.path(), rcgen::KeyPair::generate().unwrap());
    let names = rcgen::CertificateParams::new([0, 1, 2, 3].map(address)).unwrap();
    let certificate = names.self_signed(&key).unwrap().pem();
    for (file, contents) in [
        ("secret", TOKEN.repeat(2)),
        ("tokens", format!("ops admin {TOKEN}")),
        ("upstream-token", TOKEN.into()),
        ("cert.pem", certificate.clone()),
        ("trusted.pem", certificate),
        ("key.pem", key.serialize_pem()),
    ] {
        fs::write(root.join(file), contents).unwrap();
    }
    let exec = |pod, args: &[&str]| {
        let mut command = in_pod(root, FLEET, pod);
        let output = command.args(args).env("MESHROW_ACCESS_TOKEN", TOKEN).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let await_ready =
        |pod| eventually("it answers", || exec(pod, &["query", "SELECT 1"]).is_some());
    assert!(container(root, FOUND, 0).status().unwrap().success());
    let mut pods = [0, 1, 2].map(|pod| Process::spawn(container(root, FLEET, pod)));
    (0..3).for_each(await_ready);
    eventually("all vote", || exec(0, &["member", "list"]).unwrap().matches("voter").count() == 3);
    exec(0, &["exec", ITEMS]).unwrap();
    exec(0, &["exec", "INSERT INTO items VALUES (1, 'kept')"]).unwrap();

    assert!(pods[0].terminate().success());
    fs::remove_dir_all(root.join("meshrow-0")).unwrap();
    let mut emptied = container(root, FLEET, 0);
    emptied.env("MESHROW_SEEDS", format!("{}:6481", address(1)));
    pods[0] = Process::spawn(emptied);
    await_ready(0);
    assert!(exec(0, &["query", "SELECT value FROM items"]).unwrap().contains("kept"));

    let _follower = Process::spawn(container(root, FOLLOWERS, 3));
    await_ready(3);
    assert!(exec(3, &["query", "SELECT value FROM items"]).unwrap().contains("kept"));
}
