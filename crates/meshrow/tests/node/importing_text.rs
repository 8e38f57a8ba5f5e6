//! `meshrow import` of CSV and JSON.

use std::fs;
use std::process::Command;

use meshrow_schema::lexer::{items, render, tokenize};
use serde_json::json;
use tempfile::{TempDir, tempdir};

use crate::harness::BINARY;
use crate::process::Process;

mod readings;

struct Shop {
    node: Process,
    dir: TempDir,
}

impl Shop {
    fn open() -> Self {
        let dir = tempdir().unwrap();
        let node = Process::start(&dir.path().join("node"), &[]);
        node.http.await_health();
        let ddl = "CREATE TABLE goods (id INTEGER PRIMARY KEY, name TEXT, price REAL DEFAULT 9.5,
            sold BOOLEAN, seen TIMESTAMP, tags JSON, code BLOB)";
        node.http.migrate(ddl).ok();
        Self { node, dir }
    }

    /// Gives what the command prints, or its error.
    fn run(&self, words: &[&str]) -> Result<Vec<u8>, String> {
        let mut command = Command::new(BINARY);
        command.current_dir(&self.dir).args(words).args(["--url", &self.node.http.url]);
        let output = command.output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        if output.status.success() { Ok(output.stdout) } else { Err(error) }
    }

    /// Empties the table, imports a file, and gives the rows.
    fn import(&self, words: &str, bytes: impl AsRef<[u8]>) -> Result<serde_json::Value, String> {
        let words = Vec::from_iter(["import"].into_iter().chain(words.split(' ')));
        fs::write(self.dir.path().join(words[1]), bytes).unwrap();
        self.node.http.write("DELETE FROM goods").ok();
        let (outcome, rows) = (self.run(&words), self.node.http.rows("SELECT * FROM goods"));
        assert!(outcome.is_ok() || rows == json!([]));
        outcome.map(|_| rows)
    }

    /// Imports a file into a new table `t (id, v …)`, and gives each `quote(v)`.
    fn import_into(&self, column: &str, words: &str, text: &str) -> Result<Vec<String>, String> {
        self.create(&format!("id INTEGER PRIMARY KEY, v {column}"));
        let words = Vec::from_iter(["import"].into_iter().chain(words.split(' ')));
        fs::write(self.dir.path().join(words[1]), text).unwrap();
        let (outcome, values) = (self.run(&words), self.values());
        assert!(outcome.is_ok() || values.is_empty(), "{outcome:?}");
        outcome.map(|_| values)
    }

    fn create(&self, columns: &str) {
        let ddl = json!(["DROP TABLE IF EXISTS t", format!("CREATE TABLE t ({columns})")]);
        self.node.http.post("/v1/migrations", ddl).ok();
    }

    fn values(&self) -> Vec<String> {
        let rows = self.node.http.rows("SELECT quote(v) FROM t ORDER BY id");
        rows.as_array().unwrap().iter().map(|row| row[0].as_str().unwrap().to_owned()).collect()
    }

    /// Exports `t`, empties it, and imports the file.
    fn reload(&self, format: &str, flags: &[&str]) -> Result<(), String> {
        let printed = self.run(&["query", "SELECT * FROM t", "--format", format]).unwrap();
        fs::write(self.dir.path().join("t"), printed).unwrap();
        self.node.http.write("DELETE FROM t").ok();
        self.run(&[&["import", "t"], flags].concat()).map(drop)
    }
}

