//! What clients' SQL may do.

use meshrow_schema::is_reserved;
use meshrow_schema::lexer::{Kind, tokenize, tokens};
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext};

const SCHEMA_CHANGE: &str = "schema changes need the fleet's agreement: \
    send them to /v1/migrations, or use `meshrow schema apply`";
const TRANSACTION_CONTROL: &str = "each request is one transaction: \
    leave out BEGIN, COMMIT, ROLLBACK, SAVEPOINT and RELEASE";
const OTHER_FILES: &str = "ATTACH and DETACH are not allowed: SQL cannot reach other files";
const STATISTICS: &str = "ANALYZE is not allowed: \
    statistics would let nodes plan a query differently, and so order its rows differently";

const ROW_NUMBERS: &str = "last_insert_rowid() is not allowed: tables have no row numbers. \
    Use the key that you inserted, or RETURNING";
const ALL_CHANGES: &str = "total_changes() is not allowed: it would count others' writes too. \
    Use changes(), or the statements' rows_affected";

pub(crate) const NO_CHANGES: &str = "changes() needs an earlier write in the same request";
const LONG_PARAMETER: &str = "a parameter's name cannot start with #, or go on with ( or ::. \
    Write it as ?, ?1, :name, @name or $name";

/// Functions that tell of the node's own connection, each with its refusal. The authorizer cannot
/// judge them, since it hears of those in a column's default whenever that column is read.
pub(crate) const OWN_FUNCTIONS: [(&str, &str); 2] =
    [("last_insert_rowid", ROW_NUMBERS), ("total_changes", ALL_CHANGES)];

/// Pragmas that only describe the schema or the SQL dialect.
pub(crate) const PRAGMAS: &[&str] = &[
    "collation_list",
    "foreign_key_list",
    "function_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "table_info",
    "table_list",
    "table_xinfo",
];

/// Built-in tables that show the node's pages, statements or triggers.
const LOCAL_TABLES: &[&str] = &["dbstat", "sqlite_temp_master", "sqlite_temp_schema"];

/// SQLite would otherwise take a quoted name that matches no column for a string.
pub(crate) fn require_known_names(conn: &Connection) -> rusqlite::Result<()> {
    conn.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false).map(drop)
}

fn among(names: &[&str], name: &str) -> bool {
    names.iter().any(|known| known.eq_ignore_ascii_case(name))
}

/// Why a client may not do this, if so.
pub fn refusal(context: &AuthContext<'_>) -> Option<String> {
    use AuthAction::*;
    match context.action {
        Select | Recursive => None,
        // Every schema change starts by asking for these, and is refused by name just after.
        Insert { table_name } | Delete { table_name } if table_name.starts_with("sqlite_") => None,
        Read { table_name, .. }
        | Insert { table_name }
        | Update { table_name, .. }
        | Delete { table_name } => table_refusal(table_name),
        Function { function_name: name } => (is_reserved(name)
            || among(&["load_extension", "fts3_tokenizer"], name))
        .then(|| format!("{name}() is not allowed: SQL cannot load or call native code")),
        Pragma { pragma_name, .. } => (!among(PRAGMAS, pragma_name)).then(|| {
            format!("PRAGMA {pragma_name} is not allowed; these are: {}", PRAGMAS.join(", "))
        }),
        Transaction { .. } | Savepoint { .. } => Some(TRANSACTION_CONTROL.into()),
        Attach { .. } | Detach { .. } => Some(OTHER_FILES.into()),
        Analyze { .. } => Some(STATISTICS.into()),
        _ => Some(SCHEMA_CHANGE.into()),
    }
}

fn table_refusal(name: &str) -> Option<String> {
    (is_reserved(name) || among(LOCAL_TABLES, name))
        .then(|| format!("{name} is internal to the node: SQL cannot reach it"))
}

/// SQLite also takes Tcl's parameters, such as `$a(it's)`. Every check that reads the text would
/// take the rest of such a statement for something else.
pub(crate) fn parameter_refusal(sql: &str) -> Option<&'static str> {
    let is_long = |token: &meshrow_schema::lexer::Token| {
        let goes_on = ["(", "::"].iter().any(|it| sql[token.end()..].starts_with(it));
        token.is("#") || token.kind == Kind::Parameter && !token.text.starts_with('?') && goes_on
    };
    (sql.contains(['$', ':', '@', '#']) && tokens(sql).any(|it| is_long(&it)))
        .then_some(LONG_PARAMETER)
}

/// SQLite does not ask about the columns that a join matches by name, so a table that is read
/// only that way is looked for in the text.
pub(crate) fn join_refusal(sql: &str) -> Option<String> {
    const BY_NAME: [&str; 2] = ["USING", "NATURAL"];
    let has = |word: &&str| {
        sql.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    };
    let tokens = BY_NAME.iter().any(has).then(|| tokenize(sql))?;
    tokens.iter().find(|token| token.is_any(&BY_NAME))?;
    tokens.iter().find_map(|token| table_refusal(&token.unquoted()))
}

/// Why a statement is refused for its first word. SQLite does not ask about `VACUUM`, nor about
/// statements that would do nothing, such as `DROP TABLE IF EXISTS` of a missing table.
pub(crate) fn keyword_refusal(sql: &str, writing: bool) -> Option<&'static str> {
    let word = skip_trivia(sql).split(|c: char| !c.is_ascii_alphabetic()).next()?;
    Some(match word.to_ascii_uppercase().as_str() {
        "CREATE" | "DROP" | "ALTER" => SCHEMA_CHANGE,
        "ATTACH" | "DETACH" => OTHER_FILES,
        "ANALYZE" => STATISTICS,
        "VACUUM" => "VACUUM is not allowed: the node looks after its own file",
        "REINDEX" => "REINDEX is not allowed: the node looks after its own indexes",
        "EXPLAIN" if writing => "EXPLAIN runs as a query: send it to /v1/queries",
        _ => return None,
    })
}

/// Skips blanks, comments, semicolons and byte order marks.
pub(crate) fn skip_trivia(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_start_matches(|c: char| c.is_ascii_whitespace() || ";\u{feff}".contains(c));
        let end = match sql.get(..2) {
            Some("--") => "\n",
            Some("/*") => "*/",
            _ => return sql,
        };
        sql = sql[2..].split_once(end).map_or("", |(_, rest)| rest);
    }
}
