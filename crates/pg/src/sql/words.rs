//! Rejects the syntax and functions that only SQLite has. The parser would take some of them.

use meshrow_schema::lexer::{Kind, Token, closing, starts_with};

use super::lexer::starts_operand;
use crate::error::{Error, Result, fail};

/// SQLite's functions that PostgreSQL 14 lacks.
const FUNCTIONS: &str = "changes char datetime glob group_concat hex if ifnull iif instr json_array \
    json_array_insert json_error_position json_extract json_group_array json_group_object json_insert \
    json_patch json_pretty json_quote json_remove json_replace json_set json_tree json_type json_valid \
    jsonb_array jsonb_extract jsonb_group_array jsonb_group_object jsonb_patch jsonb_remove \
    jsonb_replace jsonb_tree julianday last_insert_rowid likelihood likely load_extension printf quote \
    randomblob sqlite_source_id sqlite_version strftime time timediff total total_changes typeof unhex \
    unicode unixepoch unlikely zeroblob";
/// Statements of PostgreSQL's that are not supported, and have no advice of their own.
const OTHER_VERBS: &str = "ANALYSE CALL CHECKPOINT CLUSTER COMMENT DISCARD DO EXPLAIN GRANT \
    IMPORT LOAD LOCK MERGE REASSIGN REFRESH REVOKE SECURITY TABLE";
const AFTER_IS: &[&str] = &[
    "NULL",
    "TRUE",
    "FALSE",
    "UNKNOWN",
    "DISTINCT",
    "DOCUMENT",
    "JSON",
    "NORMALIZED",
    "NFC",
    "NFD",
    "NFKC",
    "NFKD",
    "NOT",
];

fn among(words: &str, token: &Token) -> bool {
    words.split(' ').any(|word| token.is(word))
}

/// Refuses the first word of anything but a read or a write.
pub(crate) fn check_verb(verb: &Token) -> Result<()> {
    if verb.is("EXPLAIN") {
        fail!(NOT_SUPPORTED, "PostgreSQL's EXPLAIN is not supported: use EXPLAIN QUERY PLAN");
    }
    if among(OTHER_VERBS, verb) {
        return Err(Error::unsupported(verb.text.to_ascii_uppercase()));
    }
    if verb.is_any(&["ANALYZE", "VACUUM", "REINDEX"]) {
        fail!(NOT_SUPPORTED, "{} is not supported: the node looks after its own file", verb.text);
    }
    if !verb.is_any(&["SELECT", "WITH", "VALUES", "INSERT", "UPDATE", "DELETE", "("]) {
        fail!(SYNTAX, "syntax error at or near \"{:.80}\"", verb.text);
    }
    Ok(())
}

/// `tokens` are a statement, or an expression after any one token.
pub(crate) fn check_words(tokens: &[Token]) -> Result<()> {
    if let Some(at) = (1..tokens.len()).find(|&at| is_sqlites(tokens, at)) {
        let word = tokens[at].text;
        if tokens[at].kind == Kind::Word && starts_with(&tokens[at + 1..], &["("]) {
            return Err(Error::new(
                "42883",
                format!("this call of {word}() is SQLite's, and PostgreSQL has no such function"),
            ));
        }
        fail!(SYNTAX, "syntax error at or near \"{word:.80}\"");
    }
    // The parser would take such a name for an operation on two columns.
    if (0..tokens.len()).any(|at| starts_escaped(&tokens[at..], &['"'])) {
        return Err(Error::unsupported("a name with U&"));
    }
    Ok(())
}

/// Whether these start with `U&` and then one of the `quotes`, with no space between.
pub(super) fn starts_escaped(tokens: &[Token], quotes: &[char]) -> bool {
    matches!(tokens, [letter, sign, quoted, ..] if letter.is("U") && sign.is("&")
        && quoted.offset == letter.end() + 1 && quoted.text.starts_with(quotes))
}

