//! Unique indexes in schema changes and in schema files.

use meshrow_schema::{Catalog, diff, plan};

use crate::Node;

fn table(name: &str, column: &str) -> String {
    format!(
        "CREATE TABLE {name} (k TEXT PRIMARY KEY, {column} UNIQUE) WITH (consistency = 'linearizable');"
    )
}

fn unique_names(catalog: &Catalog) -> Vec<&str> {
    catalog.indexes.iter().filter(|it| it.is_unique()).map(|it| &*it.name).collect()
}

#[test]
fn a_new_unique_column_needs_a_type_with_one_spelling_and_an_old_one_stays() {
    for kind in ["INET", "CIDR", "MACADDR", "TIME", "TEXT[]", "STRING"] {
        let file = table("t", &format!("v {kind}"));
        let refusal = plan(&Catalog::default(), &[&file]).expect_err(kind).to_string();
        assert!(refusal.contains("TEXT"), "{refusal}");

        let old = Catalog::from_stored(&[&file]).unwrap();
        assert_eq!(old.loose_indexes().len(), usize::from(kind != "STRING"), "{kind}");
        assert_eq!(diff(&old, &file).unwrap().steps, []);
        let imported = Catalog::from_ddl(&Vec::from_iter(old.statements())).unwrap();
        assert_eq!(unique_names(&imported), ["t_v_key"]);
    }
    for kind in ["TEXT", "REAL", "UUID", "TIMESTAMPTZ", ""] {
        let catalog = Catalog::from_ddl(&[table("t", &format!("v {kind}"))]).unwrap();
        assert!(catalog.loose_indexes().is_empty(), "{kind}");
    }
}

#[test]
fn a_schema_file_follows_a_rename_of_a_unique_column_or_its_table() {
    let node = Node::with(&table("hosts", "ip TEXT"));
    node.migrate("ALTER TABLE hosts RENAME COLUMN ip TO address").unwrap();
    assert_eq!(diff(&node.catalog(), &table("hosts", "address TEXT")).unwrap().steps, []);
    node.migrate("ALTER TABLE hosts RENAME TO old").unwrap();
    let file = table("old", "address TEXT") + &table("hosts", "ip TEXT");
    node.migrate(&diff(&node.catalog(), &file).unwrap().ddl().join(";")).unwrap();
    assert_eq!(unique_names(&node.catalog()), ["hosts_ip_key", "hosts_ip_key1"]);
    assert_eq!(diff(&node.catalog(), &file).unwrap().steps, []);
}

#[test]
fn a_unique_column_gets_the_name_that_postgresql_would_give_it() {
    let node = Node::with(&table("hosts", "ip TEXT"));
    let (long, other) = ("t".repeat(50), "c".repeat(40));
    let tables = table("hosts", "ip TEXT") + &table(&long, &format!("{other} TEXT"));
    node.migrate(&format!("ALTER TABLE hosts RENAME TO old; {tables}")).unwrap();
    let cut = format!("{}_{}_key", &long[..29], &other[..29]);
    assert_eq!(unique_names(&node.catalog()), ["hosts_ip_key", "hosts_ip_key1", &cut]);
}

#[test]
fn twins_are_found_through_the_index_whatever_its_terms() {
    let (bytes, text) = ("x'616263'", "'abc'");
    for (terms, first, second, are_twins) in [
        ("made", (bytes, "eu"), (text, "us"), true),
        ("hash, lower(zone)", (bytes, "eu"), (text, "EU"), true),
        ("lower(zone), hash", (bytes, "eu"), (text, "EU"), true),
        ("hash, lower(zone)", (bytes, "eu"), (text, "us"), false),
        ("hash, trim(zone) COLLATE NOCASE", (bytes, "eu"), (text, "EU"), true),
        ("hash, (+zone COLLATE NOCASE) DESC", (bytes, "eu"), (text, "EU"), true),
        ("hash, '' || zone COLLATE NOCASE", (bytes, "eu"), (text, "EU"), false),
        ("hash, CAST(zone AS TEXT)", (bytes, "eu"), (text, "EU"), false),
        ("coalesce(hash, x'')", (text, "eu"), (bytes, "us"), true),
        ("coalesce(hash, x'')", ("1", "eu"), ("'1'", "us"), false),
    ] {
        let node = Node::with(&format!(
            "CREATE TABLE t (k INT PRIMARY KEY, hash BLOB, zone TEXT COLLATE NOCASE,
             made BLOB AS (hash) STORED) WITH (consistency = 'linearizable');
             CREATE UNIQUE INDEX one ON t ({terms})"
        ));
        let catalog = node.catalog();
        let table = catalog.table("t").unwrap();
        let key = catalog.unique_keys(table).last().unwrap();
        assert!(key.inputs(table).iter().any(|it| it.name == "hash"), "{terms}");
        assert!(key.inputs(table).iter().all(|it| it.name != "k"), "{terms}");
        for (k, (hash, zone)) in [first, second].into_iter().enumerate() {
            node.run(&format!("INSERT INTO t (k, hash, zone) VALUES ({k}, {hash}, '{zone}')"));
        }
        let query = key.twin_query(table).expect(terms).replace('?', "1");
        assert_eq!(!node.rows(&query).is_empty(), are_twins, "{terms}: {second:?}");
        let plan = node.rows(&format!("EXPLAIN QUERY PLAN {query}")).join("\n");
        assert!(!plan.contains("SCAN"), "{terms}: {plan}");
    }
}
