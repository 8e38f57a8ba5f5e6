use std::pin::pin;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use tokio_postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutStream};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Error};

use crate::{Cluster, catch_up, in_sqlite, state, text};

const ALL: &str = "SELECT id, quote(n), quote(r), quote(b), quote(ok), quote(at) FROM things";

/// Sends the data a few bytes at a time, so that characters and line ends are cut.
async fn copy_in(client: &Client, sql: &str, data: &[u8]) -> Result<u64, Error> {
    let mut sink = pin!(client.copy_in(sql).await?);
    for piece in data.chunks(3 + data.len() / 100) {
        sink.send(Bytes::copy_from_slice(piece)).await?;
    }
    sink.finish().await
}

async fn copy_out(client: &Client, sql: &str) -> Vec<u8> {
    let pieces: Vec<_> = client.copy_out(sql).await.unwrap().try_collect().await.unwrap();
    pieces.concat()
}

#[tokio::test]
async fn awkward_values_come_back_the_same_through_every_format() {
    let (_cluster, client) = Cluster::start(1).await;
    let rows = r#"INSERT INTO things (id, n, r, b, ok, at) VALUES
        ('', NULL, 0.1, x'', 1, ''), ('\N', -9223372036854775807, 1e300, x'005c0a', 0, NULL),
        ('a,"b";' || char(9, 10, 13) || 'é\', 0, -9e999, NULL, NULL, '\.'), (' x ', 1, 2, NULL, 1, 'NULL')"#;
    client.batch_execute(&in_sqlite(rows)).await.unwrap();
    let expected = text(&client, &in_sqlite(ALL)).await;
    for options in [
        "",
        "(FORMAT csv)",
        "(FORMAT binary)",
        "WITH (HEADER, DELIMITER '|', NULL 'nothing')",
        r"CSV HEADER DELIMITER AS E'\t' NULL 'NULL' QUOTE '''' ESCAPE '\'",
    ] {
        let data = copy_out(&client, &format!("COPY public.things TO STDOUT {options}")).await;
        client.batch_execute("DELETE FROM things").await.unwrap();
        let count = copy_in(&client, &format!("COPY things FROM STDIN {options}"), &data).await;
        assert_eq!(
            (count.unwrap(), &text(&client, &in_sqlite(ALL)).await),
            (4, &expected),
            "{options}"
        );
    }
    let query = "COPY (SELECT id, NULL AS z, 'a\"b' AS s FROM accounts) TO STDOUT";
    let csv = copy_out(&client, &format!("{query} CSV HEADER FORCE QUOTE id, z")).await;
    assert_eq!(csv, b"id,z,s\n\"1\",,\"a\"\"b\"\n\"2\",,\"a\"\"b\"\n");
    assert_eq!(copy_out(&client, query).await, b"1\t\\N\ta\"b\n2\t\\N\ta\"b\n");
}

#[tokio::test]
async fn a_file_as_people_save_it_gives_what_a_clean_one_gives() {
    let (_cluster, client) = Cluster::start(1).await;
    let utf16 = "\u{feff}id,n\r\né,1\r\nz,\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    for (options, data) in [
        ("HEADER", "id,n\né,1\nz,\n".as_bytes()),
        ("HEADER match", "\u{feff}\"ID\",n\r\n\"é\",\"1\"\r\nz,".as_bytes()),
        ("HEADER false", "\u{feff}é, 1\r\rz,\r\r".as_bytes()),
        ("FORCE_NULL (n)", "é,1\n\nz,\"\"\n\\.\n".as_bytes()),
        ("HEADER", "id,n,\n\"é\",\"1\",\n\"z\",\"\",\n,,\n,,\n".as_bytes()),
        ("DELIMITER ';', ENCODING 'WIN1252'", b"\xe9;1\r\nz;\r\n"),
        ("HEADER", &utf16.collect::<Vec<_>>()),
    ] {
        let sql = format!("COPY things (id, n) FROM STDIN (FORMAT csv, {options})");
        assert_eq!(copy_in(&client, &sql, data).await.unwrap(), 2, "{options}");
        assert_eq!(text(&client, "SELECT id, n FROM things").await, "z|NULL,é|1", "{options}");
        client.batch_execute("DELETE FROM things").await.unwrap();
    }
}

