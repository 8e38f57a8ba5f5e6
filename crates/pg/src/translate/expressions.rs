//! The forms that an expression can take.

use meshrow_api::Value;
use sqlparser::ast::{
    self, BinaryOperator, CaseWhen, CastKind, CeilFloorKind, DateTimeField, Expr, TrimWhereField,
    UnaryOperator,
};

use super::casts::{Context, cast_target, char_length};
use super::operators::{check_grouping, sqlite_regroups, symbol};
use super::padding::Padding;
use super::term::{Kind, Term};
use super::{Result, Translator, folded, rejected, unqualified, unsupported};
use crate::error::state;
use crate::parameter::Parameter;
use crate::types::Type;

const STACK_NEEDED: usize = 128 << 10;

/// Makes room on the stack for one more level of a statement.
pub(super) fn deeper<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_NEEDED, 16 * STACK_NEEDED, work)
}

pub(super) fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// The digits of a number that is written out, with the sign before it.
pub(super) fn written_number(expr: &Expr) -> Option<String> {
    match bare(expr) {
        Expr::Value(value) => match &value.value {
            ast::Value::Number(digits, false) => Some(digits.clone()),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => written_number(expr)
            .map(|digits| digits.strip_prefix('-').map_or(format!("-{digits}"), str::to_owned)),
        _ => None,
    }
}

impl Translator<'_> {
    pub(super) fn term(&mut self, expr: &Expr) -> Result<Term> {
        if self.audit.is_some() && sqlite_regroups(expr) {
            self.differs(|| format!("without more parentheses, {:.80}", expr.to_string()));
        }
        let (depth, queries) = (self.scopes.len(), self.counts.queries);
        let uses = self.scopes.last().map_or(0, |it| it.uses.count());
        let operands = self.operand_count();
        let mark = self.mark();
        let term = check_grouping(expr)
            .and_then(|()| deeper(|| self.planned(expr, |it| it.any_term(expr))));
        let term = term.or_else(|stop| self.pass_over(stop, depth))?;
        self.note_constant(mark, &term.sql);
        self.audit_mends(expr, &term, operands);
        if let Some(scope) = self.scopes.last_mut() {
            scope.uses.note_expression(
                uses,
                &term,
                (queries != self.counts.queries).then_some(expr),
            );
        }
        self.charge(term.sql.len()).map(|()| term)
    }

    pub(super) fn terms<'e>(
        &mut self,
        all: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Term>> {
        all.into_iter().map(|expr| self.term(expr)).collect()
    }

    pub(super) fn typed(&mut self, expr: &Expr, kind: Type) -> Result<Term> {
        let term = self.term(expr)?;
        self.coerce(term, kind)
    }

    pub(super) fn condition(&mut self, expr: &Expr) -> Result<String> {
        Ok(self.typed(expr, Type::Bool)?.sql)
    }

    /// ` WHERE …` or the like, if there is a condition.
    pub(super) fn clause(&mut self, keyword: &str, expr: Option<&Expr>) -> Result<String> {
        expr.map_or(Ok(String::new()), |expr| Ok(format!(" {keyword} {}", self.condition(expr)?)))
    }

    /// The same for a condition that picks stored rows.
    pub(super) fn filter(&mut self, keyword: &str, expr: Option<&Expr>) -> Result<String> {
        self.as_filter(|it| it.clause(keyword, expr))
    }

    pub(super) fn as_filter<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let was_filter = std::mem::replace(&mut self.is_filter, true);
        let result = work(self);
        self.is_filter = was_filter;
        result
    }

    fn any_term(&mut self, expr: &Expr) -> Result<Term> {
        if let Some(digits) = written_number(expr) {
            return number(&digits);
        }
        let truth = |sql| Ok(Term::new(sql, Type::Bool));
        match expr {
            Expr::Nested(inner) => self.term(inner),
            Expr::Identifier(name) => self.column(std::slice::from_ref(name)),
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::Value(value) => self.value(&value.value),
            Expr::TypedString(
                typed @ ast::TypedString { data_type: _, value: _, uses_odbc_syntax: false },
            ) => {
                // Unlike a cast to that type, it would keep its whole length.
                if matches!(
                    typed.data_type,
                    ast::DataType::Char(None) | ast::DataType::Character(None)
                ) {
                    return unsupported("CHAR before a string");
                }
                self.differs(|| "a type before a string".into());
                let text = self.value(&typed.value.value)?;
                self.cast(text, &typed.data_type)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => {
                let term = match (bare(expr), cast_target(data_type)) {
                    (Expr::Array(it), Ok((kind @ Type::Array(_), _))) if it.named => {
                        self.array(&it.elem, Some(kind))?
                    }
                    _ => self.term(expr)?,
                };
                self.cast(term, data_type)
            }
            Expr::Array(ast::Array { elem, named: true }) => self.array(elem, None),
            Expr::CompoundFieldAccess { root, access_chain } => self.subscript(root, access_chain),
            Expr::Collate { expr, collation } => self.collate(expr, collation),
            Expr::Interval(interval) => self.interval(interval),
            Expr::IsNull(inner) => truth(format!("({} IS NULL)", self.null_tested(inner)?)),
            Expr::IsNotNull(inner) => truth(format!("({} IS NOT NULL)", self.null_tested(inner)?)),
            Expr::IsUnknown(inner) => truth(format!("({} IS NULL)", self.condition(inner)?)),
            Expr::IsNotUnknown(inner) => truth(format!("({} NOT NULL)", self.condition(inner)?)),
            Expr::IsTrue(inner) => truth(format!("({} IS 1)", self.condition(inner)?)),
            Expr::IsNotTrue(inner) => truth(format!("({} IS NOT 1)", self.condition(inner)?)),
            Expr::IsFalse(inner) => truth(format!("({} IS 0)", self.condition(inner)?)),
            Expr::IsNotFalse(inner) => truth(format!("({} IS NOT 0)", self.condition(inner)?)),
            Expr::IsDistinctFrom(left, right) => self.comparison(left, "IS NOT", right),
            Expr::IsNotDistinctFrom(left, right) => self.comparison(left, "IS", right),
            Expr::Between { expr, negated, low, high } => {
                let low = self.comparison(expr, ">=", low)?.sql;
                let high = self.comparison(expr, "<=", high)?.sql;
                Ok(negate(Term::new(format!("({low} AND {high})"), Type::Bool), *negated))
            }
            Expr::In { expr, target, negated, global: false } => {
                Ok(negate(self.is_in(expr, target)?, *negated))
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, is_some: _ } => {
                self.is_any(left, right)
            }
            Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
                Ok(negate(self.is_any(left, right)?, true))
            }
            Expr::Like { negated, any: false, expr: text, pattern, escape_char }
            | Expr::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let folds = matches!(expr, Expr::ILike { .. });
                Ok(negate(self.like(text, pattern, escape_char.as_deref(), folds)?, *negated))
            }
            Expr::BinaryOp { left, op, right } => match symbol(op) {
                Some(word @ ("AND" | "OR")) => self.guarded(|it| {
                    let (mark, left) = (it.mark(), it.condition(left)?);
                    let deciding = u8::from(word == "OR");
                    it.guard(it.is_constant_since(mark), &left, &format!("IS NOT {deciding}"));
                    let (middle, right) = (it.mark(), it.condition(right)?);
                    it.folding.may_decide |= it.is_constant_since(middle);
                    // SQLite may compute both sides, where PostgreSQL stops at the left.
                    truth(match it.is_constant_since(mark) && right.contains("pg_") {
                        true => format!(
                            "(CASE {left} WHEN {deciding} THEN {deciding} WHEN 1 - {deciding} \
                             THEN {right} ELSE NULL {word} {right} END)"
                        ),
                        false => format!("({left} {word} {right})"),
                    })
                }),
                Some(sign @ ("=" | "<>" | "<" | "<=" | ">" | ">=")) => {
                    self.comparison(left, sign, right)
                }
                Some(sign) => {
                    let (left, right) = (self.term(left)?, self.term(right)?);
                    self.audit_operator(&left, sign, &right);
                    self.operator(left, sign, right)
                }
                None => unsupported(format_args!("the operator {op}")),
            },
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                Ok(negate(self.typed(expr, Type::Bool)?, true))
            }
            Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
                let term = self.term(expr)?;
                self.signed(term, *op == UnaryOperator::Minus)
            }
            Expr::Case { operand, conditions, else_result, case_token: _, end_token: _ } => {
                self.guarded(|it| it.case(operand.as_deref(), conditions, else_result.as_deref()))
            }
            Expr::Exists { subquery, negated } => {
                self.expect_results(Some(super::planning::Results::Pruned));
                let sql =
                    format!("(EXISTS ({}))", self.optional(|it| it.query(subquery))?.render());
                Ok(negate(Term::new(sql, Type::Bool), *negated))
            }
            Expr::Subquery(query) => self.scalar_subquery(query),
            Expr::Function(function) => self.function(function),
            Expr::Extract { field, expr, syntax: ast::ExtractSyntax::From } => {
                let field = field.to_string().replace('\'', "");
                let arguments = vec![Term::constant(field.into(), Type::Text), self.term(expr)?];
                self.call("extract", arguments)
            }
            Expr::Substring {
                expr,
                substring_from: None,
                substring_for: Some(count),
                special: false,
                shorthand: false,
            } => {
                let first = Term::constant(1.into(), Type::Int4);
                let arguments = vec![self.term(expr)?, first, self.term(count)?];
                self.call("substring", arguments)
            }
            _ => match special_call(expr) {
                Some((name, arguments)) => {
                    let arguments = self.terms(arguments)?;
                    self.call(name, arguments)
                }
                None => unsupported(format_args!("the expression {:.80}", expr.to_string())),
            },
        }
    }

    /// An array is NULL or not in either notation, as in `$1 IS NULL OR id = ANY($1)`.
    fn null_tested(&mut self, expr: &Expr) -> Result<String> {
        if let Expr::Value(value) = bare(expr)
            && let ast::Value::Placeholder(name) = &value.value
        {
            return Ok(format!("?{}", self.parameter_index(name)? + 1));
        }
        Ok(self.term(expr)?.sql)
    }

    fn value(&mut self, value: &ast::Value) -> Result<Term> {
        let unknown = |text: &str| match text.contains('\0') {
            true => rejected(state::BAD_ENCODING, "a string holds a NUL character"),
            false => Ok(Term::constant(text.into(), Kind::Unknown)),
        };
        match value {
            ast::Value::Null => Ok(Term::constant(Value::Null, Kind::Unknown)),
            ast::Value::Boolean(truth) => Ok(Term::constant((*truth).into(), Type::Bool)),
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::UnicodeStringLiteral(text) => unknown(text),
            ast::Value::DollarQuotedString(quoted) => unknown(&quoted.value),
            ast::Value::HexStringLiteral(digits) => {
                Ok(Term::new(format!("x{}", meshrow_schema::quote_text(digits)), Kind::Bits))
            }
            ast::Value::Placeholder(name) => {
                let at = self.parameter_index(name)?;
                self.array_uses.whole.insert(at);
                let kind = match self.parameters[at] {
                    Parameter::Exact(kind, _) => kind.into(),
                    Parameter::Unknown => Kind::Unknown,
                    Parameter::List(element, _) => {
                        element.array().map_or(Kind::Opaque, Kind::Known)
                    }
                    _ => Kind::Opaque,
                };
                let padding = Padding::of_parameter(self.parameters[at]);
                Ok(self.planned_parameter(at, Term::parameter(at, kind).padded(padding)))
            }
            _ => unsupported(format_args!("the constant {:.80}", value.to_string())),
        }
    }

    pub(super) fn parameter_index(&mut self, name: &str) -> Result<usize> {
        self.counts.variables += 1;
        let number = name.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
        match number.filter(|number| (1..=self.parameters.len()).contains(number)) {
            Some(number) => Ok(number - 1),
            None => rejected(state::SYNTAX, format!("syntax error at or near \"{name}\"")),
        }
    }

    /// `INTERVAL '3 days'` or `INTERVAL '3' DAY`.
    fn interval(&mut self, interval: &ast::Interval) -> Result<Term> {
        let ast::Interval {
            value,
            leading_field,
            leading_precision,
            last_field,
            fractional_seconds_precision,
        } = interval;
        let value = self.term(value)?;
        let is_plain =
            last_field.is_none() && leading_precision.or(*fractional_seconds_precision).is_none();
        let text = match (value.text().filter(|_| is_plain), leading_field) {
            (Some(text), None) => text.to_owned(),
            (Some(count), Some(unit)) if count.parse::<i64>().is_ok() => format!("{count} {unit}"),
            _ => return unsupported(format_args!("the form {:.80}", interval.to_string())),
        };
        self.convert(Term::constant(text.into(), Kind::Unknown), Type::Interval, Context::Explicit)
    }

    fn case(
        &mut self,
        subject: Option<&Expr>,
        arms: &[CaseWhen],
        rest: Option<&Expr>,
    ) -> Result<Term> {
        let (random_values, mark) = (self.counts.random_values, self.mark());
        let subject = subject.map(|it| self.term(it).and_then(|it| self.settle(it))).transpose()?;
        let has_constant_subject = self.is_constant_since(mark);
        if random_values != self.counts.random_values {
            return unsupported("a random value between CASE and WHEN");
        }
        let (mut tests, mut results) = (Vec::new(), Vec::new());
        for CaseWhen { condition, result } in arms {
            let (mark, mut is_null) = (self.mark(), false);
            let test = match &subject {
                Some(subject) => {
                    let value = self.term(condition)?;
                    is_null = subject.sql == "NULL" || value.sql == "NULL";
                    self.charge(subject.sql.len())?;
                    self.compare(subject.clone(), "=", value)?.sql
                }
                None => self.condition(condition)?,
            };
            let is_constant = is_null || has_constant_subject && self.is_constant_since(mark);
            let planned = if is_null { "NULL" } else { &test };
            results.push(self.guarded(|it| {
                it.guard(is_constant, planned, "IS 1");
                it.term(result)
            })?);
            self.guard(is_constant, planned, "IS NOT 1");
            tests.push(test);
        }
        // PostgreSQL looks at the type after `ELSE` first.
        let rest = self.terms(rest)?;
        let has_rest = rest.len();
        let mut results = self.unify(rest.into_iter().chain(results).collect())?;
        results.rotate_left(has_rest);
        let arm = |(at, result): (usize, &Term)| match tests.get(at) {
            Some(test) => format!("WHEN {test} THEN {} ", result.sql),
            None => format!("ELSE {} ", result.sql),
        };
        let arms: String = results.iter().enumerate().map(arm).collect();
        Ok(results[0].chosen_by(format!("(CASE {arms}END)")))
    }

    /// The name that PostgreSQL gives to the column of an expression that has just been translated.
    pub(super) fn label(&self, expr: &Expr) -> String {
        let whole =
            if let Expr::CompoundFieldAccess { root, .. } = bare(expr) { root } else { expr };
        let weak = || match bare(whole) {
            Expr::Cast { data_type, .. }
            | Expr::TypedString(ast::TypedString { data_type, .. }) => {
                if char_length(data_type).is_some() {
                    return Some("bpchar");
                }
                let is_varchar = data_type.to_string().to_ascii_lowercase().contains("char");
                let name = cast_target(data_type).ok()?.0.short_name();
                Some(if is_varchar && name == "text" { "varchar" } else { name })
            }
            Expr::Interval(_) => Some("interval"),
            Expr::Case { .. } => Some("case"),
            _ => None,
        };
        self.own_label(expr).unwrap_or_else(|| weak().unwrap_or("?column?").to_owned())
    }

    /// A name that lasts through casts.
    fn own_label(&self, mut expr: &Expr) -> Option<String> {
        while let Expr::Nested(inner)
        | Expr::Cast { expr: inner, .. }
        | Expr::Collate { expr: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } = expr
        {
            expr = inner;
        }
        match expr {
            Expr::Identifier(name) => folded(name).ok(),
            Expr::CompoundIdentifier(parts) => folded(parts.last()?).ok(),
            Expr::Function(function) => unqualified(&function.name, "pg_catalog").ok(),
            Expr::Array(_) => Some("array".to_owned()),
            Expr::CompoundFieldAccess { root, access_chain } => match &access_chain[..] {
                [.., ast::AccessExpr::Dot(name), _] => self.own_label(name),
                [ast::AccessExpr::Dot(name)] => self.own_label(name),
                _ => self.own_label(root),
            },
            Expr::Subquery(_) => Some(self.subquery_label.clone()),
            Expr::Exists { negated: false, .. } => Some("exists".to_owned()),
            Expr::Extract { .. } => Some("extract".to_owned()),
            Expr::Substring { substring_from: None, .. } => Some("substring".to_owned()),
            _ => special_call(expr).map(|(name, _)| name.to_owned()),
        }
    }
}

