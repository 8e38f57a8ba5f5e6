//! Streams of changes, and the shadows that they are merged into. `property` checks the rule itself.

use std::os::unix::fs::MetadataExt;

use meshrow_store::{
    ChangeReader, Database, END_OF_CHANGES, Exposure, Frozen, Judge, Merge, Part, Result,
    SchemaHistory, StagedFile, Stretches, rows_through_sql, shadow, write_changes,
};

use crate::node::{Node, fleet, rows};

const T: &str = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a);
                 CREATE INDEX by_b ON t (b)";
const FILL: &str = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 9000)
                    INSERT INTO t SELECT i, random(), randomblob(200) FROM n";

fn changes_after(node: &Node, time: u64) -> Vec<u8> {
    let mut stream = Vec::new();
    write_changes(node.db.connection(), |stamp| stamp.time > time, &mut stream).unwrap();
    stream
}

/// Calls `meanwhile` after each part.
fn merged(node: &mut Node, mut stream: &[u8], meanwhile: impl Fn(&mut Node)) -> Result<Database> {
    let dir = node.path().with_file_name("");
    let still = node.db.still(&dir).and_then(Exposure::finish)?;
    let (original, mut db) = (shadow(still.clone(), &dir)?, Database::shadow(still, &dir)?);
    let (mut merge, mut judge) = (Merge::begin(&mut db)?, Judge::new(&original)?);
    while let Some(verdicts) = judge.next(&original, &mut stream, |_| true)? {
        merge.carry_out(&mut db, &verdicts)?;
        meanwhile(node);
    }
    merge.finish(&mut db).map(|()| db)
}

#[test]
fn a_shadow_takes_a_merge_while_its_file_moves_on_and_then_replaces_it() {
    let [mut ours, mut theirs, mut replay] = fleet(T);
    let filled = ours.write(1, &[FILL]);
    theirs.apply(&[&filled]);
    let txns = [
        theirs.write(2, &["UPDATE t SET a = k, b = randomblob(99) WHERE k % 2 = 0"]),
        ours.write(3, &["UPDATE t SET a = -k WHERE k % 3 = 0", "DELETE FROM t WHERE k % 7 = 0"]),
        theirs.write(4, &["DELETE FROM t WHERE k % 5 = 0", "INSERT INTO t VALUES (70, 1, 2)"]),
    ];
    replay.apply(&[&filled, &txns[0], &txns[1], &txns[2]]);

    let scramble = |node: &mut Node| drop(node.write(9, &["UPDATE t SET b = randomblob(300)"]));
    let staged = merged(&mut ours, &changes_after(&theirs, 1), scramble).unwrap();
    ours.db.replace_with(&staged).unwrap();
    ours.reopen();
    assert_eq!(ours.rows("t"), replay.rows("t"));
    assert_eq!(ours.rows("pragma_integrity_check"), ["'ok'"]);
    let reader = meshrow_store::open_to_read(&ours.path()).unwrap();
    assert_eq!(rows(&reader, "pragma_journal_mode"), ["'wal'"]);
    // The tombstones came along: an older insert does not bring a row back.
    ours.apply(&[&filled]);
    assert_eq!(rows(ours.db.connection(), "t"), replay.rows("t"));
}

#[test]
fn an_image_and_what_is_merged_into_it_take_the_disk_of_one_file() {
    let [mut ours, mut theirs] = fleet(T);
    theirs.apply(&[&ours.write(1, &[FILL])]);
    let ours_alone = ours.write(2, &["UPDATE t SET a = k, b = randomblob(200) WHERE k > 1000"]);
    theirs.write(3, &["DELETE FROM t WHERE k % 5 = 0"]);
    let dir = ours.path().with_file_name("");
    let still = theirs.db.still(&dir).and_then(Exposure::finish).unwrap();
    let (mut pages, mut image) =
        (vec![0; still.bytes() as usize], StagedFile::create(&dir).unwrap());
    still.read(0, &mut pages).and_then(|()| image.push(&pages)).unwrap();

    let (original, mut db) = Database::open_scratch(image.path()).unwrap().freeze().unwrap();
    let (mut merge, mut judge) = (Merge::begin(&mut db).unwrap(), Judge::new(&original).unwrap());
    let mut stream = &changes_after(&ours, 1)[..];
    while let Some(verdicts) = judge.next(&original, &mut stream, |_| true).unwrap() {
        merge.carry_out(&mut db, &verdicts).unwrap();
    }
    merge.finish(&mut db).unwrap();
    image.yield_to(&*db.pages().unwrap()).unwrap();

    let kept = image.path().metadata().unwrap().blocks() * 512;
    assert!(kept < still.bytes() / 3, "{kept} of {} bytes", still.bytes());
    ours.db.replace_with(&db).unwrap();
    ours.reopen();
    theirs.apply(&[&ours_alone]);
    assert_eq!(ours.rows("t"), theirs.rows("t"));
    assert_eq!(ours.rows("pragma_integrity_check"), ["'ok'"]);
}

