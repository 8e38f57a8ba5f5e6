//! `FOR UPDATE`, `FOR SHARE` and their like. No lock is taken: the commit checks what such a read saw.

use std::ops::Range;

use meshrow_schema::lexer::{Token, starts_with};

use super::Rewrite;
use crate::error::{Result, fail};

const STRENGTHS: [&[&str]; 4] =
    [&["UPDATE"], &["SHARE"], &["KEY", "SHARE"], &["NO", "KEY", "UPDATE"]];

/// Each such clause, with the tables that it names.
pub(crate) fn locking_clauses<'t>(tokens: &'t [Token]) -> impl Iterator<Item = Range<usize>> + 't {
    // For each open parenthesis, whether it is that of a call in which `FOR` comes before a length.
    let mut calls = Vec::new();
    tokens.iter().enumerate().filter_map(move |(start, token)| {
        match token.text {
            "(" => calls.push(start > 0 && tokens[start - 1].is_any(&["substring", "overlay"])),
            ")" => drop(calls.pop()),
            _ => {}
        }
        if !token.is("FOR") || calls.last() == Some(&true) {
            return None;
        }
        let follows =
            |at: usize, words: &[&str]| starts_with(&tokens[at.min(tokens.len())..], words);
        let mut end = start + 1 + STRENGTHS.iter().find(|words| follows(start + 1, words))?.len();
        if follows(end, &["OF"]) {
            end += 2;
            while follows(end, &[","]) {
                end += 2;
            }
        }
        Some(start..end.min(tokens.len()))
    })
}

/// Refuses the options whose answer depends on the locks of transactions that are still open.
pub(crate) fn check_waiting(tokens: &[Token]) -> Result<()> {
    for clause in locking_clauses(tokens) {
        let option = match &tokens[clause.end..] {
            rest if starts_with(rest, &["NOWAIT"]) => "NOWAIT",
            rest if starts_with(rest, &["SKIP", "LOCKED"]) => "SKIP LOCKED",
            _ => continue,
        };
        fail!(
            NOT_SUPPORTED,
            "{option} is not supported, since an open transaction holds no lock. To take a job, \
             commit one UPDATE … RETURNING that marks it as yours"
        );
    }
    Ok(())
}

/// Spells each clause as the parser knows it: in one strength, for one table, and after `FETCH`.
pub(crate) fn spell_for_parser(rewrite: &mut Rewrite) {
    let tokens = rewrite.tokens;
    for clause in locking_clauses(tokens) {
        let words = &tokens[clause.clone()];
        let names = words.iter().skip_while(|it| !it.is("OF")).skip(1).step_by(2);
        let each = String::from_iter(names.map(|it| format!(" FOR UPDATE OF {} ", it.text)));
        let has_names = !each.is_empty() || words[words.len() - 1].is("OF");
        let text = if each.is_empty() { " FOR UPDATE " } else { &each };
        let mut rest = tokens.iter().enumerate().skip(clause.end);
        let is_limited = rest.next().is_some_and(|(_, it)| it.is_any(&["OFFSET", "FETCH", "FOR"]));
        let end = rest.take_while(|(_, it)| !it.is(")")).find(|(_, it)| it.is("ONLY"));
        match end.filter(|_| is_limited) {
            _ if has_names && each.is_empty() => {}
            Some((at, _)) => {
                rewrite.replace(clause, " ");
                rewrite.append(at, text);
            }
            None => rewrite.replace(clause, text),
        }
    }
}