pub(super) fn negate(term: Term, negated: bool) -> Term {
    if negated { Term::new(format!("(NOT {})", term.sql), Type::Bool) } else { term }
}

fn number(digits: &str) -> Result<Term> {
    Ok(match digits.parse::<i64>() {
        Ok(small) if i32::try_from(small).is_ok() => Term::constant(small.into(), Type::Int4),
        Ok(large) => Term::constant(large.into(), Type::Int8),
        Err(_) => {
            let value = meshrow_values::parse(digits, Type::Numeric, &Default::default())?;
            Term::constant(value, Type::Numeric)
        }
    })
}

/// The function and arguments that a piece of syntax stands for.
fn special_call(expr: &Expr) -> Option<(&'static str, Vec<&Expr>)> {
    const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    Some(match expr {
        Expr::Ceil { expr, field } if *field == WHOLE => ("ceil", vec![expr]),
        Expr::Floor { expr, field } if *field == WHOLE => ("floor", vec![expr]),
        Expr::Position { expr, r#in } => ("position", vec![r#in, expr]),
        Expr::AtTimeZone { timestamp, time_zone } => ("timezone", vec![time_zone, timestamp]),
        Expr::Substring { expr, substring_from: Some(from), substring_for, shorthand, special }
            if *special || !shorthand =>
        {
            let arguments = [&**expr, from].into_iter().chain(substring_for.as_deref());
            (if *shorthand { "substr" } else { "substring" }, arguments.collect())
        }
        Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                Some(TrimWhereField::Both) | None => "btrim",
            };
            let characters =
                trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
            (name, [&**expr].into_iter().chain(characters).collect())
        }
        _ => return None,
    })
}
