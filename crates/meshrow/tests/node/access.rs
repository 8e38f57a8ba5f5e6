//! Tokens, TLS, and pages from other sites.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::{BINARY, Http, ITEMS, TestFleet, eventually};
use crate::process::{Process, meshrow};

#[test]
fn each_role_does_its_own_work_over_tls_and_no_more() {
    let dir = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        fs::write(dir.path().join(name), text).unwrap();
        dir.path().join(name).display().to_string()
    };
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let chain = file("chain.pem", &signed.cert.pem());
    let key = file("key.pem", &signed.signing_key.serialize_pem());
    let users =
        ["read", "write", "admin"].map(|role| format!("{role}r {role} {role}-0123456789ab"));
    let tokens = file("tokens", &users.join("\n"));
    let flags = ["--tls-cert", &chain, "--tls-key", &key, "--tokens-file", &tokens];
    let node = Process::start(&dir.path().join("node"), &flags);

    let run_at = |url: &str, trusted: &str, role: &str, args: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(args).args(["--url", url]).env("SSL_CERT_FILE", trusted);
        let output = command.env("MESHROW_ACCESS_TOKEN", format!("{role}-0123456789ab")).output();
        let output = output.unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    let run = |role: &str, args: &[&str]| run_at(&node.http.url, &chain, role, args);
    let (insert, select) =
        (["exec", "INSERT INTO items VALUES (1, 'x')"], ["query", "SELECT value FROM items"]);
    eventually("the node takes DDL", || run("admin", &["exec", ITEMS]).is_ok());

    assert!(run("nobody", &select).unwrap_err().contains("needs a valid access token"));
    assert!(run("read", &insert).unwrap_err().contains("needs the role `write`"));
    assert!(run("read", &["query", "DELETE FROM items"]).is_err());
    assert!(run("write", &["exec", "DROP TABLE items"]).unwrap_err().contains("role `admin`"));
    assert!(run("write", &["member", "retire", "n1"]).unwrap_err().contains("role `admin`"));
    run("write", &insert).unwrap();
    assert!(run("read", &select).unwrap().contains('x'));

    let untrusted = run_at(&node.http.url, &file("none.pem", ""), "read", &select);
    assert!(untrusted.unwrap_err().contains("certificate"));
    let plain = run_at(&node.http.url.replace("https", "http"), &chain, "read", &select);
    assert!(plain.unwrap_err().contains("https://"));
}

#[test]
fn a_page_from_another_site_cannot_use_a_loopback_node() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &[]);
    let http = &node.http;
    http.await_health();
    http.migrate(ITEMS).ok();
    let post = |headers: &[(&str, &str)]| {
        let request = http.agent.post(format!("{}/v1/transactions", http.url));
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        request.send(r#"["INSERT INTO items VALUES (1, 1)"]"#).unwrap().status()
    };
    assert_eq!(post(&[("Origin", "https://site.example")]), 403);
    assert_eq!(post(&[("Origin", "null")]), 403);
    assert_eq!(post(&[("Origin", "http://site.example"), ("Host", "site.example")]), 403);
    assert_eq!(http.count(), 0);
    assert_eq!(post(&[("Origin", &http.url)]), 200);
}

fn status_with(http: &Http, path: &str, headers: &[(&str, &str)]) -> u16 {
    let request = http.agent.get(format!("{}{path}", http.url));
    let request =
        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    request.call().unwrap().status().as_u16()
}

#[test]
fn a_link_or_image_on_another_site_opens_nothing_but_the_status_page() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &[]);
    let http = &node.http;
    http.await_health();
    let from = |site, kind| [("Sec-Fetch-Site", site), ("Sec-Fetch-Dest", kind)];
    for path in ["/v1/backup", "/v1/verify", "/v1/digest", "/metrics"] {
        for site in ["cross-site", "same-site"] {
            assert_eq!(status_with(http, path, &from(site, "image")), 403);
            assert_eq!(status_with(http, path, &from(site, "document")), 403);
        }
        assert_eq!(status_with(http, path, &[("Referer", "http://site.example/")]), 403);
        assert_eq!(status_with(http, path, &[("Referer", &format!("{}/", http.url))]), 200);
        assert_eq!(status_with(http, path, &from("same-origin", "document")), 200);
        assert_eq!(status_with(http, path, &from("none", "document")), 200);
    }
    assert_eq!(status_with(http, "/", &from("cross-site", "document")), 200);
    assert_eq!(status_with(http, "/", &from("cross-site", "iframe")), 403);
}

#[test]
fn an_insecure_node_answers_only_at_names_that_no_other_site_can_have() {
    let dir = tempfile::tempdir().unwrap();
    let node = Process::start(dir.path(), &["--insecure", "--allow-host=db.example"]);
    for (host, status) in
        [("site.example", 403), ("com.", 403), ("DB.example:80", 200), ("db", 200)]
    {
        assert_eq!(status_with(&node.http, "/v1/status", &[("Host", host)]), status, "{host}");
    }
    for host in ["a{b.site.example", "a\"b.site.example", "a`b.site.example"] {
        assert_eq!(status_with(&node.http, "/v1/status", &[("Host", host)]), 403, "{host}");
    }
}

#[test]
fn each_way_to_sign_in_has_a_header_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = dir.path().join("tokens");
    fs::write(&tokens, "ops admin admin-0123456789ab").unwrap();
    let node =
        Process::start(&dir.path().join("node"), &["--tokens-file", tokens.to_str().unwrap()]);
    let reply = node.http.agent.get(&node.http.url).call().unwrap();
    let challenges: Vec<_> = reply.headers().get_all("www-authenticate").iter().collect();
    assert_eq!(challenges, ["Basic realm=\"meshrow\"", "Bearer"]);
}

