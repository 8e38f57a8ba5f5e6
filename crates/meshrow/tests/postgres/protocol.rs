use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::NoTls;
use tokio_postgres::types::Type;

use crate::{Cluster, catch_up, connect, state, text};

const ENDLESS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";

fn series(count: u32) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}

#[tokio::test]
async fn values_keep_their_types_in_binary_and_in_text() {
    let (_cluster, client) = Cluster::start(1).await;
    let insert = "INSERT INTO things (id, n, r, b, ok) VALUES ($1, $2, $3, $4, $5) RETURNING n - 1";
    let insert = client.prepare(insert).await.unwrap();
    assert_eq!(insert.params(), [Type::TEXT, Type::INT8, Type::FLOAT8, Type::BYTEA, Type::BOOL]);
    let (id, blob) = ("it's \u{1F600}", vec![0u8, 255]);
    let row = client.query_one(&insert, &[&id, &i64::MAX, &0.1, &blob, &true]).await.unwrap();
    assert_eq!(row.get::<_, i64>(0), i64::MAX - 1);

    let select = "SELECT id, n, r, b, ok, doc FROM things WHERE id = $1";
    let row = client.query_one(select, &[&id]).await.unwrap();
    let values: (String, i64, f64, Vec<u8>, bool) =
        (row.get(0), row.get(1), row.get(2), row.get(3), row.get(4));
    assert_eq!(values, (id.into(), i64::MAX, 0.1, blob, true));
    assert_eq!(row.columns()[5].type_(), &Type::JSON);
    let shown = text(&client, "SELECT n, r, b, ok, doc, 'inf'::float8 FROM things").await;
    assert_eq!(shown, r"9223372036854775807|0.1|\x00ff|t|NULL|Infinity");

    let row = client
        .query_one("SELECT count(*), $1::int8 + 1, max(total) FROM total", &[&1i64])
        .await
        .unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (1i64, 2i64, 200i64));
    let typed = client.prepare_typed("SELECT $1 * 2", &[Type::INT2]).await.unwrap();
    assert_eq!(client.query_one(&typed, &[&4i16]).await.unwrap().get::<_, i32>(0), 8);
}

#[tokio::test]
async fn a_value_that_does_not_fit_its_promised_type_is_an_error_and_writes_nothing() {
    let (_cluster, client) = Cluster::start(1).await;
    let insert = "INSERT INTO things (id, n) VALUES ('a', 'many') RETURNING n";
    assert_eq!(state(client.query(insert, &[]).await), "22P02");
    client.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    assert_eq!(state(client.query(insert, &[]).await), "42804");
    assert_eq!(text(&client, insert).await, "many");
    assert_eq!(state(client.query("SELECT n FROM things", &[]).await), "42804");
    client.batch_execute("RESET meshrow.dialect").await.unwrap();
    assert_eq!(state(client.query("SELECT n FROM things", &[]).await), "42804");
}