#[tokio::test]
async fn a_value_that_its_column_does_not_take_is_refused_with_its_line() {
    let (_cluster, client) = Cluster::start(1).await;
    let table = "CREATE TABLE codes (id INTEGER PRIMARY KEY, v VARCHAR(5), c CHAR(2))";
    client.batch_execute(table).await.unwrap();
    for (data, code) in [("1,a,ab\n2,too long,ab\n", "22001"), ("1,a,ab\n2,b,c\n", "0A000")] {
        let error =
            copy_in(&client, "COPY codes FROM STDIN CSV", data.as_bytes()).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == code && error.message().ends_with(", in line 2"), "{error}");
    }
}

#[tokio::test]
async fn bad_data_is_refused_with_its_line_and_nothing_is_written() {
    let (_cluster, client) = Cluster::start(1).await;
    for (options, data, code, words) in [
        ("CSV", &b"3,1\n4,x\n"[..], "22P02", "\"balance\": invalid input syntax for type bigint"),
        ("CSV", b"3,1\n\n1,1\n", "23505", "in line 3"),
        ("CSV", b"3,1\n4,-1\n", "23514", "in line 2"),
        ("CSV", b"3,1\n4,1,1\n", "22P04", "extra data after last expected column, in line 2"),
        ("CSV", b"3;1\n", "22P04", "DELIMITER ';'"),
        ("", b"3,1\n", "22P04", "FORMAT csv"),
        ("CSV", b"3,1\n4,\"1\n", "22P04", "unterminated"),
        ("CSV", b"3,1\n\\.\n4,1\n", "22P04", "end marker"),
        ("CSV HEADER", b"balance,id\n3,4\n", "22P04", "the header has (balance, id)"),
        ("CSV HEADER", b"id, balance\n3, 4\n", "22P04", "a space follows each delimiter"),
        ("CSV", b"3,1\n\xe9,1\n", "22021", "near line 2"),
        ("BINARY", b"3,1\n", "22P04", "signature"),
        (
            "BINARY",
            b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\x7f\0\0\0",
            "22P04",
            "unexpected end",
        ),
        ("(QUOTE '')", b"", "0A000", "no option QUOTE"),
        ("CSV WHERE id > 1", b"", "0A000", "no option WHERE"),
    ] {
        let outcome = copy_in(&client, &format!("COPY accounts FROM STDIN {options}"), data).await;
        let message = outcome.as_ref().unwrap_err().as_db_error().unwrap().message().to_owned();
        assert!(state(outcome) == code && message.contains(words), "{words}: {message}");
        assert_eq!(text(&client, "SELECT count(*) FROM accounts").await, "2");
    }
    {
        let mut abandoned = pin!(client.copy_in("COPY accounts FROM STDIN").await.unwrap());
        abandoned.send(Bytes::from("3\t1\n")).await.unwrap();
    }
    assert_eq!(text(&client, "SELECT count(*) FROM accounts").await, "2");
}

#[tokio::test]
async fn a_large_copy_is_part_of_its_transaction_and_reaches_other_nodes() {
    let (cluster, client) = Cluster::start(2).await;
    let data: String = (3..50_003).map(|id| format!("{id}\t1\n")).collect();
    for (ending, total) in [("ROLLBACK", "200"), ("COMMIT", "50200")] {
        client.batch_execute("BEGIN").await.unwrap();
        let count = copy_in(&client, "COPY accounts FROM STDIN", data.as_bytes()).await;
        assert_eq!(count.unwrap(), 50_000);
        assert_eq!(copy_out(&client, "COPY total TO STDOUT").await, b"50200\n");
        client.batch_execute(ending).await.unwrap();
        let far = cluster.connect("n1").await;
        catch_up(&far, &client).await;
        assert_eq!(text(&far, "SELECT * FROM total").await, total);
    }
}