#[test]
fn a_new_directory_is_closed_to_other_users_and_an_open_one_draws_a_warning() {
    let temp = tempfile::tempdir().unwrap();
    let dir = temp.path().join("deep/node");
    let mode = || dir.metadata().unwrap().permissions().mode() & 0o777;
    assert!(meshrow("init", &dir, &[]).status().unwrap().success());
    assert_eq!(mode() & 0o027, 0);

    fs::set_permissions(&dir, fs::Permissions::from_mode(0o755)).unwrap();
    let said = meshrow("init", &dir, &[]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("chmod o="));
    assert_eq!(mode(), 0o755);
}

#[test]
fn a_comment_in_the_secret_file_lets_nobody_join() {
    let dir = tempfile::tempdir().unwrap();
    let (rule, file) = ("#".repeat(40), dir.path().join("secret"));
    fs::write(&file, format!("{rule}\n#our-old-fleet-secret\n0123456789abcdef\n{rule}\n")).unwrap();
    let secret = format!("--secret-file={}", file.display());
    assert!(meshrow("init", &dir.path().join("a"), &[&secret]).status().unwrap().success());
    let node = Process::start(&dir.path().join("a"), &[&secret]);
    for guess in [&rule, "#our-old-fleet-secret"] {
        let args = ["--seed", &node.peer, "--secret", guess];
        let mut stranger = meshrow("init", &dir.path().join("b"), &args);
        let said = String::from_utf8(stranger.output().unwrap().stderr).unwrap();
        assert!(said.contains("starts with # is a comment"), "{said}");
    }
    let joiner =
        Process::start(&dir.path().join("b"), &["--seed", &node.peer, "--secret=0123456789abcdef"]);
    joiner.http.await_health();
}

#[test]
fn the_secret_changes_in_two_rolling_restarts_while_writes_keep_spreading() {
    let fleet = TestFleet::up(3, 1);
    let path = fleet.node("n0").unwrap().dir.with_file_name("secret");
    let (old, new) = (fs::read_to_string(&path).unwrap(), "0123456789abcdef".repeat(4));
    let mut id = 0;
    for secrets in [format!("{}\n{new}", old.trim()), new] {
        fs::write(&path, secrets).unwrap();
        for name in ["n0", "n1", "n2"] {
            fleet.stop(name).unwrap();
            fleet.start(name).unwrap();
            for node in fleet.all() {
                node.await_health();
                id += 1;
                node.write_with(
                    "strict=true&timeout=60",
                    &format!("INSERT INTO items VALUES ({id}, 0)"),
                )
                .ok();
            }
        }
    }
    fleet.converge();
    assert_eq!(fleet.n(0).count(), 18);
}

#[test]
fn the_sample_configuration_is_accepted() {
    let dir = tempfile::tempdir().unwrap();
    // With every optional line switched on, except those that name more files.
    let sample = include_str!("../../../../deploy/meshrow.toml").lines().map(|line| {
        let setting =
            line.strip_prefix("# ").filter(|it| it.contains(" = ") && !it.starts_with('t'));
        setting.unwrap_or(line)
    });
    fs::write(dir.path().join("meshrow.toml"), sample.collect::<Vec<_>>().join("\n")).unwrap();
    fs::write(dir.path().join("secret"), "0123456789abcdef".repeat(4)).unwrap();
    let mut init = Command::new(BINARY);
    let init =
        init.current_dir(&dir).args(["init", "--config=meshrow.toml", "--dir=data"]).output();
    assert!(init.as_ref().unwrap().status.success(), "{init:?}");
}

#[test]
fn a_self_signed_authoritys_certificate_works_for_a_client_that_trusts_that_very_one() {
    let dir = tempfile::tempdir().unwrap();
    let make = |file: &str, names: &[&str], last_year| {
        let names: Vec<_> = names.iter().map(ToString::to_string).collect();
        let mut params = rcgen::CertificateParams::new(names).unwrap();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let (key, path) = (rcgen::KeyPair::generate().unwrap(), dir.path().join(file));
        fs::write(&path, params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(path.with_extension("key"), key.serialize_pem()).unwrap();
        path.display().to_string()
    };
    let status = |url: &str, trusted: &str| {
        let mut command = Command::new(BINARY);
        let output = command.args(["status", "--url", url]).env("SSL_CERT_FILE", trusted).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let other = make("other", &["127.0.0.1"], 4000);
    for (file, names, last_year, complaint) in [
        ("named", &["127.0.0.1"][..], 4000, ""),
        ("nameless", &[], 4000, ""),
        ("misnamed", &["elsewhere.example"], 4000, "not valid for name"),
        ("expired", &["127.0.0.1"], 2000, "expired"),
    ] {
        let cert = make(file, names, last_year);
        let flags = ["--tls-cert", &cert, "--tls-key", &format!("{cert}.key")];
        let node = Process::start(&dir.path().join(format!("{file}.node")), &flags);
        let said = status(&node.http.url, &cert);
        assert!(said.contains(complaint) && said.is_empty() == complaint.is_empty(), "{said}");
        let said = status(&node.http.url, &other);
        assert!(said.contains("SSL_CERT_FILE") || file == "expired", "{said}");
        assert!(said.contains("no secure connection") && !said.contains("Start one"), "{said}");
    }
}
