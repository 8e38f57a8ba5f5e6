//! A template's file has the rows' exact bytes, or is not written.

use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::http::Uri;
use futures_util::{StreamExt, stream};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::process::Signal;
use tokio::sync::mpsc;

use super::Desk;
use crate::harness::{Http, StopOnDrop, TestFleet, eventually};

/// The file that `body` gives, with `it` as a row whose column `v` has the SQL `value`.
fn render(desk: &Desk, file: &str, value: &str, body: &str) -> Result<String, String> {
    desk.put("in", format!("{{% set it = sql(\"SELECT {value} AS v\")[0] %}}{body}"));
    desk.put(file, "old");
    let outcome = desk.run(&["template", "--once", &format!("in:{file}")]);
    assert!(outcome.is_ok() || desk.read(file) == "old");
    outcome.map(|()| desk.read(file))
}

#[test]
fn a_cell_that_has_no_text_is_never_printed_as_some_other() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let ways = [
        "it.v",
        "it.v | safe",
        "it.v | upper",
        "'a' ~ it.v",
        "[it.v, 1] | join(',')",
        "it.v | string | e",
        "(it.v != none) ~ it.v",
    ];
    for (value, words) in
        [("NULL", "NULL"), ("x'41ff'", "UTF-8"), ("CAST(x'41ff' AS TEXT)", "UTF-8")]
    {
        for (way, file) in ways.iter().flat_map(|way| [(way, "out"), (way, "out.html")]) {
            let error =
                render(&desk, file, value, &format!("a\n{{{{ {way} }}}}\n")).expect_err(way);
            assert!(error.contains(words), "{value} as {way}: {error}");
        }
    }
    for (file, value, body, text) in [
        ("out", "NULL", "{{ 'None' if it.v is none else it.v ~ '' }}", "None"),
        ("out", "NULL", "{{ 'None' if it.v == none else it.v ~ '' }}", "None"),
        ("out", "NULL", "{{ it.v | default('a', true) ~ (it.v or 'b') }}", "ab"),
        (
            "out",
            "NULL",
            "{{ 'a' if it.v | lower == 'b' else 'c' }} {{ it | tojson }}",
            r#"c {"v": null}"#,
        ),
        ("out", "NULL", "{{ sql('SELECT ? IS NULL AS n', it.v)[0].n }}", "1"),
        ("out.json", "NULL", "{{ [it.v, it] }} {{ it.v }}", r#"[null,{"v":null}] null"#),
        ("out", "x'41ff'", "{{ it.v | length }}", "2"),
        ("out", "x'c3a9'", "{{ it.v }}{{ it.v | safe }}", "éé"),
        ("out", "char(65533)", "{{ it.v }}", "\u{fffd}"),
    ] {
        assert_eq!(render(&desk, file, value, body).expect(body), text);
    }
}

#[test]
fn text_stays_text_in_each_kind_of_file() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let (odd, escaped) =
        ("char(127, 133, 146, 8232, 65535)", r#""\u007f\u0085\u0092\u2028\uffff""#);
    for (file, value, body, text) in [
        ("out.yaml", odd, "{{ it.v }}", escaped),
        ("out.yml", odd, "{{ it.v | tojson }}", escaped),
        ("OUT.XML", "'<' || char(13)", "{{ it.v }}", "&lt;&#13;"),
        (
            "503.http",
            "'<b>&'",
            "{{ it.v | escape }}{{ it.v | e | e }}",
            "&lt;b&gt;&amp;&lt;b&gt;&amp;",
        ),
        (
            "503.http",
            "'<'",
            "{%- autoescape true %}{{ it.v }}{% endautoescape %}{{ it.v }}",
            "&lt;<",
        ),
        ("out.html", "'<'", "{{ it.v | e }}", "&lt;"),
    ] {
        assert_eq!(render(&desk, file, value, body).expect(body), text);
    }
    for (file, value, body) in [
        ("out.xml", "char(1)", "{{ it.v }}"),
        ("out", "char(10)", "{{ it.v | e }}"),
        ("out.json", "9e999", "{{ it.v }}"),
    ] {
        render(&desk, file, value, body).expect_err(value);
    }
}