#[test]
fn a_stream_that_is_cut_short_is_refused_and_a_damaged_one_causes_no_panic() {
    let [mut ours, mut theirs] = fleet(T);
    theirs.write(1, &["INSERT INTO t VALUES (1, 2, 3), ('a', x'00', NULL), (2.5, 'text', 7)"]);
    theirs.write(2, &["UPDATE t SET a = 9 WHERE k = 1", "DELETE FROM t WHERE k = 'a'"]);
    let stream = changes_after(&theirs, 0);
    assert!(merged(&mut ours, &stream, |_| ()).is_ok());
    for at in 0..stream.len() {
        assert!(merged(&mut ours, &stream[..at], |_| ()).is_err(), "cut at {at}");
        for flip in [1, 0x80] {
            let mut damaged = stream.clone();
            damaged[at] ^= flip;
            let _ = merged(&mut ours, &damaged, |_| ());
        }
    }
    assert_eq!(ours.rows("t"), [""; 0]);
}

#[test]
fn pages_and_sql_give_the_same_merge_across_a_missed_schema_change() {
    let ddl =
        "CREATE TABLE t (k COLLATE NOCASE PRIMARY KEY DESC, a, b); CREATE INDEX by_a ON t (a);
               CREATE INDEX by_b ON t (length(b)) WHERE a > 0";
    let change = "ALTER TABLE t ADD COLUMN c REAL DEFAULT 5; CREATE INDEX by_c ON t (c)";
    let [mut ours, mut theirs, mut replay] = fleet(ddl);
    let filled = ours.write(1, &[FILL, "INSERT INTO t SELECT 'Key' || k, a, b FROM t"]);
    [&mut theirs, &mut replay].into_iter().for_each(|node| {
        node.apply(&[&filled]);
        node.migrate(change);
    });
    let txns = [
        theirs.write(2, &["UPDATE t SET c = 2, b = randomblob(abs(a) % 9000) WHERE a % 9 = 0"]),
        ours.write(3, &["UPDATE t SET b = 1 WHERE a % 3 = 0", "DELETE FROM t WHERE a % 7 = 0"]),
        theirs.write(
            4,
            &[
                "DELETE FROM t WHERE a % 5 = 0",
                "REPLACE INTO t SELECT upper(k), 1, 2, 3 FROM t WHERE a % 4 = 0",
            ],
        ),
    ];
    replay.apply(&txns.each_ref());
    replay.db.build_indexes().unwrap();
    let (dir, mut streams) = (ours.path().with_file_name(""), Vec::new());
    for is_direct in [false, true] {
        meshrow_store::set_direct_apply(is_direct);
        let (donor, mut stream) = (theirs.still().and_then(Exposure::finish).unwrap(), Vec::new());
        let donor = Frozen::of(donor, &dir).unwrap();
        write_changes(&donor, |stamp| stamp.time > 1, &mut stream).unwrap();
        let (fast, slow) = (200_000_000, 10_000_000);
        assert!(donor.are_pages_quicker(|_| true, fast).unwrap());
        assert!(donor.are_pages_quicker(|it| it.time > 1, 10 * fast).unwrap());
        assert!(!donor.are_pages_quicker(|it| it.time == 4, slow).unwrap());
        assert!(!donor.are_pages_quicker(|it| it.time == 3, fast).unwrap());

        let mut db =
            Database::shadow(ours.still().and_then(Exposure::finish).unwrap(), &dir).unwrap();
        db.follow_schema(&SchemaHistory::of(&donor).unwrap()).unwrap();
        let ((original, mut db), through_sql) = (db.freeze().unwrap(), rows_through_sql());
        let (mut merge, mut judge) =
            (Merge::begin(&mut db).unwrap(), Judge::new(&original).unwrap());
        let mut input = &stream[..];
        while let Some(verdicts) = judge.next(&original, &mut input, |_| true).unwrap() {
            merge.carry_out(&mut db, &verdicts).unwrap();
        }
        merge.finish(&mut db).and_then(|()| db.build_indexes()).unwrap();
        assert!(is_direct || rows_through_sql() > through_sql);
        assert!(rows(db.connection(), "t") == replay.rows("t"));
        assert_eq!(rows(db.connection(), "pragma_integrity_check"), ["'ok'"]);
        let schema = "(SELECT name, sql FROM sqlite_schema)";
        assert_eq!(rows(db.connection(), schema), replay.rows(schema));
        streams.push(stream);
    }
    assert!(streams[0] == streams[1]);
}

