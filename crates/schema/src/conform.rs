//! Takes a database from any schema to a given one, without the changes that led there.
//!
//! It keeps what rows it can, but promises nothing of them: a follower compares them afterwards.

use rusqlite::Connection;

use crate::change::Step;
use crate::computed::{blames_row, run_step, set_stored_sql};
use crate::lexer::{closing, render, tokenize};
use crate::syntax::{TableSyntax, Tokens};
use crate::{
    Catalog, Error, Guarding, Index, RESERVED_PREFIX, Table, defaults, guards, quote, tidy,
};

/// Runs inside the caller's transaction, on the same terms as [`apply`](crate::apply). Says whether
/// each table that is left has kept all its rows.
pub fn conform(conn: &Connection, target: &Catalog) -> Result<bool, Error> {
    let old = Catalog::load(conn)?;
    guards::lower(conn, &old)?;
    for view in &old.views {
        conn.execute_batch(&format!("DROP VIEW main.{}", quote(&view.name)))?;
    }
    let kept = kept_indexes(&old, target);
    for index in old.indexes.iter().filter(|it| !kept.contains(it)) {
        conn.execute_batch(&format!("DROP INDEX main.{}", quote(&index.name)))?;
    }
    // Tables may have swapped their names, so all that go or change make way first.
    for table in &old.tables {
        let name = quote(&table.name);
        match target.table_by_id(table.id) {
            Some(new) if stays(table, new) => {}
            Some(_) => put_aside(conn, table)?,
            None => conn.execute_batch(&format!("DROP TABLE main.{name}"))?,
        }
    }
    let mut has_kept_rows = true;
    for table in &target.tables {
        match old.table_by_id(table.id) {
            Some(was) if was.sql == table.sql => {}
            Some(was) if stays(was, table) => set_stored_sql(conn, &table.name, &table.sql)?,
            Some(was) => has_kept_rows &= rebuild(conn, was, table)?,
            None => conn.execute_batch(&table.sql)?,
        }
    }
    // An index may need the catalog's table, if it fails on some row.
    target.store(conn)?;
    for index in target.indexes.iter().filter(|it| !kept.contains(it)) {
        run_step(conn, &Step { sql: index.sql.clone(), before: None, after: None }, None)?;
    }
    target.views.iter().try_for_each(|view| conn.execute_batch(&view.sql))?;
    tidy::sort(conn)?;
    guards::raise(conn, target, Guarding::Format6).map(|()| has_kept_rows)
}

/// The indexes that [`conform`] need not build. The planner breaks ties by the order of a table's
/// indexes, so none is kept that follows a new one.
pub fn kept_indexes(old: &Catalog, target: &Catalog) -> Vec<Index> {
    let mut kept = Vec::new();
    for table in &target.tables {
        if old.table_by_id(table.id).is_some_and(|was| stays(was, table)) {
            let mut had = old.indexes.iter().filter(|it| it.table == table.name);
            let wanted = target.indexes.iter().filter(|it| it.table == table.name);
            kept.extend(wanted.take_while(|index| had.any(|it| it == *index)).cloned());
        }
    }
    kept
}

/// Whether its rows and its indexes' entries are right as they are. Nothing says which migrations lie
/// between two definitions, or even that they are of one fleet, so any other table is rebuilt.
fn stays(old: &Table, new: &Table) -> bool {
    old.sql == new.sql || only_adds_columns(old, new)
}

/// Whether `ADD COLUMN` would make one of the other, though it has rows. Those store nothing for the
/// new columns, and so need a default that is a constant.
fn only_adds_columns(old: &Table, new: &Table) -> bool {
    let tokens = [old, new].map(|it| tokenize(&it.sql));
    let [Some(was), Some(is)] = tokens.each_ref().map(|it| TableSyntax::parse(it)) else {
        return false;
    };
    let Some((kept, added)) = is.columns.split_at_checked(was.columns.len()) else { return false };
    let texts = |parts: &[Tokens]| Vec::from_iter(parts.iter().map(|it| render(it)));
    let can_be_added = |it: &Tokens| {
        defaults::value_of(new, &it[0].unquoted(), &render(it)).is_ok_and(|it| it.is_some())
    };
    new.columns.starts_with(&old.columns)
        && texts(&[was.head, was.options]) == texts(&[is.head, is.options])
        && (texts(&was.columns), texts(&was.constraints)) == (texts(kept), texts(&is.constraints))
        && added.iter().all(can_be_added)
}

fn aside(table: &Table) -> String {
    format!("{RESERVED_PREFIX}aside_{}", table.id)
}