#[tokio::test]
async fn mistakes_have_their_sqlstate_and_leave_the_session_usable() {
    let (_cluster, client) = Cluster::start(1).await;
    for (sql, expected) in [
        ("SELEC 1", "42601"),
        ("SELECT * FROM nope", "42P01"),
        ("SELECT nope FROM things", "42703"),
        ("SELECT nope()", "0A000"),
        ("SELECT hex(nope())", "42883"),
        ("INSERT INTO accounts VALUES (1, 1)", "23505"),
        ("INSERT INTO accounts VALUES (3, NULL)", "23502"),
        ("UPDATE accounts SET balance = -1", "23514"),
        ("CREATE TABLE things (id INT PRIMARY KEY)", "42P07"),
        ("CREATE TABLE t (id INT PRIMARY KEY, a INT UNIQUE)", "0A000"),
        ("SELECT * FROM _meshrow_meta", "42P01 42501"),
        ("ATTACH ':memory:' AS other", "42601"),
        ("PRAGMA journal_mode = OFF", "42601"),
        ("COPY things FROM 'things.csv'", "0A000"),
        ("SET meshrow.strct = on", "42704"),
        ("SET meshrow.strict = maybe", "22023"),
        ("SET meshrow.after = 'soon'", "22023"),
        ("SET client_encoding = 'LATIN1'", "0A000"),
        ("SAVEPOINT outside", "25P01"),
    ] {
        for got in [state(client.batch_execute(sql).await), state(client.execute(sql, &[]).await)] {
            assert!(expected.contains(&got), "{sql}: {got}");
        }
    }
    client.batch_execute("SET meshrow.dialect = sqlite").await.unwrap();
    for sql in ["ATTACH ':memory:' AS other", "PRAGMA journal_mode = OFF"] {
        assert_eq!(state(client.batch_execute(sql).await), "42501");
        assert_eq!(state(client.execute(sql, &[]).await), "42501");
    }
    assert_eq!(text(&client, "; SELECT total FROM total; -- end").await, "200");
}

#[tokio::test]
async fn a_prepared_statement_follows_the_schema_unless_its_result_changes() {
    let (_cluster, client) = Cluster::start(1).await;
    let star = client.prepare("SELECT * FROM accounts").await.unwrap();
    let named = client.prepare("SELECT balance FROM accounts").await.unwrap();
    client.execute("ALTER TABLE accounts ADD owner TEXT", &[]).await.unwrap();
    assert_eq!(client.query(&named, &[]).await.unwrap().len(), 2);
    assert_eq!(state(client.query(&star, &[]).await), "0A000");
    assert_eq!(client.query("SELECT * FROM accounts", &[]).await.unwrap()[0].len(), 3);
}

/// As pgJDBC does, the client has only a portal described, and later picks a format for each column.
#[tokio::test]
async fn formats_for_the_columns_of_an_older_schema_ask_for_a_new_statement() {
    let (cluster, client) = Cluster::start(1).await;
    let mut socket = raw_session(&cluster).await;
    let mut error_of = async |messages: &[Vec<u8>]| {
        let run = [message(b'E', b"\0\0\0\0\0"), message(b'S', b"")];
        socket.write_all(&[messages, &run].concat().concat()).await.unwrap();
        let mut error = String::new();
        loop {
            match read_message(&mut socket).await {
                (b'Z', _) => return error,
                (b'E', fields) => error = String::from_utf8(fields).unwrap(),
                _ => {}
            }
        }
    };
    let bind = || message(b'B', b"\0s\0\0\0\0\0\0\x02\0\x01\0\0");
    let parse = message(b'P', b"s\0SELECT * FROM accounts\0\0\0");
    assert_eq!(error_of(&[parse, bind(), message(b'D', b"P\0")]).await, "");
    client.batch_execute("ALTER TABLE accounts ADD owner TEXT").await.unwrap();
    let error = error_of(&[bind()]).await;
    assert!(error.contains("0A000") && error.contains("RevalidateCachedQuery"), "{error}");
}

#[tokio::test]
async fn a_portal_gives_its_rows_in_parts() {
    let (_cluster, mut client) = Cluster::start(1).await;
    let transaction = client.transaction().await.unwrap();
    let sql = format!("{} SELECT i + 0, CAST(i AS BIGINT) FROM n", series(100_001));
    let portal = transaction.bind(&sql, &[]).await.unwrap();
    let mut next = 1i64;
    for expected in [50_000, 50_000, 1, 0] {
        let rows = transaction.query_portal(&portal, 50_000).await.unwrap();
        assert!(
            rows.len() == expected
                && rows.iter().zip(next..).all(|(row, i)| row.get::<_, i64>(1) == i)
        );
        next += expected as i64;
    }
}

