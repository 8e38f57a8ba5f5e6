//! Finds where the translation of the schema's SQL mends something that SQLite, which runs that SQL as
//! it is written, will not.
//!
//! Every expression comes through here. Whatever its translation calls and its text does not is a
//! difference, unless it is listed as harmless. So a new mend is refused in views, checks and
//! generated columns until someone shows that they can do without it.

use meshrow_api::Value;
use meshrow_schema::lexer::{Kind, tokenize};
use sqlparser::ast::{Expr, InTarget};

use super::Translator;
use super::definitions::evaluate;
use super::functions::has_clauses;
use super::term::Term;
use crate::types::Type;

/// Calls that are judged where they are made, by the types of their operands.
const JUDGED: [&str; 4] = ["pg_arithmetic", "pg_cast", "pg_cast_any", "pg_unpadded"];
/// Functions, and what their translations may call for the value that SQLite gives anyway.
const HARMLESS: &[(&str, &[&str])] = &[
    ("abs sign sqrt exp ln log log10", &["pg_math"]),
    ("btrim", &["trim"]),
    ("length", &["octet_length"]),
    ("nullif", &["iif"]),
    ("sum avg", &["sum", "count", "pg_sum", "pg_real_sum"]),
];

/// The functions that a translation calls. Unlike a keyword, a function touches its parenthesis.
pub(super) fn calls(sql: &str) -> Vec<&str> {
    let tokens = tokenize(sql);
    let calls = tokens.windows(2).filter(|it| it[1].is("(") && it[0].end() == it[1].offset);
    calls.filter(|it| it[0].kind == Kind::Word).map(|it| it[0].text).collect()
}

impl Translator<'_> {
    /// How many translated expressions await the one that they are part of.
    pub(super) fn operand_count(&self) -> usize {
        self.audit.as_ref().and_then(|it| it.operands.as_ref()).map_or(0, Vec::len)
    }

    /// `term` is the translation of `expr`, whose operands are those from `first` on.
    pub(super) fn audit_mends(&mut self, expr: &Expr, term: &Term, first: usize) {
        let Some(waiting) = self.audit.as_mut().and_then(|it| it.operands.as_mut()) else { return };
        let mut operands = waiting.split_off(first);
        waiting.push(term.sql.clone());
        match expr {
            // A column is read in the form of its type, and a query's clauses have their own audit.
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => return,
            Expr::Subquery(_) | Expr::Exists { .. } => return,
            Expr::In { target, .. } if is_query(target) => return,
            _ => {}
        }
        operands.retain(|it| it.contains('('));
        operands.sort_by_key(|it| std::cmp::Reverse(it.len()));
        let own = operands.iter().fold(term.sql.clone(), |sql, it| sql.replace(it, " "));
        let name = self.label(expr);
        let is_harmless = |call: &&str| {
            let is_listed = |(names, calls): &(&str, &[&str])| {
                names.split(' ').any(|it| it == name) && calls.contains(call)
            };
            // It keeps a key from being taken for the place of a result.
            let is_key =
                *call == "coalesce" && matches!(expr, Expr::Function(it) if has_clauses(it));
            *call == name || JUDGED.contains(call) || is_key || HARMLESS.iter().any(is_listed)
        };
        if !calls(&own).iter().all(is_harmless) {
            self.differs(|| format!("{:.80}", expr.to_string()));
        }
    }

    /// PostgreSQL shifts within the width of the type, by the count modulo that width. SQLite has
    /// 64 bits, and shifts the other way by a negative count.
    pub(super) fn audit_shift(&mut self, left: &Term, sign: &str, right: &Term) {
        if self.audit.as_ref().is_none_or(|it| it.operands.is_none()) {
            return;
        }
        let constant = |it: &Term| match evaluate(&it.sql) {
            Ok(Value::Integer(number)) => Some(number),
            _ => None,
        };
        let bits = match left.kind.known() {
            Some(Type::Int2) => 16,
            Some(Type::Int4) => 32,
            _ => 64,
        };
        let is_alike = constant(right).filter(|it| (0..bits).contains(it)).is_some_and(|count| {
            let fits = |it: i64| matches!((it << count) >> (bits - 1), 0 | -1);
            sign == ">>" || bits == 64 || constant(left).is_some_and(fits)
        });
        if !is_alike {
            self.differs(|| "a shift that may pass the width of its type".into());
        }
    }
}

fn is_query(target: &InTarget) -> bool {
    match target {
        InTarget::List(items) => {
            matches!(&items[..], [only] if matches!(super::expressions::bare(only), Expr::Subquery(_)))
        }
        _ => true,
    }
}