/// Whether PostgreSQL would reject any statement that has this token in this place.
fn is_sqlites(tokens: &[Token], at: usize) -> bool {
    let (previous, token, rest) = (&tokens[at - 1], &tokens[at], &tokens[at + 1..]);
    let next_is = |words: &[&str]| rest.first().is_some_and(|next| next.is_any(words));
    let starts_operand = || starts_operand(Some(previous));
    match token.kind {
        Kind::Parameter if token.text.starts_with('$') => token.text[1..].parse::<u32>().is_err(),
        // In PostgreSQL, `?` is an operator, `@` takes an absolute value and `:` slices an array.
        Kind::Parameter if token.text.starts_with('@') => false,
        Kind::Parameter => {
            let is_sign = |next: &Token| next.offset == token.end() && next.is_any(&["-", "|"]);
            let is_glued = previous.end() == token.offset && previous.is_any(&["@", "["]);
            (starts_operand() || previous.is("GLOB"))
                && !is_glued
                && !rest.first().is_some_and(is_sign)
        }
        Kind::Quoted if token.text.starts_with('[') => {
            let is_name =
                starts_operand() || previous.is_any(&[".", "INTO", "UPDATE", "SET", "AS"]);
            is_name && !tokens.iter().any(|it| it.is("ARRAY"))
        }
        Kind::Quoted => token.text.starts_with('`'),
        Kind::Number => token.text.len() > 2 && token.text[..2].eq_ignore_ascii_case("0x"),
        // PostgreSQL takes `!=-` for one operator, which it does not have.
        Kind::Symbol => {
            let is_glued = |next: &Token| next.offset == token.end() && next.is_any(&["-", "+"]);
            token.is("==")
                || token.is_any(&["!=", "%", "||", "&", "|"]) && rest.first().is_some_and(is_glued)
        }
        Kind::String | Kind::Blob => false,
        Kind::Word if next_is(&["("]) && starts_operand() => is_sqlites_call(token, rest),
        Kind::Word if token.is("OR") => previous.is_any(&["INSERT", "UPDATE"]),
        Kind::Word if token.is("REPLACE") => next_is(&["INTO"]),
        Kind::Word if token.is("COLLATE") => next_is(&["NOCASE", "BINARY", "RTRIM"]),
        Kind::Word if token.is("INDEXED") => {
            previous.is("NOT") && !starts_operand_at(tokens, at - 1) || next_is(&["BY"])
        }
        Kind::Word if token.is_any(&["GLOB", "REGEXP", "MATCH"]) => {
            let is_pattern = |next: &Token| matches!(next.kind, Kind::String | Kind::Parameter);
            rest.first().is_some_and(is_pattern)
        }
        Kind::Word if token.is("IS") && !previous.is_any(&[".", "AS"]) => {
            let after = &rest[usize::from(next_is(&["NOT"]))..];
            let is_end = |it: &Token| it.is_any(&[",", ")", "FROM"]);
            after.first().is_some_and(|it| !it.is_any(AFTER_IS) && !is_end(it))
        }
        Kind::Word if token.is("NOT") => {
            next_is(&["NULL"])
                && !previous.is("IS")
                && (previous.is(")") || previous.kind == Kind::Word && is_column(tokens, at - 1))
        }
        Kind::Word if token.is("LIMIT") => {
            rest.get(1).is_some_and(|it| it.is(",")) && rest[0].kind != Kind::Word
        }
        Kind::Word if token.is("CONFLICT") => starts_with(rest, &["DO", "UPDATE"]),
        Kind::Word => false,
    }
}

fn starts_operand_at(tokens: &[Token], at: usize) -> bool {
    starts_operand(tokens[..at].last())
}

/// Whether the word here is a value by itself.
fn is_column(tokens: &[Token], at: usize) -> bool {
    !starts_operand(Some(&tokens[at]))
        && (starts_operand_at(tokens, at) || tokens[..at].last().is_some_and(|it| it.is(".")))
}

/// `rest` starts at the parenthesis.
fn is_sqlites_call(name: &Token, rest: &[Token]) -> bool {
    let is_path = |it: &Token| it.kind == Kind::String && it.text.starts_with("'$");
    let has_second = || rest.get(2).is_some_and(|it| it.is(","));
    let is_listed = match () {
        () if name.is("date") || name.is("json_each") => {
            let inside = closing(rest, 0).map_or(&[][..], |close| &rest[1..close]);
            meshrow_schema::lexer::items(inside).len() != 1
        }
        () if name.is("json_object") => {
            rest.get(1).is_some_and(|it| !it.text.starts_with("'{") && it.kind == Kind::String)
                && has_second()
        }
        () if name.is_any(&["jsonb_set", "jsonb_insert", "json_array_length"]) => {
            has_second() && rest.get(3).is_some_and(is_path)
        }
        () => among(FUNCTIONS, name) || name.text.to_ascii_lowercase().starts_with("pragma_"),
    };
    // The same words can name a query of WITH, or a type before a constant.
    let after = || closing(rest, 0).map_or(&[][..], |close| &rest[close + 1..]);
    is_listed && {
        let after = after();
        !after.first().is_some_and(|it| it.kind == Kind::String || it.is_any(&["WITH", "WITHOUT"]))
            && !["(", "NOT", "MATERIALIZED"].iter().any(|it| starts_with(after, &["AS", it]))
    }
}
