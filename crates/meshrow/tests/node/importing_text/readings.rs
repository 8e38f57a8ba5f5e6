//! Files that can be read in two ways are refused, and those that have one reading are taken.

use std::fs;

use super::Shop;

#[test]
fn json_with_a_row_to_a_line_is_no_proof_of_an_export() {
    let shop = Shop::open();
    for (column, raw, exported, listed) in [
        ("TEXT", "[22,80]", "X'1650'", "'[22,80]'"),
        ("", "[22,80]", "X'1650'", "'[22,80]'"),
        ("JSON", "[12]", "X'0C'", "'[12]'"),
        ("BLOB", r#""\\x00""#, r"'\x00'", "X'00'"),
        ("REAL", r#""inf""#, "'inf'", "9.0e+999"),
    ] {
        for text in [
            format!("[{{\"id\":1,\"v\":{raw}}},\n{{\"id\":2,\"v\":null}}]\n"),
            format!("[{{\"id\":1,\"v\":{raw}}} ]\n"),
        ] {
            let refusal = shop.import_into(column, "t.json", &text).expect_err(&text);
            assert!(refusal.contains("--written-by"), "{refusal}");
            for (writer, stored) in [("query", exported), ("other", listed)] {
                let values =
                    shop.import_into(column, &format!("t.json --written-by {writer}"), &text);
                assert_eq!(values.unwrap()[0], stored, "{writer}: {text}");
            }
        }
    }
    let lines = |raw| format!("[{{\"id\":1,\"v\":{raw}}},\n{{\"id\":2,\"v\":{raw}}}]\n");
    for (column, raw, stored) in [("JSON", "[22,80]", "'[22,80]'"), ("BLOB", "[1]", "X'01'")] {
        assert_eq!(shop.import_into(column, "t.json", &lines(raw)).unwrap(), [stored; 2]);
    }
    assert!(shop.import_into("INT", "t.json", &lines("\"abc\"")).unwrap_err().contains("abc"));
}

#[test]
fn a_long_list_that_happens_to_be_binary_json_is_not_taken_for_it() {
    let (shop, text) = (Shop::open(), r#"{"id": 1, "v": [123, 0, 1, 2, 0, 1, 2, 0]}"#);
    assert!(shop.import_into("JSON", "t.json", text).unwrap_err().contains("--written-by"));
    let values = shop.import_into("JSON", "t.json --written-by other", text);
    assert_eq!(values.unwrap(), ["'[123, 0, 1, 2, 0, 1, 2, 0]'"]);
}

#[test]
fn the_escapes_of_copy_are_read_or_kept_only_on_request() {
    let shop = Shop::open();
    for (delimiter, spelt, meant) in [
        ('\t', r"\N", "NULL"),
        (',', r"\N", "NULL"),
        ('\t', r"up\ndown", "'up\ndown'"),
        ('|', r"C:\\tmp", r"'C:\tmp'"),
        (',', r"\\x00", r"'\x00'"),
    ] {
        let text = format!("id,v\n1,{spelt}\n2,\\N\n3,\n").replace(',', &delimiter.to_string());
        let refusal = shop.import_into("TEXT", "t.tsv", &text).expect_err(&text);
        assert!(refusal.contains("--written-by") && refusal.contains("line 2"), "{refusal}");
        let values = shop.import_into("TEXT", "t.tsv --written-by copy", &text);
        assert_eq!(values.unwrap(), [meant, "NULL", "''"]);
        let values = shop.import_into("TEXT", "t.tsv --written-by other", &text);
        assert_eq!(values.unwrap(), [&format!("'{spelt}'"), r"'\N'", "NULL"]);
    }
    assert!(shop.import_into("TEXT", "t.tsv", "id\tv\n1\ta\\tb\n").is_err());
    for (spelt, meant) in [(r"C:\\tmp", r"'C:\tmp'"), (r"a\,b", "'a,b'")] {
        let text = format!("id,v\n1,{spelt}\n");
        assert!(
            shop.import_into("TEXT", "t.csv", &text).expect_err(&text).contains("--written-by")
        );
        assert_eq!(shop.import_into("TEXT", "t.csv --written-by copy", &text).unwrap(), [meant]);
    }
    assert_eq!(shop.import_into("TEXT", "t.csv", "id,v\n1,\"a\\\\b\"\n").unwrap(), [r"'a\\b'"]);
    // `COPY` writes no `\U`, and seldom uses commas.
    for text in ["id\tv\n1\tC:\\temp\n2\tC:\\Users\n", "id,v\n1,C:\\temp\n"] {
        assert_eq!(shop.import_into("TEXT", "t.tsv", text).unwrap()[0], r"'C:\temp'");
    }
    let values = shop.import_into("", "t.tsv --written-by copy", "id\tv\n1\t\"a\n2\t\\\\x00\n");
    assert_eq!(values.unwrap(), ["'\"a'", r"'\x00'"]);
}

#[test]
fn a_value_with_one_reading_is_taken_however_it_is_spelt() {
    let shop = Shop::open();
    for (column, given, stored) in [
        ("INTEGER", "1200.0", "1200"),
        ("BIGINT", "-9007199254740993.00", "-9007199254740993"),
        ("INTEGER", "1.2E+3", "1200"),
        ("SMALLINT", "0.0", "0"),
        ("DATE", "\"2026/03/04\"", "'2026-03-04'"),
        ("DATE", "\"2026.3.4\"", "'2026-03-04'"),
        ("TIMESTAMP", "\"2026/03/04 09:30\"", "'2026-03-04 09:30:00'"),
    ] {
        for (file, text) in [
            ("t.csv", format!("id,v\n1,{given}\n")),
            ("t.json", format!(r#"[{{"id": 1, "v": {given}}}]"#)),
        ] {
            assert_eq!(shop.import_into(column, file, &text).expect(&text), [stored]);
        }
    }
    // A point before three digits may separate thousands, and a rounded number has lost its digits.
    for (column, given) in [
        ("INTEGER", "1.5"),
        ("INTEGER", "1.000"),
        ("INTEGER", "1.23457E+15"),
        ("INTEGER", "1e30"),
        ("DATE", "03/04/2026"),
        ("DATE", "2026/03-04"),
    ] {
        let refusal = shop.import_into(column, "t.csv", &format!("id,v\n1,{given}\n"));
        assert!(refusal.expect_err(given).contains(given));
    }
}

#[test]
fn a_list_fills_an_array() {
    let shop = Shop::open();
    for (column, list, stored) in [
        (
            "\"text[]\"",
            r#"["edge", "eu west", null, "NULL", "a\"\\"]"#,
            r#"'{edge,"eu west",NULL,"NULL","a\"\\"}'"#,
        ),
        ("\"int[]\"", "[22, 80]", "'{22,80}'"),
        ("\"int[]\"", "[[1], [2]]", "'{{1},{2}}'"),
        ("\"int[]\"", "[]", "'{}'"),
    ] {
        let text = format!(r#"{{"id": 1, "v": {list}}}"#);
        assert_eq!(shop.import_into(column, "t.json", &text).expect(list), [stored]);
    }
    for list in [r#"["a"]"#, "[[1], 2]", r#"[{"a": 1}]"#] {
        let text = format!(r#"{{"id": 1, "v": {list}}}"#);
        shop.import_into("\"int[]\"", "t.json", &text).expect_err(list);
    }
}

#[test]
fn a_view_changes_its_rows_only_with_convert() {
    let shop = Shop::open();
    let script = "CREATE TABLE s (k INT PRIMARY KEY, at TIMESTAMP);
        INSERT INTO s VALUES (1, '2020-01-02 00:00:00');
        CREATE VIEW every AS SELECT * FROM s WHERE at <= CURRENT_TIMESTAMP;
        CREATE VIEW exact AS SELECT k FROM s WHERE at > '2020-01-02 00:00:00';
        CREATE VIEW later AS SELECT k FROM every WHERE at > '2020-01-02';";
    fs::write(shop.dir.path().join("old.sql"), script).unwrap();
    let refusal = shop.run(&["import", "old.sql"]).unwrap_err();
    assert!(refusal.contains("view later") && refusal.contains("--convert"), "{refusal}");
    assert!(!refusal.contains("view every") && !refusal.contains("view exact"), "{refusal}");
    shop.run(&["import", "old.sql", "--convert"]).unwrap();
    assert_eq!(shop.node.http.rows("SELECT * FROM later"), serde_json::json!([]));
}