#[test]
fn filters_tell_keys_apart_by_case_unless_they_are_told_not_to() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let rows = "sql(\"VALUES ('aB'), ('Ab')\")";
    for (filters, text) in [
        ("groupby('column1') | length", "2"),
        ("groupby('column1', case_sensitive=false) | length", "1"),
        ("unique(attribute='column1') | list | length", "2"),
        ("map(attribute='column1') | sort | join", "AbaB"),
        ("map(attribute='column1') | min", "Ab"),
    ] {
        assert_eq!(
            render(&desk, "out", "1", &format!("{{{{ {rows} | {filters} }}}}")).unwrap(),
            text
        );
    }
}

#[test]
fn a_file_follows_a_change_of_order_alone() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate("CREATE VIEW ranked AS SELECT id FROM items ORDER BY value").ok();
    node.write("INSERT INTO items VALUES (1, 1), (2, 2)").ok();
    for query in ["SELECT id FROM items ORDER BY value; -- by rank", "SELECT * FROM ranked"] {
        desk.put("in", format!("{{{{ sql('{query}') | join(attribute='id') }}}}"));
        let _template = desk.start(&["template", "in:out"]);
        for text in ["21", "12", "21", "12"] {
            node.write("UPDATE items SET value = 3 - value").ok();
            desk.await_words("out", text);
        }
    }
}

#[test]
fn a_query_whose_parameter_nearly_fills_a_stream_is_followed() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.write("INSERT INTO items VALUES (1, 1), (2, 2)").ok();
    let large = "sql('SELECT hex(zeroblob(125000)) AS v')[0].v";
    let query = format!("sql('SELECT id FROM items WHERE ? NOT NULL ORDER BY value', {large})");
    desk.put("in", format!("{{{{ {query} | join(attribute='id') }}}}"));
    let _template = desk.start(&["template", "in:out"]);
    for text in ["21", "12", "21"] {
        node.write("UPDATE items SET value = 3 - value").ok();
        desk.await_words("out", text);
    }
}

#[test]
fn a_parameter_that_never_stands_still_is_an_error() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    desk.put(
        "in",
        "{{ sql('SELECT ? AS v', sql('SELECT random() AS r, count(*) FROM items')[0].r)[0].v }}",
    );
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                node.write("REPLACE INTO items VALUES (1, random())").ok();
            }
        });
        let error = desk.run(&["template", "--once", "in:out"]).unwrap_err();
        assert!(error.contains("keep changing"), "{error}");
    });
}

#[test]
fn a_reload_that_takes_too_long_is_gone_before_the_next_and_one_that_ends_may_leave_a_daemon() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    desk.put("in", "text");
    let slow = "in:out:flock held setsid sleep 100; true";
    let error = desk.run(&["template", "--once", "--command-timeout=5", slow]).unwrap_err();
    assert!(error.contains("took over") && !desk.is_locked("held"), "{error}");
    let daemon =
        "in:out:exec 9> held; flock 9; timeout 100 sh -c 'until [ -e end ]; do sleep 0.1; done' &";
    desk.run(&["template", "--once", daemon]).unwrap();
    assert!(desk.is_locked("held"));
    desk.put("end", "");
    eventually("the daemon ends", || !desk.is_locked("held"));
}

#[test]
fn a_file_keeps_its_access_list_and_gets_none_from_its_folder() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    // The owner may write, and one more user may read. Each entry is a tag, rights and an id.
    let entries = [
        (1, 6, u32::MAX),
        (2, 4, rustix::process::getuid().as_raw()),
        (4, 0, u32::MAX),
        (16, 4, u32::MAX),
        (32, 0, u32::MAX),
    ];
    let words =
        entries.into_iter().flat_map(|(tag, rights, id): (u32, u32, u32)| [tag | rights << 16, id]);
    let list = Vec::from_iter([2].into_iter().chain(words).flat_map(u32::to_le_bytes));
    ["in", "listed", "plain"].into_iter().for_each(|name| desk.put(name, name));
    setxattr(desk.path("listed"), "system.posix_acl_access", &list, XattrFlags::empty()).unwrap();
    let list_of = |name| {
        let mut found = [0; 100];
        getxattr(desk.path(name), "system.posix_acl_access", &mut found)
            .ok()
            .map(|it| found[..it].to_vec())
    };
    desk.run(&["template", "--once", "in:listed"]).unwrap();
    setxattr(desk.path(""), "system.posix_acl_default", &list, XattrFlags::empty()).unwrap();
    desk.run(&["template", "--once", "in:plain"]).unwrap();
    assert_eq!(["listed", "plain"].map(list_of), [Some(list), None]);
    assert_eq!(["listed", "plain"].map(|it| desk.read(it)), ["in"; 2]);
}