fn utf16(text: &str) -> Vec<u8> {
    ["\u{feff}", text].concat().encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn every_usual_way_to_save_rows_gives_the_same_rows() {
    let (shop, header) = (Shop::open(), "id,name,price,sold,seen,tags,code");
    let expected = json!([
        [1, "Zoë \"007\"\n", 1.5, 1, "2027-01-02 03:04:00", "[19]", [0, 255]],
        [2, "", null, null, null, null, null]
    ]);
    let csv = format!(
        "{header}\n1,\"Zoë \"\"007\"\"\n\",1.50,TRUE,2027-01-02T03:04,[19],\\x00ff\n2,\"\",\"\",,\"\",,"
    );
    let objects = [
        r#"{"ID": "1", "name": "Zo\u00eb \"007\"\n", "price": 1.5, "sold": true,
            "seen": "2027-01-02 03:04", "tags": [19], "code": [0, 255]}"#,
        r#"{"name": "", "id": 2, "price": null}"#,
    ];
    for (words, bytes) in [
        ("goods.csv", csv.clone().into_bytes()),
        (
            "Goods.CSV",
            format!("\u{feff}\r\n{}\r\n,,,,,,,\r\n\r\n", csv.replace("code", "Code,")).into(),
        ),
        ("goods.csv", format!("sep=;\r\n{}", csv.replace(',', ";")).into()),
        ("sheet.txt --table goods", utf16(&csv.replace(',', "\t"))),
        ("goods.json", utf16(&format!(" [{}]", objects.join(",")))),
        ("goods.jsonl", objects.join("\r\n").into()),
    ] {
        assert_eq!(shop.import(words, bytes).as_ref(), Ok(&expected), "{words}");
    }
    for format in ["json", "csv", "raw-csv"] {
        let printed = shop.run(&["query", "SELECT * FROM goods", "--format", format]).unwrap();
        assert_eq!(shop.import("goods", printed).as_ref(), Ok(&expected), "{format}");
    }
}

#[test]
fn a_quote_within_a_value_is_part_of_it() {
    let rows = Shop::open().import("goods.csv", "id,name\n1,5\" disk\n2,3\"\"\n").unwrap();
    assert_eq!([&rows[0][1], &rows[1][1]], ["5\" disk", "3\"\""]);
}

#[test]
fn empty_rows_above_the_header_and_at_the_end_change_nothing() {
    let shop = Shop::open();
    for text in [",\r\nid,name\r\n1,\r\n", "\nid\n1\n\n", "sep=,\nid\n1", ";\n\n;\nid ;name\n1;"] {
        let expected = json!([[1, null, 9.5, null, null, null, null]]);
        assert_eq!(shop.import("goods.csv", text), Ok(expected), "{text:?}");
    }
}