#[tokio::test]
async fn a_million_rows_wait_for_a_slow_client_outside_the_heap() {
    let (cluster, client) = Cluster::start(1).await;
    let status = meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap();
    let mut socket = raw_session(&cluster).await;
    let sql = format!("{} SELECT i, '{:0194}' || i FROM n\0", series(1_000_000), 0);
    socket.write_all(&message(b'Q', sql.as_bytes())).await.unwrap();
    assert_eq!(read_message(&mut socket).await.0, b'T');

    let heap = status.status().await.unwrap().counters.rss_anon_bytes;
    assert!(heap < 64 << 20, "{heap} bytes of heap for 220 MB of rows");
    client.batch_execute("DELETE FROM accounts").await.unwrap();
    let mut socket = tokio::io::BufReader::new(socket);
    for _ in 0..1_000_000 {
        assert_eq!(read_message(&mut socket).await.0, b'D');
    }
    assert_eq!(read_message(&mut socket).await, (b'C', b"SELECT 1000000\0".to_vec()));
}

#[tokio::test]
async fn reads_and_writes_can_be_cancelled_or_timed_out() {
    let (_cluster, client) = Cluster::start(1).await;
    let write = format!("UPDATE accounts SET balance = ({ENDLESS})");
    for sql in [ENDLESS, &write] {
        let token = client.cancel_token();
        let cancel = tokio::spawn(async move {
            while token.cancel_query(NoTls).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        let error = client.batch_execute(sql).await.unwrap_err();
        cancel.abort();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == "57014" && error.message().contains("cancel"), "{error}");
    }
    client.batch_execute("SET statement_timeout = 50").await.unwrap();
    assert_eq!(state(client.batch_execute(ENDLESS).await), "57014");
    assert_eq!(state(client.batch_execute(&write).await), "57014");
    assert_eq!(text(&client, "RESET statement_timeout; SELECT * FROM total").await, "200");
}

#[tokio::test]
async fn strict_mode_and_tokens_are_settings() {
    let (cluster, writer) = Cluster::start(3).await;
    let reader = cluster.connect("n2").await;
    writer
        .batch_execute("SET meshrow.strict = on; DELETE FROM accounts WHERE id = 1")
        .await
        .unwrap();
    // Until the others vote, the founder is a majority by itself.
    let admin = meshrow_client::Client::new(&cluster.fleet.node("n0").unwrap().http).unwrap();
    while !admin.members().await.unwrap().members.iter().all(|member| member.voter) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    cluster.fleet.partition("n0").unwrap();

    writer.batch_execute("SET statement_timeout = '1s'").await.unwrap();
    let error = writer.batch_execute("DELETE FROM accounts").await.unwrap_err();
    let (error, token) = (error.as_db_error().unwrap(), text(&writer, "SHOW meshrow.token").await);
    assert_eq!((error.code().code(), error.detail()), ("08007", Some(&*format!("token {token}"))));
    assert_eq!(text(&writer, "SELECT count(*) FROM accounts").await, "0");
    let relaxed =
        "BEGIN; SET LOCAL meshrow.strict = off; INSERT INTO accounts VALUES (3, 3); COMMIT";
    assert_eq!(text(&writer, &format!("{relaxed}; SHOW meshrow.strict")).await, "on");
    let refusal = state(writer.batch_execute("DROP VIEW total").await);
    assert_eq!(refusal, "57000");

    reader.batch_execute("SET statement_timeout = 200").await.unwrap();
    let wait = "SELECT set_config('meshrow.after', $1, false)";
    assert_eq!(state(reader.query(wait, &[&token]).await), "55P03");
    cluster.fleet.heal().unwrap();
    catch_up(&reader, &writer).await;
    assert_eq!(text(&reader, "SELECT * FROM accounts").await, "3|3");
    let url = format!("{}?options=-c%20meshrow.strict%3Don", cluster.url("n1"));
    assert_eq!(text(&connect(&url).await.unwrap(), "SHOW meshrow.strict").await, "on");
}

#[tokio::test]
async fn the_catalog_matches_the_schema() {
    let (_cluster, client) = Cluster::start(1).await;
    let join = "SELECT c.column_name, c.data_type, c.is_nullable, a.attnum
        FROM information_schema.columns c
        JOIN pg_catalog.pg_attribute a ON a.attname = c.column_name
         AND a.attrelid = (quote_ident(c.table_schema) || '.' || quote_ident(c.table_name))::regclass
        WHERE c.table_schema = current_schema() AND c.table_name = 'accounts' ORDER BY a.attnum";
    assert_eq!(text(&client, join).await, "id|bigint|NO|1,balance|bigint|NO|2");
    let tables =
        "SELECT table_name FROM information_schema.tables WHERE table_type = $1 ORDER BY 1";
    let rows = client.query(tables, &[&"BASE TABLE"]).await.unwrap();
    assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<&str>>(), ["accounts", "things"]);
    let key = "SELECT attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid
        AND a.attnum = ANY(i.indkey) WHERE i.indrelid = 'things'::regclass AND i.indisprimary";
    assert_eq!(text(&client, key).await, "id");
    assert!(text(&client, "SELECT version(), current_user").await.ends_with(")|meshrow"));

    client
        .batch_execute(
            "CREATE TABLE pg_mine (version INT PRIMARY KEY); INSERT INTO pg_mine VALUES (7)",
        )
        .await
        .unwrap();
    assert_eq!(text(&client, "SELECT version FROM public.pg_mine").await, "7");
    assert_eq!(text(&client, "SELECT version FROM pg_mine").await, "7");
}