#[tokio::test]
async fn a_drivers_binary_rows_go_in_and_out() {
    let (_cluster, client) = Cluster::start(1).await;
    let types = [Type::TEXT, Type::INT8];
    let sink = client.copy_in("COPY things (id, n) FROM STDIN BINARY").await.unwrap();
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &types));
    writer.as_mut().write(&[&"a", &7_i64]).await.unwrap();
    assert_eq!(writer.finish().await.unwrap(), 1);
    let stream = client.copy_out("COPY things (id, n) TO STDOUT BINARY").await.unwrap();
    let row = pin!(BinaryCopyOutStream::new(stream, &types)).next().await.unwrap().unwrap();
    assert_eq!((row.get::<&str>(0), row.get::<i64>(1)), ("a", 7));
}

#[tokio::test]
async fn a_copy_that_names_no_columns_commits_after_one_is_renamed() {
    let (cluster, client) = Cluster::start(1).await;
    let other = cluster.connect("n0").await;
    client.batch_execute("BEGIN").await.unwrap();
    copy_in(&client, "COPY accounts FROM STDIN", b"3\t7\n").await.unwrap();
    other.batch_execute("ALTER TABLE accounts RENAME balance TO amount").await.unwrap();
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(text(&other, "SELECT amount FROM accounts WHERE id = 3").await, "7");
}

#[tokio::test]
async fn a_blank_header_costs_no_row() {
    let (_cluster, client) = Cluster::start(1).await;
    for data in ["\n3,0\n4,0\n", "\r\n\r\n3,0\r\n4,0", "\nid,balance\n3,0\n4,0\n"] {
        let count = copy_in(&client, "COPY accounts FROM STDIN CSV HEADER", data.as_bytes()).await;
        assert_eq!(count.unwrap(), 2, "{data:?}");
        client.batch_execute("DELETE FROM accounts").await.unwrap();
    }
}

#[tokio::test]
async fn the_parts_of_iso_8859_are_not_read_as_windows_code_pages() {
    let (_cluster, client) = Cluster::start(1).await;
    for (encoding, expected) in [
        ("LATIN1", "\u{80}\u{85}ý"),
        ("iso-8859-1", "\u{80}\u{85}ý"),
        ("LATIN5", "\u{80}\u{85}ı"),
        ("WIN1252", "€…ý"),
    ] {
        let sql = format!("COPY things (id) FROM STDIN ENCODING '{encoding}'");
        copy_in(&client, &sql, b"\x80\x85\xfd").await.unwrap();
        assert_eq!(text(&client, "DELETE FROM things RETURNING id").await, expected);
    }
}

#[tokio::test]
async fn four_bytes_are_no_bigint() {
    let (_cluster, client) = Cluster::start(1).await;
    client.batch_execute("CREATE TABLE wide (n BIGINT PRIMARY KEY)").await.unwrap();
    let sink = client.copy_in("COPY wide FROM STDIN BINARY").await.unwrap();
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT4]));
    writer.as_mut().write(&[&-5_i32]).await.unwrap();
    assert_eq!(state(writer.finish().await), "22P03");
    let oid = client.prepare_typed("SELECT $1::text", &[Type::OID]).await.unwrap();
    assert_eq!(client.query_one(&oid, &[&u32::MAX]).await.unwrap().get::<_, &str>(0), "4294967295");
}