#[test]
#[ignore = "needs the program mount"]
fn no_file_changes_if_one_is_a_mount_of_its_own() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    ["in", "key", "cert"].into_iter().for_each(|name| desk.put(name, name));
    let mounted = ["unshare", "-rm", "sh", "-c", "mount --bind cert cert && exec \"$@\"", "-"];
    let status =
        desk.command(&mounted, &["template", "--once", "in:key", "in:cert"]).status().unwrap();
    assert!(!status.success() && desk.read("log").contains("cannot write"));
    assert_eq!(["key", "cert"].map(|it| desk.read(it)), ["key", "cert"]);
}

#[test]
fn a_node_that_is_frozen_before_a_rendering_is_reported_and_a_slow_answer_is_still_taken() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    desk.put("in", "{{ sql('SELECT * FROM items') | length }}");
    fleet.pause("n0").unwrap();
    let mut template = desk.start(&["template", "--once", "in:out"]);
    desk.await_words("log", "nothing came");
    fleet.resume("n0").unwrap();
    assert_eq!((template.status(), &*desk.read("out")), (0, "0"));
}

#[test]
fn a_template_gets_exactly_its_querys_names_and_values() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.migrate("CREATE TABLE r (id INTEGER PRIMARY KEY, Port INTEGER, share REAL)").ok();
    node.write("INSERT INTO r VALUES (1, 80, 0.5)").ok();
    for (query, text) in [
        ("SELECT port, 1 AS [true], 2 AS port FROM r", r#"[{"Port":80,"true":1,"port":2}]"#),
        (
            "SELECT share FROM r UNION ALL SELECT 9007199254740993",
            r#"[{"share":0.5},{"share":9007199254740993}]"#,
        ),
    ] {
        desk.put("in", format!("{{{{ sql('{query}') }}}}"));
        desk.run(&["template", "--once", "in:once.json"]).unwrap();
        assert_eq!(desk.read("once.json"), text);
        let _template = desk.start(&["template", "in:followed.json"]);
        desk.await_words("followed.json", text);
    }
}

#[test]
fn the_last_of_the_most_queries_follows_its_order_and_has_its_bytes_checked() {
    let fleet = TestFleet::up(1, 1);
    let (node, desk) = (fleet.n(0), Desk::at(&fleet.n(0)));
    node.write("INSERT INTO items VALUES (1, 'a'), (2, 'b')").ok();
    let others = "{% for it in range(63) %}{% set _ = sql('SELECT ?', it) %}{% endfor %}";
    let last = |what| format!("{others}{{{{ sql('SELECT {what}') | join(attribute='v') }}}}");
    desk.put("in", last("CAST(unhex(9999) AS TEXT) AS v"));
    assert!(desk.run(&["template", "--once", "in:out"]).unwrap_err().contains("UTF-8"));
    desk.put("in", last("id AS v FROM items ORDER BY value"));
    let _template = desk.start(&["template", "in:out"]);
    desk.await_words("out", "12");
    node.write("UPDATE items SET value = 'c' WHERE id = 1").ok();
    desk.await_words("out", "21");
}

#[test]
fn a_real_replacement_character_is_printed_though_its_text_is_never_the_same_twice() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let text = render(&desk, "out", "char(65533) || random()", "{{ it.v }}").unwrap();
    assert!(text.starts_with('\u{fffd}'), "{text}");
    let error = render(&desk, "out", "CAST(x'ff' AS TEXT) || random()", "{{ it.v }}").unwrap_err();
    assert!(error.contains("UTF-8"), "{error}");
}

#[test]
fn a_reload_outlasts_its_template_until_its_limit_and_a_limit_of_zero_is_none() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    desk.put("in", "text");
    desk.put("reload", "exec 9> held; flock 9; echo $1 > ready; for i in $(seq 1200); do [ -e $1 ] && break; sleep 0.1; done; echo $1 > done");
    let stop_during = |limit, name| {
        let mut template = desk.start(&["template", limit, &format!("in:out:sh reload {name}")]);
        desk.await_words("ready", name);
        template.signal(Signal::TERM);
        template.status();
    };
    stop_during("--command-timeout=5", "endless");
    eventually("it is killed at its limit", || !desk.is_locked("held"));
    for (limit, name) in [("--command-timeout=600", "slow"), ("--command-timeout=0", "free")] {
        stop_during(limit, name);
        desk.put(name, "");
        desk.await_words("done", name);
    }
}