#[tokio::test]
async fn a_user_logs_in_with_its_token_and_keeps_to_its_role() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let users =
        ["read", "write", "admin"].map(|role| format!("{role} {role} 0123456789abcdef{role}\n"));
    std::fs::write(&file, users.concat()).unwrap();
    let cluster = Cluster::empty(1, &["--tokens-file", file.path().to_str().unwrap()]);
    let login = async |user: &str, token: &str| {
        let credentials = format!("{user}:0123456789abcdef{token}@");
        connect(&cluster.url("n0").replace("meshrow@", &credentials)).await
    };
    assert_eq!(state(login("admin", "read").await), "28P01");
    assert_eq!(state(login("nobody", "admin").await), "28P01");
    assert!(connect(&cluster.url("n0")).await.is_err());

    let admin = login("admin", "admin").await.unwrap();
    admin.batch_execute("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    let (writer, reader) =
        (login("write", "write").await.unwrap(), login("read", "read").await.unwrap());
    writer.batch_execute("INSERT INTO t VALUES (1)").await.unwrap();
    for (client, sql) in [(&writer, "DROP TABLE t"), (&reader, "DELETE FROM t")] {
        assert_eq!(state(client.batch_execute(sql).await), "42501");
        assert_eq!(state(client.execute(sql, &[]).await), "42501");
        assert_eq!(
            state(client.batch_execute(&format!("BEGIN READ WRITE; {sql}; COMMIT")).await),
            "42501"
        );
    }
    assert_eq!(text(&reader, "ROLLBACK; SELECT * FROM t").await, "1");
}

#[tokio::test]
async fn malformed_messages_end_only_their_own_connection() {
    let (cluster, client) = Cluster::start(1).await;
    for (bytes, expected) in [
        (message(b'Q', b"INSERT INTO things (id) VALUES ('caf\xe9')\0"), "22021"),
        (b"Q\x7f\xff\xff\xff".to_vec(), "54000"),
        (b"Q\0\0\0\0".to_vec(), "08P01"),
        (message(b'B', b"\0\0\x7f\xff"), "08P01"),
        (message(b'?', b""), "08P01"),
    ] {
        let mut socket = raw_session(&cluster).await;
        socket.write_all(&bytes).await.unwrap();
        let (kind, body) = read_message(&mut socket).await;
        assert!(kind == b'E' && String::from_utf8_lossy(&body).contains(expected), "{body:?}");
    }
    assert_eq!(text(&client, "SELECT count(*) FROM things").await, "0");
}