#[tokio::test]
async fn a_large_file_is_sorted_without_changing_a_value_or_an_errors_line() {
    let (_cluster, client) = Cluster::start(1).await;
    // The keys are alike for longer than the part by which most are sorted.
    let line =
        |n: i64| format!("the same long beginning é{n:06}\t{}\t{n}.5\t\\\\x{n:064x}\t\\N\n", -n);
    let shuffled: String = (0..50_000).map(|n| line(n * 7919 % 50_000)).collect();
    let sql = "COPY things (id, n, r, b, at) FROM STDIN";
    let error = copy_in(&client, sql, (shuffled.clone() + &line(7)).as_bytes()).await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().ends_with("in line 50001"), "{error:?}");
    assert_eq!(copy_in(&client, sql, shuffled.as_bytes()).await.unwrap(), 50_000);
    let stored = copy_out(&client, "COPY things (id, n, r, b, at) TO STDOUT").await;
    assert!(
        shuffled.len() > 4 << 20 && stored == (0..50_000).map(line).collect::<String>().as_bytes()
    );
}

#[tokio::test]
async fn a_file_that_is_too_long_for_the_writer_must_keep_its_tables_constraints() {
    let (_cluster, client) = Cluster::start(1).await;
    let rows: String =
        (0..110_000_i64).map(|n| format!("{}\t{n:040}\n", 10 + n * 7919 % 110_000)).collect();
    let sql = "COPY accounts FROM STDIN";
    for (last, code) in [("110009\t0", "23505"), ("1\t0", "23505"), ("3\t-1", "23514")] {
        let error = copy_in(&client, sql, (rows.clone() + last).as_bytes()).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == code && error.message().ends_with("line 110001"), "{error}");
    }
    assert_eq!(copy_in(&client, sql, rows.as_bytes()).await.unwrap(), 110_000);
    assert_eq!(text(&client, "SELECT * FROM total").await, "6049945200");
}

#[tokio::test]
async fn options_mean_what_they_do_to_postgresql() {
    let (_cluster, client) = Cluster::start(1).await;
    let sql = |options| format!("COPY things (id, at) FROM STDIN (FORMAT csv, {options})");
    for (options, data, expected) in [
        ("ENCODING 'UNICODE'", &b"a,b\nc,d\n"[..], "a|b,c|d"),
        ("ENCODING 'LATIN9'", b"a,\xa4\n", "a|€"),
        ("ENCODING 'EUC_JP'", b"a,\xa4\xa2\x8f\xa2\xc3\n", "a|あ￤"),
        ("NULL $$none$$", b"a,none\n", "a|NULL"),
        ("NULL None", b"a,none\nb,None\n", "a|NULL,b|None"),
        ("NULL 00", b"a,0\nb,00\n", "a|NULL,b|00"),
        ("FORCE_NULL (at), FORCE_NOT_NULL (at)", b"a,\nb,\"\"\n", "a|,b|NULL"),
    ] {
        copy_in(&client, &sql(options), data).await.unwrap();
        assert_eq!(text(&client, "SELECT id, at FROM things ORDER BY id").await, expected);
        client.batch_execute("DELETE FROM things").await.unwrap();
    }
    for (options, expected) in
        [("FORCE_NULL (ta)", "42703"), ("FORCE_NOT_NULL (n)", "42703"), ("FORMAT text", "42601")]
    {
        assert_eq!(state(client.batch_execute(&sql(options)).await), expected);
    }
    let out = client.batch_execute("COPY things TO STDOUT CSV FORCE QUOTE ta").await;
    assert_eq!(state(out), "42703");
}

#[tokio::test]
async fn a_first_value_that_begins_like_a_byte_order_mark_comes_back_whole() {
    let (_cluster, client) = Cluster::start(1).await;
    client.batch_execute("INSERT INTO things (id) VALUES ('\u{feff}a')").await.unwrap();
    for format in ["", "CSV"] {
        let data = copy_out(&client, &format!("COPY things (id) TO STDOUT {format}")).await;
        client.batch_execute("DELETE FROM things").await.unwrap();
        copy_in(&client, &format!("COPY things (id) FROM STDIN {format}"), &data).await.unwrap();
        assert_eq!(text(&client, "SELECT id FROM things").await, "\u{feff}a");
    }
}