#[test]
fn a_null_is_not_printed_beside_a_comparison_after_a_sort_or_as_a_number() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let row = "NULL AS weight, NULL";
    for body in [
        "{{ 'a:' ~ it.v }}{% if it.weight > 0 %} check{% endif %}",
        "{{ 'a:' ~ it.v }}\n{{ it.weight | int > 0 }}",
        "{{ it.v | int }}",
        "{{ it.v | float }}",
        "{{ [80, it.v] | sort | join(',') }}",
        "{% for r in [{'v': 1}, it] | sort(attribute='v') %}{{ loop.index ~ r.v }}\n{% endfor %}",
    ] {
        let error = render(&desk, "out", row, body).expect_err(body);
        assert!(error.contains("NULL"), "{body}: {error}");
    }
    for (body, text) in [
        ("a{% if it.weight > 0 %}{{ ' weight ' ~ it.weight }}{% endif %}{{ it.v or '' }}", "a"),
        ("{{ 'up' if it.weight | int > 0 else 'down' }}", "down"),
        ("{{ (it.v or 0) | int }} {{ '7' | int }} {{ 2 | float }}", "0 7 2.0"),
        ("{{ [80, it.v] | sort | select | join(',') }}", "80"),
    ] {
        assert_eq!(render(&desk, "out", row, body).expect(body), text);
    }
}

#[test]
fn no_filter_or_operator_makes_text_or_a_number_of_a_null_whatever_else_its_line_does() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    let filters = "abs capitalize e first float format indent int join last length lines lower max min pprint \
                   replace('o','a') replace('o','a',1) reverse round safe split string sum title trim upper";
    let direct = filters.split(' ').map(|it| format!("it.v | {it}"));
    let by_name = filters.split(' ').filter(|it| !it.contains('('));
    let mapped = by_name.map(|it| format!("[it.v] | map('{it}') | join"));
    let ways = [
        "'a:' ~ it.v",
        "it.v~it.w",
        "'a' ~ 1 ~\n(it.v if true else 'b') ~ 'c'",
        "['a' ~ it.v, 1][0] if it.v in [none] else ''",
        "'a' ~ [it.v] | first + 'b'",
        "'a' ~ it",
        "it",
        "it.v[:3]",
        "it.v | string | length",
        "(it.v | float * 100) | int",
        "it.v | float | round | int",
        "'%.2f' | format(it.v | float)",
        "'%s' | format(it.v)",
        "'%s' | safe | format(it.v)",
        "'%(v)s' | format(it)",
        "'%(v)s' | format(v=it.v)",
        "'%s' % it.v",
        "'a' | replace('a', it.v)",
        "'p' ~ [80, it.v] | min",
        "[it] | join(attribute='v')",
    ];
    for way in direct.chain(mapped).chain(ways.map(String::from)) {
        let body = format!("{{{{ {way} }}}}{{% if it.v > 0 %}} check{{% endif %}}");
        let error = render(&desk, "out", "7 AS w, NULL", &body).expect_err(&way);
        assert!(!error.contains("syntax"), "{way}: {error}");
    }
    for (body, text) in [
        ("{{ [it, it] | join(',', attribute='w') }} {{ '%(w)s' | format(it) }}", "7,7 7"),
        ("{{ it.v | int(5) }} {{ it.v | float == 0 }} {{ 'f' | int(0, 16) }}", "5 True 15"),
        ("{{ it.v | trim or 'empty' }} {{ it.v is startingwith 'N' }}", "empty False"),
        ("{{ 'aa' | replace('a', 'b', 1) }} {{ 'aa' | replace('a', 'b') }}", "ba bb"),
        (
            "{{ 'a'~it.w*2~-it.w~('b' if false)~'abc'[1:][:1]~{'k':'~'}['k']~'cd'[::-1] }}",
            "a14-7b~dc",
        ),
        ("{{ 'a' ~ it.w if it.w is odd else it.v }}{{ 'a' ~ it.w == 'a7' }}", "a7True"),
        ("{% for c in 'a' ~ it.w if c != 'a' %}{{ c }}{% endfor %} ~ {# ~ #}[:]", "7 ~ [:]"),
        ("{% raw %}{{ a ~ b[:1] }}{% endraw %}{{ 'é' ~ it.w -}} ", "{{ a ~ b[:1] }}é7"),
    ] {
        assert_eq!(render(&desk, "out", "7 AS w, NULL", body).expect(body), text);
    }
    let error = render(&desk, "out", "1", "{{ 'a' ~ it.w[:1] }}").unwrap_err();
    assert!(error.contains("{{ 'a' ~ it.w[:1] }}"), "{error}");
}