#[test]
fn every_index_is_right_after_a_merge_of_few_rows_or_of_most() {
    let ddl = "CREATE TABLE t (k PRIMARY KEY, a, b); CREATE INDEX by_a ON t (a);
               CREATE TABLE u (k PRIMARY KEY, a, b); CREATE INDEX by_b ON u (b, a)";
    let fill = "INSERT INTO u SELECT * FROM t";
    // The last hides the indexes, and only after several parts' changes have been left for later.
    for one_in in [3000, 10, 1] {
        let [mut ours, mut theirs] = fleet(ddl);
        theirs.apply(&[&ours.write(1, &[FILL, fill])]);
        let changes = ["t", "u"].map(|table| {
            [
                format!(
                    "UPDATE {table} SET a = random(), b = randomblob(150) WHERE k % {one_in} = 0"
                ),
                format!("DELETE FROM {table} WHERE k % {} = 0", 3 * one_in),
                format!(
                    "INSERT INTO {table} SELECT k + 0.5, -a, b FROM {table} WHERE k % {} = 0",
                    2 * one_in
                ),
            ]
        });
        theirs.write(2, &Vec::from_iter(changes.as_flattened().iter().map(String::as_str)));
        let db = merged(&mut ours, &changes_after(&theirs, 1), |_| ()).unwrap();
        for table in ["t", "u"] {
            assert!(rows(db.connection(), table) == theirs.rows(table), "one in {one_in}");
        }
        assert_eq!(rows(db.connection(), "pragma_integrity_check"), ["'ok'"]);
    }
}

/// Both files have runs that overlap, and over them a queue that is too long to be kept on the heap.
#[test]
fn readers_and_judges_that_take_turns_merge_what_a_replay_gives() {
    let [mut ours, mut theirs, mut replay] = fleet("CREATE TABLE t (k PRIMARY KEY, a, b)");
    let fill = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 60000)
                INSERT INTO t SELECT printf('a long key that ends in %06d', i), i, 0 FROM n";
    let mut txns = vec![ours.write(1, &[fill])];
    theirs.apply(&[&txns[0]]);
    for (node, first) in [(&mut ours, 2), (&mut theirs, 3)] {
        for time in [first, first + 2, first + 4] {
            node.db.make_room_to_merge().unwrap();
            let update = format!("UPDATE t SET b = {time} WHERE a % {time} > 0");
            txns.push(
                node.write(time, &[&update, &format!("DELETE FROM t WHERE a % 9{time} = 0")]),
            );
        }
    }
    replay.apply(&Vec::from_iter(&txns));
    let dir = ours.path().with_file_name("");
    let donor = Frozen::of(theirs.still().and_then(Exposure::finish).unwrap(), &dir).unwrap();
    let (stretches, mut stream) = (Stretches::of(&donor).unwrap(), Vec::new());
    assert!(stretches.count() > 9, "{}", stretches.count());
    let mut readers = [(); 3].map(|()| ChangeReader::new(&donor, &stretches).unwrap());
    for stretch in 0..stretches.count() {
        let send = |part: Vec<u8>| {
            stream.extend(part);
            Ok(())
        };
        readers[stretch % 5 % 3].read(&donor, stretch, |it| it.time > 1, send).unwrap();
    }
    stream.extend(END_OF_CHANGES);
    assert!(stream == changes_after(&theirs, 1));

    let db = Database::shadow(ours.still().and_then(Exposure::finish).unwrap(), &dir).unwrap();
    let ((original, mut db), mut input) = (db.freeze().unwrap(), &stream[..]);
    let mut judges = [(); 3].map(|()| Judge::new(&original).unwrap());
    let mut merge = Merge::begin(&mut db).unwrap();
    for (number, part) in std::iter::from_fn(|| Part::read(&mut input).unwrap()).enumerate() {
        let verdicts = judges[number % 5 % 3].settle_part(&original, &part, |_| true).unwrap();
        merge.carry_out(&mut db, &verdicts).unwrap();
    }
    merge.finish(&mut db).unwrap();
    assert!(rows(db.connection(), "t") == replay.rows("t"));
}