/// JDBC asks for a statement's types once, and from then on wants binary values of those types.
#[tokio::test]
async fn a_portal_that_is_not_described_keeps_the_types_told_before() {
    let (cluster, _client) = Cluster::start(1).await;
    let mut socket = raw_session(&cluster).await;
    let execute = message(b'E', b"\0\0\0\0\0");
    let exchange = [
        message(b'Q', b"SET meshrow.dialect = sqlite\0"),
        message(b'P', b"s\0SELECT '[7]' ->> 0\0\0\0"),
        message(b'B', b"\0s\0\0\0\0\0\0\0"),
        message(b'D', b"P\0"),
        execute.clone(),
        message(b'B', b"\0s\0\0\0\0\0\0\x01\0\x01"),
        execute,
        message(b'S', b""),
    ];
    socket.write_all(&exchange.concat()).await.unwrap();
    let mut values = Vec::new();
    for expected in *b"CZ12TDC2DCZ" {
        let (kind, body) = read_message(&mut socket).await;
        assert_eq!(kind, expected);
        values.extend((kind == b'D').then(|| body[6..].to_vec()));
    }
    assert_eq!(values, [&b"7"[..], &7i64.to_be_bytes()]);
}

#[tokio::test]
async fn a_start_up_message_is_read_as_the_protocol_says() {
    let cluster = Cluster::empty(1, &[]);
    let url = cluster.url("n0");
    for (minor, parameters, kind, expected) in [
        (0, "user|u|replication|false|", b'Z', "I"),
        (0, "user|u|replication|database|", b'E', "C0A000"),
        (0, "database|d|", b'E', "C28000"),
        (
            0,
            "user|u|application_name|a|options|-c application_name=b|",
            b'S',
            "application_name|a|",
        ),
        (
            0,
            r"user|u|options|-c application_name=a\ b\\ -c jit=on|",
            b'S',
            r"application_name|a b\|",
        ),
        (1, "user|u|", b'v', "|\x03||||||"),
        (1, "user|u|_pq_.x|y|", b'v', "|\x03|||||\x01_pq_.x|"),
        (3, "user|u|", b'v', "|\x03|\x02||||"),
    ] {
        let address = url.split(['@', '/']).nth(3).unwrap();
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let body = [&[0, 3, 0, minor], parameters.replace('|', "\0").as_bytes(), &[0]].concat();
        socket.write_all(&message(0, &body)[1..]).await.unwrap();
        let mut replies = Vec::new();
        while !matches!(replies.last(), Some((b'Z' | b'E', _))) {
            let (kind, body) = read_message(&mut socket).await;
            assert!(
                kind != b'K' || minor > 1 || body.len() == 8,
                "a long key in version 3.{minor}"
            );
            replies.push((kind, String::from_utf8_lossy(&body).replace('\0', "|")));
        }
        let is_expected = |reply: &(u8, String)| reply.0 == kind && reply.1.contains(expected);
        assert!(replies.iter().any(is_expected), "3.{minor} {parameters}: {replies:?}");
    }
}

#[tokio::test]
async fn a_stopping_node_tells_its_idle_clients() {
    let (cluster, _client) = Cluster::start(1).await;
    let mut socket = raw_session(&cluster).await;
    cluster.fleet.stop("n0").unwrap();
    assert!(String::from_utf8_lossy(&read_message(&mut socket).await.1).contains("57P01"));
}

pub fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
}

pub async fn read_message(socket: &mut (impl AsyncReadExt + Unpin)) -> (u8, Vec<u8>) {
    let kind = socket.read_u8().await.unwrap();
    let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
    socket.read_exact(&mut body).await.unwrap();
    (kind, body)
}