#[test]
fn guards_refuse_bytes_and_leave_other_arguments_their_meaning() {
    let fleet = TestFleet::up(1, 1);
    let desk = Desk::at(&fleet.n(0));
    for way in ["it.v | lines | first", "it.v | split(',') | first", "['a', 'b'] | join(it.v)"] {
        let error =
            render(&desk, "out", "x'61ff2c62'", &format!("{{{{ {way} }}}}")).expect_err(way);
        assert!(error.contains("not UTF-8"), "{way}: {error}");
    }
    for way in ["it.v | int > 0", "it.v|float==0"] {
        render(&desk, "out", "'high'", &format!("{{{{ {way} }}}}")).expect_err(way);
    }
    for (way, text) in [
        ("['a', 'b'] | join(none)", "ab"),
        ("['a', 'b'] | join(attribute=none)", "ab"),
        ("' a' | trim(none)", "a"),
        ("'a' | indent(2, none)", "a"),
        ("'a,b c' | split(none) | last", "c"),
        ("it.v|int==0", "True"),
    ] {
        assert_eq!(render(&desk, "out", "NULL", &format!("{{{{ {way} }}}}")).expect(way), text);
    }
}

/// The last query's companion is in a stream of its own, which begins first. A proxy swaps two rows just while the
/// queries' stream begins. It hides that from the other stream, as a node does that takes both writes in one step.
#[test]
fn an_order_that_lasts_only_while_many_queries_subscribe_does_not_stay_in_the_file() {
    let (fleet, runtime) = (TestFleet::up(1, 1), tokio::runtime::Runtime::new().unwrap());
    let (node, has_swapped) = (fleet.n(0), Arc::new(AtomicBool::new(false)));
    node.write("INSERT INTO items VALUES (1, 1), (2, 2)").ok();
    let (url, swapped) = (node.url.clone(), has_swapped.clone());
    let relay = move |uri: Uri, body: String, lines: mpsc::UnboundedSender<String>| {
        let node = Http::new(&url);
        let swaps = body.contains("\"SELECT id FROM items") && !swapped.swap(true, Relaxed);
        let swap = || swaps.then(|| node.write("UPDATE items SET value = 3 - value").ok());
        swap();
        let request = node.agent.post(format!("{url}{uri}")).content_type("application/json");
        let reply = BufReader::new(request.send(&body).unwrap().into_body().into_reader());
        for line in reply.lines().map_while(Result::ok).filter(|it| !it.contains("\"change\"")) {
            if line.starts_with(r#"{"eoq""#) {
                swap();
            }
            if lines.send(line + "\n").is_err() {
                return;
            }
        }
    };
    let proxy = axum::Router::new().fallback(async move |uri: Uri, body: String| {
        let (sender, mut lines) = mpsc::unbounded_channel();
        std::thread::spawn(move || relay(uri, body, sender));
        let lines = stream::poll_fn(move |it| lines.poll_recv(it)).map(std::io::Result::Ok);
        axum::body::Body::from_stream(lines)
    });
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let desk = Desk::at(&Http::new(&format!("http://{}", listener.local_addr().unwrap())));
    runtime.spawn(axum::serve(listener, proxy).into_future());

    let others = "{% for it in range(32) %}{% set _ = sql('SELECT ?', it) %}{% endfor %}";
    let last = "{{ sql('SELECT id FROM items ORDER BY value') | join(attribute='id') }}";
    desk.put("in", format!("{others}{last}"));
    let _template = desk.start(&["template", "in:out:cat out >> seen"]);
    desk.await_words("seen", "2112");
    assert!(has_swapped.load(Relaxed));
}
