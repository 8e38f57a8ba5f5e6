//! `meshrow import` of CSV and JSON.

use std::fs;
use std::process::Command;

use serde_json::json;
use tempfile::{TempDir, tempdir};

use crate::harness::BINARY;
use crate::process::Process;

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
fn statements_can_come_from_a_file_that_powershell_saved() {
    let shop = Shop::open();
    fs::write(shop.dir.path().join("a.sql"), utf16("INSERT INTO goods (id) VALUES (1);\r\n"))
        .unwrap();
    shop.run(&["exec", "--file", "a.sql"]).unwrap();
    assert_eq!(shop.node.http.rows("SELECT id FROM goods"), json!([[1]]));
}
