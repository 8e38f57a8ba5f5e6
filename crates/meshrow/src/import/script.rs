//! Runs a script, such as `sqlite3`'s `.dump` or `meshrow dump` writes, into a private SQLite file.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use encoding_rs::{DecoderResult, UTF_8};
use meshrow_schema::lexer::{self, Token};
use rusqlite::Connection;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;

const CHUNK_BYTES: usize = 1 << 20;
/// Those that can change which rows a script leaves.
const HEEDED_PRAGMAS: &[&str] = &[
    "case_sensitive_like",
    "defer_foreign_keys",
    "foreign_keys",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "writable_schema",
];
/// Those whose answers a statement may put into rows, through a function such as `pragma_table_info`.
const READING_PRAGMAS: &str = "application_id foreign_key_check foreign_key_list index_info index_list \
    index_xinfo integrity_check quick_check table_info table_list table_xinfo user_version";

fn is_heeded(pragma: &str) -> bool {
    let mut all = HEEDED_PRAGMAS.iter().copied().chain(READING_PRAGMAS.split(' '));
    all.any(|it| it.eq_ignore_ascii_case(pragma))
}

/// The text of a file's first `bytes`.
pub fn start_of(path: &Path, bytes: usize) -> Result<String> {
    let mut start = Vec::new();
    File::open(path)?.take(bytes as u64).read_to_end(&mut start)?;
    Ok(UTF_8.decode(&start).0.into_owned())
}

/// Whether the file starts as a script does. One for PostgreSQL is refused.
pub fn is_script(path: &Path) -> Result<bool> {
    let text = lexer::with_line_feeds(&start_of(path, CHUNK_BYTES)?);
    let Some(first) = lexer::tokens(&text).next() else { return Ok(false) };
    ensure!(
        !first.is_any(&["SET", "\\"]),
        "it is a script for another database, and only SQLite's can be imported. To bring rows from \
         PostgreSQL, create the tables and use COPY"
    );
    Ok(first.is_any(&["BEGIN", "CREATE", "DROP", "INSERT", "PRAGMA"]))
}

pub fn run(script: &Path, database: &Path) -> Result<()> {
    let (mut file, conn) = (File::open(script)?, open(database)?);
    let bar = meshrow_progress::stage("Reading the script".into(), Some(file.metadata()?.len()));
    // It heeds a byte order mark, as in the UTF-16 that PowerShell saves.
    let mut decoder = UTF_8.new_decoder();
    let (mut text, mut line, mut is_last) = (String::new(), 1, false);
    while !is_last {
        // However long a statement is, it is scanned only a few times.
        let (wanted, mut bytes) = (CHUNK_BYTES.max(text.len()), Vec::new());
        is_last = (&mut file).take(wanted as u64).read_to_end(&mut bytes)? < wanted;
        bar.inc(bytes.len() as u64);
        text.reserve(3 * bytes.len() + 16);
        if decoder.decode_to_string_without_replacement(&bytes, &mut text, is_last).0
            != DecoderResult::InputEmpty
        {
            let line = line + text.matches('\n').count();
            bail!("line {line} is not UTF-8. Save it as that, or import the database's own file");
        }
        // SQLite would stop reading there, in silence.
        if let Some(at) = text.find('\0') {
            bail!("line {} has a NUL character", line + text[..at].matches('\n').count());
        }
        if text.contains('\r') {
            text = lexer::with_line_feeds(&text);
        }
        let done = run_statements(&conn, &text, is_last).map_err(|(at, error)| {
            anyhow!("line {}: {error}", line + text[..at].matches('\n').count())
        })?;
        line += text[..done].matches('\n').count();
        text.drain(..done);
    }
    ensure!(conn.is_autocommit(), "it ends before its COMMIT, so it has been cut short");
    Ok(())
}

/// A script can reach no other file.
pub fn open(database: &Path) -> Result<Connection> {
    let mut conn = Connection::open(database)?;
    conn.execute_batch(
        "PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF;
         PRAGMA cache_size = -262144",
    )?;
    conn.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
    conn.authorizer(Some(|context: AuthContext| match context.action {
        // One without a value changes no setting.
        AuthAction::Pragma { pragma_name, pragma_value: Some(_) } if !is_heeded(pragma_name) => {
            Authorization::Ignore
        }
        _ => Authorization::Allow,
    }))?;
    Ok(conn)
}

/// Runs the whole statements, and gives where the last one ends. An error comes with its statement's start.
fn run_statements(conn: &Connection, text: &str, is_last: bool) -> Result<usize, (usize, String)> {
    let run = |head: &[Token], end: usize| {
        let outcome = match conn.execute_batch(&text[head[0].offset..end]) {
            _ if head[0].is("ROLLBACK") && !head.iter().any(|it| it.is("TO")) => {
                Err("it ends in ROLLBACK, as a dump does that has failed".to_owned())
            }
            Err(rusqlite::Error::SqlInputError { msg, .. }) => Err(format!("{msg:.300}")),
            other => other.map_err(|error| error.to_string()),
        };
        outcome.map_err(|error| (head[0].offset, error))
    };
    // The first tokens of this statement, and the two before the present one.
    let (mut head, mut before, mut done) = (Vec::new(), ["", ""], 0);
    for token in lexer::tokens(text) {
        head.extend((head.len() < 3).then_some(token));
        let is_trigger = || head[0].is("CREATE") && head.iter().any(|it| it.is("TRIGGER"));
        if token.text == ";"
            && (!is_trigger() || before[0] == ";" && before[1].eq_ignore_ascii_case("END"))
        {
            done = token.end();
            run(&std::mem::take(&mut head), done)?;
        }
        before = [before[1], token.text];
    }
    if is_last && !head.is_empty() {
        run(&head, text.len())?;
    }
    Ok(done)
}
