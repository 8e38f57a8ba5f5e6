//! Random DDL and DML for whatever schema a node has. Much of it is refused, which is fine.

use fastrand::Rng;
use meshrow_schema::{Catalog, Table};

const TYPES: &[&str] = &[
    "",
    "",
    "TEXT",
    "TEXT",
    "INT",
    "REAL",
    "BLOB",
    "JSONB",
    "ANY",
    "DATETIME",
    "UUID",
    "TIMESTAMPTZ",
    "BOOLEAN",
    "DATE",
];
const KEYS: &[&str] = &["1", "1", "2", "1.0", "'a'", "'A'", "x'61'", "NULL", "-1 << 63"];
const VALUES: &[&str] = &[
    "NULL",
    "0",
    "0",
    "1",
    "1",
    "-1",
    "-0.0",
    "2.5",
    "9e999",
    "-1 << 63",
    "1 << 62",
    "9223372036854775807",
    "-9223372036854775808.0",
    "'-9223372036854775809'",
    "'1e2'",
    "''",
    "'now'",
    "'oops'",
    "'2027-01-05 09:00:00+09'",
    "'9598828724364587856451e415501559'",
    "'%'",
    "'$.a['",
    "'{}'",
    "'{\"a\":1}'",
    "json('{\"a\":{\"b\":[1]}}')",
    "'{\"a\":\"\\ud800\"}'",
    "'[1e999, -9223372036854775808]'",
    "'{a:0x10,}'",
    "'1' || char(0) || '}'",
    "CAST(x'22ff22' AS TEXT)",
    "jsonb('{\"a\":1}')",
    "x'7c1761495c782f2f'",
    "x'7b7d'",
    "x''",
];
/// `#` stands for an expression, and `@` for a column.
const FORMS: &[&str] = &[
    "@ ->> 'a'",
    "@ -> 'a' ->> 'b'",
    "@ -> 0",
    "# ->> 'a'",
    "json_extract(@, '$.a.b[0]')",
    "json_extract(#, #)",
    "json_type(@)",
    "json_array_length(@, '$.a')",
    "json_valid(@)",
    "json_valid(@) AND #",
    "json(#)",
    "jsonb_extract(@, '$.a')",
    "abs(#)",
    "date(#)",
    "# + #",
    "# << #",
    "# / #",
    "-#",
    "# || #",
    "# > #",
    "# IS NOT #",
    "# IN (#, 1)",
    "# OR #",
    "# LIKE 'o%'",
    "# LIKE #",
    "typeof(#)",
    "hex(#)",
    "length(#)",
    "round(#, #)",
    "substr(#, #)",
    "coalesce(#, #)",
    "max(#, #)",
    "CAST(# AS INT)",
    "CAST(# AS TEXT)",
    "CASE WHEN # THEN # END",
    "(#) COLLATE NOCASE",
];

pub fn pick<'a>(rng: &mut Rng, choices: &[&'a str]) -> &'a str {
    choices[rng.usize(..choices.len())]
}

fn expression(rng: &mut Rng, columns: &[&str], depth: u32) -> String {
    let form = match rng.u8(..8) {
        0 => pick(rng, &["1", "'$.a'", "NULL"]),
        roll if roll < 3 || depth == 0 => "@",
        _ => pick(rng, FORMS),
    };
    let expand = |letter| match letter {
        '@' => pick(rng, columns).to_owned(),
        '#' => format!("({})", expression(rng, columns, depth - 1)),
        other => other.to_string(),
    };
    form.chars().map(expand).collect()
}

/// An expression on one or two of the columns, since the rules treat those differently.
fn on_some(rng: &mut Rng, columns: &[&str]) -> String {
    let (some, count) = ([pick(rng, columns), pick(rng, columns)], rng.usize(1..3));
    expression(rng, &some[..count], 2)
}

fn name(rng: &mut Rng, stem: &str, count: u8) -> String {
    format!("{stem}{}", rng.u8(..count))
}

fn column(rng: &mut Rng, name: &str, others: &[&str], is_judged: bool) -> String {
    let clause = match rng.u8(..17) {
        0 | 1 | 14.. => format!("AS ({})", on_some(rng, others)),
        2 => format!("AS ({}) STORED", on_some(rng, others)),
        3 if is_judged => format!("NOT NULL AS ({})", on_some(rng, others)),
        4 => format!("CHECK (json_valid({name}))"),
        5 => format!("CHECK (json_valid({}))", pick(rng, others)),
        6 => format!("CHECK ({})", expression(rng, &[name], 2)),
        7 => format!("NOT NULL DEFAULT {}", pick(rng, &["1", "'{}'", "x'00'"])),
        8 if is_judged => format!("DEFAULT ({})", pick(rng, VALUES)),
        9 => "COLLATE NOCASE".into(),
        _ => String::new(),
    };
    // Without the rules a type could also refuse a generated value, which no query could show.
    let kind = if is_judged || !clause.starts_with("AS") { pick(rng, TYPES) } else { "ANY" };
    format!("{name} {kind} {clause}")
}