#[test]
fn a_missing_value_gets_its_default() {
    let shop = Shop::open();
    assert_eq!(shop.import("goods.csv", "name,id\n007,1").unwrap()[0][2], 9.5);
    let rows = shop.import("goods.json", r#"[{"id": 1}, {"id": 2, "price": 1}]"#).unwrap();
    assert_eq!([&rows[0][2], &rows[1][2]], [9.5, 1.0]);
}

#[test]
fn a_mistake_is_named_and_nothing_is_written() {
    let shop = Shop::open();
    for (words, text, error) in [
        ("stock.csv", &b"id\n1"[..], "no table stock"),
        ("goods.csv", b"", "no rows"),
        ("goods.csv", b"1;a\n", "no column \"1\""),
        ("goods.csv", b"id,ID\n1,2", "column id twice"),
        ("goods.csv", b"name\na", "no column id"),
        ("goods.csv", b"id,name\n1,a\n2,Caf\xe9", "line 3 is not UTF-8"),
        ("goods.csv", b"id;price\n1;1\n2;1,5", "\"1,5\", in line 3"),
        ("goods.csv", b"id,name\n1,a\n1,b", "line 3: an earlier row has the same key"),
        ("goods.csv", b"id,name\n1,a\n,b", "line 3: its key is missing"),
        ("goods.csv", b"id,name\n1,a\n2,\"b", "unterminated"),
        ("goods.tsv", b"id\tname\n1\t\"a\n2\t\"b", "text follows a closing quote"),
        ("goods.json --replace", br#"{"id": 1, "name": "a"} {"id": 2}"#, "row 2: it lacks name"),
        ("goods.csv", b"id,seen\n1,2027-01-02 03:04+09", "--convert"),
        ("goods.json", br#"[{"id": 1}, {"id": 2"#, "EOF"),
        ("goods.json", br#"[{"id": 1}, [2]]"#, "row 2"),
        ("goods.json", br#"{"id": 1} {"id": 2.5}"#, "row 2: column id"),
        ("goods.json", br#"{"goods": [{"id": 1}]}"#, "no column \"goods\""),
    ] {
        let found = shop.import(words, text).unwrap_err();
        assert!(found.contains(error), "{found}");
    }
}

#[test]
fn a_table_survives_its_own_export() {
    const ANY: &str = r"NULL, 7, -9223372036854775808, 0.1 + 0.2, 1e300, 9e999, -9e999, '', ' ', 'abc',
        '7', '007', '1.5', 'inf', '[1]', 'a,\b', 'x''00''', '\x00', x'', x'00ff', jsonb('{}')";
    const DOCUMENTS: &str = r#"NULL, 7, 1.5, 'true', '"7"', '[1]', '{"a": 1.50}', jsonb('{}'),
        jsonb('[1]'), jsonb('{"port": 80}')"#;
    let shop = Shop::open();
    // CSV has no types, so it cannot bring back every value that is not of its column's.
    for (column, in_json, in_csv) in [
        ("", ANY, ANY),
        ("DATETIME", ANY, ANY),
        ("TEXT", ANY, r"NULL, '', ' ', '7', '007', '\x00', 'x''00''', 'a' || char(13, 10)"),
        ("BLOB", ANY, "NULL, x'', x'00ff', 'abc', '', '7', 7, 1.5"),
        ("INTEGER", ANY, "NULL, 9223372036854775807, '', ' ', x'00ff'"),
        ("REAL", ANY, "NULL, 2, 0.1 + 0.2, 5e-324, 1799452800123456768, 9e999, -9e999, ''"),
        ("JSONB", DOCUMENTS, DOCUMENTS),
        ("TIME", ANY, "'9:30', '10:00:00+02'"),
        ("INET", ANY, "'10.0.0.1/32'"),
        ("BOOLEAN", "0, 1", "0, 1"),
        ("TIMESTAMPTZ", "'2027-01-05 09:00:00.25'", "'2027-01-05 09:00:00.25'"),
        ("TEXT, g AS (id * 1.0), h TEXT AS (id || v) STORED", "'0'", "'0'"),
    ] {
        shop.create(&format!("id INTEGER PRIMARY KEY, v {column}"));
        for (format, values) in [("json", in_json), ("raw-csv", in_csv)] {
            assert_eq!(shop.reload(format, &[]), Ok(()), "{column} as {format}");
            let tokens = tokenize(values);
            let row = |(item, id)| format!("({id}, {})", render(item));
            let rows = Vec::from_iter(items(&tokens).into_iter().zip(1..).map(row)).join(", ");
            shop.node.http.write(&format!("REPLACE INTO t (id, v) VALUES {rows}")).ok();
            let before = shop.values();
            assert_eq!(shop.reload(format, &[]), Ok(()), "{column} as {format}");
            assert_eq!(shop.values(), before, "{column} as {format}");
            shop.node.http.write("DELETE FROM t").ok();
        }
    }
    shop.create("id INTEGER PRIMARY KEY, v TEXT");
    let fill = || _ = shop.node.http.write(r"INSERT INTO t VALUES (1, x'00ff'), (2, '\x00')").ok();
    fill();
    assert!(shop.reload("raw-csv", &[]).unwrap_err().contains("--convert"));
    fill();
    shop.reload("raw-csv", &["--convert"]).unwrap();
    assert_eq!(shop.values(), ["X'00FF'", r"'\x00'"]);
}

#[test]
fn a_value_changes_its_meaning_only_with_convert() {
    let shop = Shop::open();
    for (column, given, converted) in [
        ("INTEGER", "007", "7"),
        ("INTEGER", "+4930123", "4930123"),
        ("REAL", "9007199254740993", "9007199254740992.0"),
        ("REAL", "0.50000000000000000000001", "0.5"),
        ("DATETIME", "007", "7"),
        ("JSON", "1.50", "1.5"),
        ("TIMESTAMPTZ", "2027-01-05 09:00:00.1234561", "'2027-01-05 09:00:00.123456'"),
        ("UUID", "A0EEBC999C0B4EF8BB6D6BB9BD380A11", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"),
    ] {
        for (file, text) in [
            ("t.csv", format!("id,v\n1,{given}\n")),
            ("t.tsv", format!("id\tv\n1\t{given}\n")),
            ("t.json", format!(r#"[{{"id": 1, "v": "{given}"}}]"#)),
            ("t.sql", format!("CREATE TABLE t (id, v); INSERT INTO t VALUES (1, '{given}')")),
        ] {
            let refusal = shop.import_into(column, file, &text).expect_err(&text);
            assert!(refusal.contains("--convert"), "{refusal}");
            let values = shop.import_into(column, &format!("{file} --convert"), &text);
            assert_eq!(values.unwrap(), [converted], "{text}");
        }
    }
    for (column, file, text, stored) in [
        ("TIME", "t.csv", "id,v\n1,10:00:00+02", "'10:00:00+02'"),
        ("REAL", "t.csv", "id,v\n1,0.10000000000000001", "0.1"),
        ("REAL", "t.csv", "\"id\",\"v\"\n\"1\",\"\"", "NULL"),
        ("BLOB", "t.csv", "\"id\",\"v\"\n\"1\",\"\\x00\"", "X'00'"),
        ("JSON", "t.json", r#"{"id": 1, "v": [12]}"#, "'[12]'"),
        ("TEXT", "t.json", r#"[{"id": 1, "v": [12]}]"#, "'[12]'"),
        ("TEXT", "t.tsv", "id\tv\n1\t\"a\nb\"", "'a\nb'"),
    ] {
        assert_eq!(shop.import_into(column, file, text).unwrap(), [stored], "{text}");
    }
    for (column, file, text, words) in [
        ("REAL", "t.json", r#"{"id": 1, "v": 9007199254740993}"#, "--convert"),
        ("", "t.json", r#"{"id": 1, "v": 0.12345678901234567890123}"#, "--convert"),
        ("", "t.json", r#"{"id": 1, "v": [80, 81]}"#, "--convert"),
        ("TEXT", "t.tsv", "id\tv\n1\t\"Hello\"\n", "--convert"),
        ("TEXT", "t.tsv", "id\tv\n1\t\"a\n2\tb\"\n", "quotes join lines"),
    ] {
        let refusal = shop.import_into(column, file, text).expect_err(text);
        assert!(refusal.contains(words), "{refusal}");
    }
}

#[test]
fn a_row_that_the_table_would_refuse_is_found_before_any_is_written() {
    let shop = Shop::open();
    let rows = String::from_iter((1..=5000).map(|id| format!("{id},{id}\n")));
    for (column, words) in [
        ("INT CHECK (v < 5000)", "CHECK constraint failed"),
        ("INT, g AS (nullif(v, 5000)) NOT NULL", "NOT NULL constraint failed"),
    ] {
        let refusal = shop.import_into(column, "t.csv", &format!("id,v\n{rows}")).unwrap_err();
        assert!(refusal.contains(words) && refusal.contains("(5000, 5000)"), "{refusal}");
    }
}

#[test]
fn a_header_that_begins_like_sql_is_still_a_header() {
    let shop = Shop::open();
    for (name, delimiter) in [("begin", ","), ("begin", ";"), ("set", "\t"), ("create", ",")] {
        shop.create(&format!("id INTEGER PRIMARY KEY, v, \"{name}\""));
        let text = format!("{name},id,v\nx,1,a\n").replace(',', delimiter);
        fs::write(shop.dir.path().join("rows"), text).unwrap();
        shop.run(&["import", "rows", "--table", "t"]).unwrap();
        assert_eq!(shop.values(), ["'a'"]);
    }
}

#[test]
fn statements_can_come_from_a_file_that_powershell_saved() {
    let shop = Shop::open();
    fs::write(shop.dir.path().join("a.sql"), utf16("INSERT INTO goods (id) VALUES (1);\r\n"))
        .unwrap();
    shop.run(&["exec", "--file", "a.sql"]).unwrap();
    assert_eq!(shop.node.http.rows("SELECT id FROM goods"), json!([[1]]));
}

#[test]
fn text_that_is_not_utf8_and_a_negative_zero_survive_every_export() {
    const TEXTS: &str = r#"(1, CAST(x'ff' AS TEXT)), (2, CAST(x'61002ce9' AS TEXT)), (3, char(65533)),
        (4, '\xff::text'), (5, '{"text_not_utf8":[255]}')"#;
    let shop = Shop::open();
    let zeros = ["", "INTEGER", "REAL", "BOOLEAN", "JSON"].map(|column| (column, "(1, -0.0)"));
    for (column, rows) in [("TEXT", TEXTS), ("", TEXTS)].into_iter().chain(zeros) {
        shop.create(&format!("id INTEGER PRIMARY KEY, v {column}"));
        shop.node.http.write(&format!("INSERT INTO t VALUES {rows}")).ok();
        let read = || shop.node.http.rows("SELECT v, typeof(v), hex(v) FROM t").to_string();
        let before = read();
        for format in ["json", "raw-csv", "csv"] {
            assert_eq!(shop.reload(format, &[]), Ok(()), "{column} as {format}");
            assert_eq!(read(), before, "{column} as {format}");
        }
    }
}

#[test]
fn csv_for_spreadsheets_comes_back_the_same_or_is_refused() {
    let shop = Shop::open();
    for (format, kind, value, is_taken) in [
        ("csv", "", "'7'", true),
        ("csv", "", "x'00ff'", true),
        ("csv", "", "'x''00'''", true),
        ("csv", "TEXT", "'''=1'", true),
        ("raw-csv", "TEXT", "'''=1'", true),
        ("csv", "", "'=1+1'", false),
        ("raw-csv", "TEXT", "'''@a,b'", false),
        ("raw-csv", "TEXT", r"'\N'", true),
        ("csv", "TEXT", "x'00ff'", false),
    ] {
        shop.create(&format!("id INTEGER PRIMARY KEY, v {kind}"));
        shop.node.http.write(&format!("INSERT INTO t VALUES (1, {value})")).ok();
        let (before, outcome) = (shop.values(), shop.reload(format, &[]));
        assert_eq!(outcome.is_ok(), is_taken, "{format} {value}: {outcome:?}");
        match outcome {
            Ok(()) => assert_eq!(shop.values(), before, "the values have changed"),
            Err(error) => assert!(error.contains("--convert"), "{error}"),
        }
    }
}

#[test]
fn a_blob_among_numbers_does_not_hide_a_marked_formula() {
    let shop = Shop::open();
    shop.create("id INTEGER PRIMARY KEY, v, n INTEGER");
    shop.node.http.write("INSERT INTO t VALUES (1, '=1+1', x'00')").ok();
    assert!(shop.reload("csv", &[]).unwrap_err().contains("--convert"));
}

#[test]
fn a_formula_in_quotes_keeps_its_mark_only_on_request() {
    let shop = Shop::open();
    for text in ["@a,b", "=f(\"a\")", "-a;b", "+a\r\nb", "\t=1"] {
        shop.create("id INTEGER PRIMARY KEY, v");
        shop.node.http.write(&format!("INSERT INTO t VALUES (1, '{text}'), (2, 'b')")).ok();
        assert!(shop.reload("csv", &[]).expect_err(text).contains("--convert"));
    }
    for ending in ["\n", "\r\n"] {
        let text = "id,v\n1,\"'@a,b\"\n2,b\n".replace('\n', ending);
        assert!(shop.import_into("", "t.csv", &text).expect_err(&text).contains("--convert"));
        for file in ["t.csv --convert", "t.csv --written-by query"] {
            assert_eq!(shop.import_into("", file, &text).unwrap(), ["'''@a,b'", "'b'"]);
        }
    }
}

#[test]
fn text_that_spells_an_infinity_becomes_one_only_on_request() {
    let shop = Shop::open();
    for text in ["inf", "-inf", "Infinity", "+INF"] {
        shop.create("id INTEGER PRIMARY KEY, v REAL");
        shop.node.http.write(&format!("INSERT INTO t VALUES (1, '{text}'), (2, 0.5)")).ok();
        assert!(shop.reload("raw-csv", &[]).expect_err(text).contains("--convert"));
    }
    shop.create("id INTEGER PRIMARY KEY, v REAL");
    shop.node.http.write("INSERT INTO t VALUES (1, 9e999), (2, -9e999)").ok();
    shop.reload("raw-csv", &[]).unwrap();
}

#[test]
fn one_row_of_compact_json_is_not_taken_for_an_export() {
    let shop = Shop::open();
    let import =
        |column, raw| shop.import_into(column, "t.json", &format!("[{{\"id\":1,\"v\":{raw}}}]\n"));
    for (column, raw) in [("TEXT", "[22,80]"), ("TEXT", "[]"), ("JSON", "[1]")] {
        assert_eq!(import(column, raw).unwrap(), [format!("'{raw}'")]);
    }
    assert!(import("INT", "\"abc\"").unwrap_err().contains("abc"));
}

#[test]
fn a_key_that_the_table_has_under_another_reading_is_not_stored_twice() {
    let shop = Shop::open();
    let import = |key: &str, flags: &[&str]| {
        fs::write(shop.dir.path().join("t.csv"), format!("id,v\n{key},new\n")).unwrap();
        shop.run(&[&["import", "t.csv", "--replace"], flags].concat())
    };
    for (kind, stored, doubtful, exact) in [
        ("", "'1001'", "1001", "\"1001\""),
        ("BLOB", "x'61'", "a", r"\x61"),
        ("INET", "'10.0.0.1'", "10.0.0.1/32", "10.0.0.1"),
    ] {
        shop.create(&format!("id {kind} PRIMARY KEY, v"));
        shop.node.http.write(&format!("INSERT INTO t VALUES ({stored}, 'old')")).ok();
        assert!(import(doubtful, &[]).expect_err(doubtful).contains("stored twice"));
        assert_eq!(shop.values(), ["'old'"]);
        import(exact, &[]).unwrap();
        assert_eq!(shop.values(), ["'new'"]);
        import(doubtful, &["--convert"]).unwrap();
        import(&format!("{doubtful},new\n{exact}"), &[]).unwrap();
        assert_eq!(shop.values(), ["'new'"; 2]);
    }
}

#[test]
fn a_script_reads_its_schema_through_pragmas() {
    let script =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, v); PRAGMA user_version = 7; PRAGMA page_size;
        INSERT INTO t SELECT cid, name FROM pragma_table_info('t');
        INSERT INTO t SELECT 2, user_version FROM pragma_user_version;";
    assert_eq!(Shop::open().import_into("", "t.sql", script).unwrap(), ["'id'", "'v'", "7"]);
}

#[test]
fn a_condition_on_a_private_collation_is_no_damage() {
    let shop = Shop::open();
    let conn = rusqlite::Connection::open(shop.dir.path().join("own.db")).unwrap();
    conn.create_collation("own", |a: &str, b: &str| a.to_lowercase().cmp(&b.to_lowercase()))
        .unwrap();
    let script = "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT COLLATE own);
        CREATE INDEX i ON t (id) WHERE v = 'abc'; INSERT INTO t VALUES (1, 'abc'), (2, 'ABC')";
    conn.execute_batch(script).unwrap();
    shop.create("id INTEGER PRIMARY KEY, v TEXT");
    shop.node.http.migrate("CREATE INDEX i ON t (v)").ok();
    shop.run(&["import", "own.db"]).unwrap();
    assert_eq!(shop.values(), ["'abc'", "'ABC'"]);
}

#[test]
fn a_default_in_the_key_merges_no_rows_in_silence() {
    let shop = Shop::open();
    fs::write(shop.dir.path().join("t.csv"), "id,v\n1,one\n1,two\n1,three\n").unwrap();
    for (default, words) in [("'random'", "the one key"), ("(random() > 0)", "stopped in t")] {
        shop.create(&format!("id INT, part DEFAULT {default}, v, PRIMARY KEY (id, part)"));
        let refusal = shop.run(&["import", "t.csv", "--replace"]).unwrap_err();
        assert!(refusal.contains(words) && shop.values().is_empty(), "{refusal}");
    }
}

#[test]
fn an_object_with_one_name_twice_is_refused() {
    let (shop, row) = (Shop::open(), r#"{"id": 1, "v": 1, "\u0076": 2}"#);
    for text in [row, &format!("[{row}]")] {
        let refusal = shop.import_into("INT", "t.json", text).unwrap_err();
        assert!(refusal.contains("column v twice"), "{refusal}");
    }
}