/// Renames it, and leaves the name as it is in other tables' references.
fn put_aside(conn: &Connection, table: &Table) -> Result<(), Error> {
    // Such a rename leaves the name in the table's own checks too, where it would no longer resolve.
    set_stored_sql(conn, &table.name, &with_empty_checks(&table.sql))?;
    conn.pragma_update(None, "legacy_alter_table", true)?;
    let rename = format!("ALTER TABLE main.{} RENAME TO {}", quote(&table.name), aside(table));
    let outcome = conn.execute_batch(&rename);
    conn.pragma_update(None, "legacy_alter_table", false)?;
    Ok(outcome?)
}

fn with_empty_checks(sql: &str) -> String {
    let (tokens, mut sql) = (tokenize(sql), sql.to_owned());
    for (at, check) in tokens.iter().enumerate().rev().filter(|it| it.1.is("CHECK")) {
        if let Some(end) = closing(&tokens, at + 1) {
            sql.replace_range(check.end()..tokens[end].end(), " (1)");
        }
    }
    sql
}

fn list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

/// Says whether it has kept all rows.
fn rebuild(conn: &Connection, old: &Table, new: &Table) -> Result<bool, Error> {
    conn.execute_batch(&new.sql)?;
    let before = |id| old.stored_columns().find(|was| was.id == id);
    let common = || new.stored_columns().filter_map(|it| Some((before(it.id)?, it)));
    let copy = format!(
        "INSERT OR IGNORE INTO main.{} ({}) SELECT {} FROM main.{}",
        quote(&new.name),
        list(common().map(|(_, it)| quote(&it.name))),
        list(common().map(|(was, _)| format!("+{}", quote(&was.name)))),
        aside(old)
    );
    // Two fleets may have given one id to tables that have nothing in common.
    let kept = match common().next().map_or(Ok(0), |_| conn.execute(&copy, [])) {
        Err(error) if blames_row(&error) => 0,
        kept => kept?,
    };
    let count = format!("SELECT count(*) FROM main.{}", aside(old));
    let had: i64 = conn.query_row(&count, [], |row| row.get(0))?;
    conn.execute_batch(&format!("DROP TABLE main.{}", aside(old)))?;
    Ok(kept as i64 == had)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{apply, plan};

    fn migrate(conn: &Connection, ddl: &[&str]) -> Catalog {
        let change = plan(&Catalog::load(conn).unwrap(), ddl).unwrap();
        let catalog = apply(conn, &change).unwrap();
        tidy(conn, &catalog, Guarding::Format6).unwrap().unwrap_or(catalog)
    }

    fn text(conn: &Connection, sql: &str) -> String {
        conn.query_row(sql, [], |row| row.get(0)).unwrap()
    }

    #[test]
    fn a_table_of_another_fleet_may_share_its_id_and_no_column() {
        let [old, new, copy] = [(); 3].map(|()| Connection::open_in_memory().unwrap());
        migrate(&old, &["CREATE TABLE notes (old TEXT, id INT PRIMARY KEY)"]);
        conform(&copy, &migrate(&old, &["ALTER TABLE notes DROP COLUMN old"])).unwrap();
        let target = migrate(&new, &["CREATE TABLE bans (ip TEXT PRIMARY KEY)"]);
        conform(&copy, &target).unwrap();
        assert_eq!(Catalog::load(&copy).unwrap(), target);
    }

    #[test]
    fn an_added_column_takes_no_room_unless_its_default_is_no_longer_a_constant() {
        let add = "ALTER TABLE t ADD COLUMN note TEXT DEFAULT 'a'";
        let compute = "ALTER TABLE t ALTER COLUMN note SET DEFAULT (hex(randomblob(4)))";
        let rename = "ALTER TABLE t RENAME COLUMN v TO w";
        for (ddl, is_in_place) in [(&[add][..], true), (&[add, compute], false), (&[rename], false)]
        {
            let [member, copy] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
            conform(&copy, &migrate(&member, &["CREATE TABLE t (k INT PRIMARY KEY, v)"])).unwrap();
            copy.execute_batch("INSERT INTO t VALUES (1, zeroblob(1000000))").unwrap();
            let target = migrate(&member, ddl);
            assert!(conform(&copy, &target).unwrap());
            let bytes = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size";
            let bytes: i64 = copy.query_row(bytes, [], |row| row.get(0)).unwrap();
            assert_eq!(bytes < 1_500_000, is_in_place, "{ddl:?}");
            assert_eq!(Catalog::load(&copy).unwrap(), target);
            assert_eq!(text(&copy, "PRAGMA integrity_check"), "ok");
        }
    }

    #[test]
    fn a_table_is_rebuilt_though_its_checks_name_it() {
        let table = r#"CREATE TABLE t (k INT PRIMARY KEY CHECK (t.k > 0), "check" DEFAULT 'check (',
            v, CONSTRAINT c check((main."t".k < 9) AND k <> ')'))"#;
        for (ddl, name) in [("RENAME COLUMN v TO w", "t"), ("RENAME TO u", "u")] {
            let [member, copy] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
            conform(&copy, &migrate(&member, &[table])).unwrap();
            copy.execute_batch("INSERT INTO t VALUES (1, 'kept', 2)").unwrap();
            let target = migrate(&member, &[&format!("ALTER TABLE t {ddl}")]);
            assert!(conform(&copy, &target).unwrap());
            assert_eq!(text(&copy, &format!("SELECT [check] FROM {name}")), "kept");
            assert!(copy.execute_batch(&format!("UPDATE {name} SET k = 0")).is_err());
        }
    }

    #[test]
    fn references_to_a_rebuilt_table_keep_its_name() {
        let [member, copy] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
        copy.execute_batch("PRAGMA foreign_keys = OFF").unwrap();
        conform(&copy, &migrate(&member, &["CREATE TABLE t (k INT PRIMARY KEY, v)"])).unwrap();
        let other = "CREATE TABLE _meshrow_other (k REFERENCES t)";
        copy.execute_batch(&format!("{other}; INSERT INTO t VALUES (1, 'once')")).unwrap();
        conform(&copy, &migrate(&member, &["ALTER TABLE t RENAME COLUMN v TO w"])).unwrap();
        assert_eq!(text(&copy, "SELECT w FROM t"), "once");
        assert_eq!(
            text(&copy, "SELECT sql FROM sqlite_schema WHERE name = '_meshrow_other'"),
            other
        );
    }

    /// A follower's digest then differs from its upstream's, though its rows are right.
    #[test]
    fn known_issue_a_copy_has_the_guards_of_format_6_in_a_fleet_of_format_5() {
        let [member, copy] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
        let ddl = [
            "CREATE TABLE weights (id INT PRIMARY KEY, r REAL)",
            "CREATE VIEW shown AS SELECT round(r), r || '' FROM weights",
        ];
        let catalog = apply(&member, &plan(&Catalog::default(), &ddl).unwrap()).unwrap();
        let catalog = tidy(&member, &catalog, Guarding::Format5).unwrap().unwrap_or(catalog);
        conform(&copy, &catalog).unwrap();
        let view = "SELECT sql FROM sqlite_schema WHERE name = 'shown'";
        assert_ne!(text(&copy, view), text(&member, view));
    }

    #[test]
    fn a_copy_comes_to_the_same_schema_and_keeps_its_rows() {
        let first = [
            "CREATE TABLE a (k TEXT COLLATE NOCASE PRIMARY KEY, v INT, w TEXT)",
            "CREATE TABLE b (k INT, j INT, v, PRIMARY KEY (k, j DESC))",
            "CREATE INDEX one ON a (v)",
            "CREATE INDEX two ON a (w)",
            "CREATE VIEW both_tables AS SELECT a.v FROM a JOIN b USING (v)",
        ];
        let changes: [(&[&str], &str); 6] = [
            (&["ALTER TABLE a ADD COLUMN x INT DEFAULT 7"], "a"),
            (&["ALTER TABLE a RENAME COLUMN w TO x"], "a"),
            (&["DROP INDEX one", "CREATE INDEX one ON a (v)"], "a"),
            (&["DROP INDEX two", "ALTER TABLE a DROP COLUMN w"], "a"),
            (&["DROP VIEW both_tables", "DROP TABLE b", "CREATE TABLE b (k INT PRIMARY KEY)"], "a"),
            (
                &[
                    "ALTER TABLE a RENAME TO c",
                    "ALTER TABLE b RENAME TO a",
                    "ALTER TABLE c RENAME TO b",
                ],
                "b",
            ),
        ];
        for (ddl, table) in changes {
            let [member, copy] = [(); 2].map(|()| Connection::open_in_memory().unwrap());
            conform(&copy, &migrate(&member, &first)).unwrap();
            copy.execute_batch("INSERT INTO a VALUES ('K', 1, '2')").unwrap();
            let target = migrate(&member, ddl);
            conform(&copy, &target).unwrap();
            assert_eq!(Catalog::load(&copy).unwrap(), target);
            let objects =
                "SELECT group_concat(sql, ';' ORDER BY type, tbl_name, rowid) FROM sqlite_schema";
            assert_eq!(text(&copy, objects), text(&member, objects), "{ddl:?}");
            assert_eq!(text(&copy, &format!("SELECT k || v FROM {table}")), "K1", "{ddl:?}");
            assert_eq!(text(&copy, "PRAGMA integrity_check"), "ok");
        }
    }
}