pub async fn raw_session(cluster: &Cluster) -> TcpStream {
    let url = cluster.url("n0");
    let mut socket = TcpStream::connect(url.split(['@', '/']).nth(3).unwrap()).await.unwrap();
    socket.write_all(&message(0, b"\0\x03\0\0user\0me\0\0")[1..]).await.unwrap();
    while read_message(&mut socket).await.0 != b'Z' {}
    socket
}

#[tokio::test]
async fn a_cursor_takes_parameters_and_gives_binary_rows_of_the_promised_types() {
    let (_cluster, client) = Cluster::start(1).await;
    let declare = "DECLARE c CURSOR WITH HOLD FOR
        SELECT id, ARRAY['a b', NULL], '\\x00ff'::bytea, 0.1::float8 * id, NULL::bool FROM accounts WHERE id >= $1";
    client.execute(declare, &[&1_i64]).await.unwrap();
    let fetch = client.prepare("FETCH c").await.unwrap();
    for id in [1_i64, 2] {
        let row = client.query_one(&fetch, &[]).await.unwrap();
        let found = (row.get(0), row.get(1), row.get(2), row.get(3), row.get(4));
        let expected =
            (id, vec![Some("a b"), None], vec![0_u8, 255], 0.1 * id as f64, None::<bool>);
        assert_eq!(expected, found);
    }
    client.batch_execute("CLOSE c; DECLARE c CURSOR WITH HOLD FOR SELECT 'other'").await.unwrap();
    assert_eq!(state(client.query(&fetch, &[]).await), "0A000");
    assert_eq!(text(&client, "FETCH c").await, "other");
}

#[tokio::test]
async fn an_address_is_never_sent_as_text_which_a_driver_would_take_for_its_bytes() {
    let (_cluster, client) = Cluster::start(1).await;
    let table = "CREATE TABLE hosts (id INTEGER PRIMARY KEY, ip INET, tags TEXT[]);
        INSERT INTO hosts VALUES (1, '10.0.0.1', '{a,b}'), (2, 'nowhere', NULL)";
    client.batch_execute(&crate::in_sqlite(table)).await.unwrap();
    let select = "SELECT ip, tags FROM hosts WHERE id = $1";
    let row = client.query_one(select, &[&1_i64]).await.unwrap();
    assert_eq!((std::net::IpAddr::from([10, 0, 0, 1]), vec!["a", "b"]), (row.get(0), row.get(1)));
    assert_eq!(state(client.query_one(select, &[&2_i64]).await), "42804");
}

#[tokio::test]
async fn a_parameter_of_text_cannot_hold_a_nul() {
    let (_cluster, client) = Cluster::start(1).await;
    let insert = "INSERT INTO things (id) VALUES ($1)";
    assert_eq!(state(client.execute(insert, &[&"a\0b"]).await), "22021");
}

#[test]
fn known_issue_that_idle_sessions_keep_their_long_unnamed_statements() {
    let cluster = Cluster::empty(1, &["--memory-mb=256"]);
    let (mut client, large) = (cluster.raw("n0"), "SELECT length(randomblob(20000000))");
    client.simple("SET meshrow.dialect = sqlite").unwrap();
    client.simple(large).unwrap();
    let (long, mut idle) = (format!("SELECT length('{}')", "x".repeat(400_000)), Vec::new());
    let refusal = loop {
        assert!(idle.len() < 400, "they leave room");
        let mut more = Vec::from_iter((0..10).map(|_| cluster.raw("n0")));
        let ran = more.iter_mut().try_for_each(|it| it.extended(&long, &[], false).map(drop));
        idle.extend(more);
        if let Err(refusal) = ran.and_then(|()| client.simple(large)) {
            break refusal;
        }
    };
    assert!(refusal.state.starts_with("53"), "{refusal:?} after {}", idle.len());
}