pub fn create_table(rng: &mut Rng, is_judged: bool) -> String {
    let (table, names) = (name(rng, "t", 3), &["k", "c0", "c1", "c2", "c3"][..rng.usize(3..6)]);
    let key = pick(rng, &["INT", "INT", "TEXT", "TEXT COLLATE NOCASE", "", "REAL"]);
    let mut list = format!("k {key}, c0 {}", pick(rng, TYPES));
    for at in 2..names.len() {
        list += &format!(", {}", column(rng, names[at], &names[..at], is_judged));
    }
    let key = pick(rng, &["k", "k", "k", "k DESC, c0"]);
    let strict = pick(rng, &["", "", "STRICT"]);
    let mut sql = format!("CREATE TABLE {table} ({list}, PRIMARY KEY ({key})) {strict}");
    if rng.bool() {
        sql += &format!("; {}", create_index(rng, &table, names));
    }
    sql
}

fn create_index(rng: &mut Rng, table: &str, columns: &[&str]) -> String {
    let (index, term) = (name(rng, "i", 8), on_some(rng, columns));
    let term = if term.starts_with('\'') { format!("+{term}") } else { term };
    let condition = if rng.bool() { format!("WHERE {}", on_some(rng, columns)) } else { "".into() };
    format!("CREATE INDEX {index} ON {table} ({term}, {}) {condition}", pick(rng, columns))
}

pub fn ddl(rng: &mut Rng, catalog: &Catalog, is_judged: bool) -> String {
    let Some(table) = rng.choice(&catalog.tables) else { return create_table(rng, is_judged) };
    let columns: Vec<_> = table.columns.iter().map(|it| it.name.as_str()).collect();
    let (table, old, new) = (&table.name, pick(rng, &columns), name(rng, "c", 8));
    match rng.u8(..20) {
        0 | 1 => create_table(rng, is_judged),
        2..8 => create_index(rng, table, &columns),
        8..13 => format!("ALTER TABLE {table} ADD {}", column(rng, &new, &columns, is_judged)),
        13..16 => format!("ALTER TABLE {table} DROP {old}"),
        16 => format!("ALTER TABLE {table} RENAME {old} TO {new}"),
        17 => format!("ALTER TABLE {table} RENAME TO {}", name(rng, "t", 3)),
        18 => format!("DROP INDEX {}", name(rng, "i", 8)),
        _ => format!("DROP TABLE {table}; {}", create_table(rng, is_judged)),
    }
}

/// Whether a statement adds a column whose values are stored. Every release has judged those.
pub fn adds_stored_column(ddl: &str) -> bool {
    ddl.contains(" ADD ") && (!ddl.contains(" ANY AS (") || ddl.ends_with("STORED"))
}

pub fn dml(rng: &mut Rng, table: &Table) -> String {
    let (name, key) = (&table.name, &table.columns[0].name);
    let stored = table.columns.iter().filter(|it| it.generated.is_none());
    let stored: Vec<_> = stored.map(|it| it.name.as_str()).collect();
    let value = |rng: &mut Rng, column: &str| pick(rng, if column == key { KEYS } else { VALUES });
    let given: Vec<_> = stored.iter().copied().filter(|it| it == key || rng.u8(..3) > 0).collect();
    let rows: Vec<_> = (0..rng.usize(1..3))
        .map(|_| given.iter().map(|it| value(rng, it)).collect::<Vec<_>>().join(", "))
        .collect();
    let assigned = pick(rng, &stored);
    let set = match rng.u8(..5) {
        0 => format!("{assigned} = {}", on_some(rng, &stored)),
        _ => format!("{assigned} = {}", value(rng, assigned)),
    };
    let filter = if rng.bool() { format!("WHERE {key} = {}", pick(rng, KEYS)) } else { "".into() };
    let or = pick(rng, &["", "OR IGNORE", "OR REPLACE", "OR REPLACE", "OR FAIL", "OR ROLLBACK"]);
    let insert =
        format!("INSERT {or} INTO {name} ({}) VALUES ({})", given.join(", "), rows.join("), ("));
    match rng.u8(..12) {
        0..4 => insert,
        4 => format!("{insert} ON CONFLICT DO UPDATE SET {set}"),
        5..11 => format!("UPDATE {or} {name} SET {set} {filter}"),
        _ => format!("DELETE FROM {name} {filter}"),
    }
}
