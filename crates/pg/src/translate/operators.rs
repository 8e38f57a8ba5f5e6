//! Arithmetic, concatenation and the JSON operators, chosen by the types of their operands.

use sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator};

use super::arrays::is_array;
use super::casts::{Context, opaque};
use super::term::{Kind, Origin, Term};
use super::{Result, Translator, rejected, unsupported};
use crate::types::Type;

/// How tightly PostgreSQL binds each kind of operator.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Is,
    Comparison,
    Like,
    Other,
    Sum,
    Product,
    Power,
    Zone,
    Sign,
    Cast,
}

pub(super) fn symbol(operator: &BinaryOperator) -> Option<&'static str> {
    listed(operator).map(|(symbol, _)| symbol)
}

fn listed(operator: &BinaryOperator) -> Option<(&'static str, Binding)> {
    use BinaryOperator::*;
    Some(match operator {
        Or => ("OR", Binding::Or),
        And => ("AND", Binding::And),
        Eq => ("=", Binding::Comparison),
        NotEq => ("<>", Binding::Comparison),
        Lt => ("<", Binding::Comparison),
        LtEq => ("<=", Binding::Comparison),
        Gt => (">", Binding::Comparison),
        GtEq => (">=", Binding::Comparison),
        StringConcat => ("||", Binding::Other),
        Arrow => ("->", Binding::Other),
        LongArrow => ("->>", Binding::Other),
        AtArrow => ("@>", Binding::Other),
        ArrowAt => ("<@", Binding::Other),
        Question => ("?", Binding::Other),
        QuestionPipe => ("?|", Binding::Other),
        QuestionAnd => ("?&", Binding::Other),
        HashArrow => ("#>", Binding::Other),
        HashLongArrow => ("#>>", Binding::Other),
        PGOverlap => ("&&", Binding::Other),
        BitwiseAnd => ("&", Binding::Other),
        BitwiseOr => ("|", Binding::Other),
        PGBitwiseShiftLeft => ("<<", Binding::Other),
        PGBitwiseShiftRight => (">>", Binding::Other),
        PGRegexMatch => ("~", Binding::Other),
        PGRegexIMatch => ("~*", Binding::Other),
        PGRegexNotMatch => ("!~", Binding::Other),
        PGRegexNotIMatch => ("!~*", Binding::Other),
        PGCustomBinaryOperator(_) => {
            let written = operator.to_string();
            let signs = ["~", "~*", "!~", "!~*", "=", "<>"];
            (
                signs.into_iter().find(|it| written == format!("OPERATOR(pg_catalog.{it})"))?,
                Binding::Other,
            )
        }
        Plus => ("+", Binding::Sum),
        Minus => ("-", Binding::Sum),
        Multiply => ("*", Binding::Product),
        Divide => ("/", Binding::Product),
        Modulo => ("%", Binding::Product),
        PGExp => ("^", Binding::Power),
        _ => return None,
    })
}

/// An operator's binding, and the operands that are exposed at its left and right ends.
fn shape(expr: &Expr) -> Option<(Binding, Option<&Expr>, Option<&Expr>)> {
    use Expr::*;
    Some(match expr {
        BinaryOp { left, op, right } => (listed(op)?.1, Some(left), Some(right)),
        UnaryOp { op: UnaryOperator::Not, expr } => (Binding::Not, None, Some(expr)),
        Exists { negated: true, .. } => (Binding::Not, None, Some(expr)),
        UnaryOp { expr, .. } => (Binding::Sign, None, Some(expr)),
        IsNull(it) | IsNotNull(it) | IsTrue(it) | IsNotTrue(it) | IsFalse(it) | IsNotFalse(it)
        | IsUnknown(it) | IsNotUnknown(it) => (Binding::Is, Some(it), None),
        IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => {
            (Binding::Is, Some(left), Some(right))
        }
        AnyOp { left, .. } | AllOp { left, .. } => (Binding::Comparison, Some(left), None),
        In { expr, .. } => (Binding::Like, Some(expr), None),
        Between { expr, high, .. } => (Binding::Like, Some(expr), Some(high)),
        Like { expr, pattern, escape_char, .. } | ILike { expr, pattern, escape_char, .. } => {
            (Binding::Like, Some(expr), Some(escape_char.as_ref().unwrap_or(pattern)))
        }
        AtTimeZone { timestamp, time_zone } => (Binding::Zone, Some(timestamp), Some(time_zone)),
        Cast { kind: CastKind::DoubleColon, expr, .. } => (Binding::Cast, Some(expr), None),
        _ => return None,
    })
}

/// The parser serves many dialects. Where it has grouped operators otherwise than PostgreSQL
/// would, the statement is refused.
pub(super) fn check_grouping(expr: &Expr) -> Result<()> {
    let Some((own, left, right)) = shape(expr) else { return Ok(()) };
    let is_loose_left = left.and_then(shape).is_some_and(|(it, _, end)| it < own && end.is_some());
    let is_loose_right =
        right.and_then(shape).is_some_and(|(it, start, _)| it <= own && start.is_some());
    match is_loose_left || is_loose_right {
        true => unsupported(format_args!("without more parentheses, {:.80}", expr.to_string())),
        false => Ok(()),
    }
}

/// Whether SQLite would group its operands otherwise: a test within a test, or arithmetic within
/// `||`, which binds tighter there.
pub(super) fn sqlite_regroups(expr: &Expr) -> bool {
    let Some((own, left, right)) = shape(expr) else { return false };
    let is_test = |binding| (Binding::Is..=Binding::Like).contains(&binding);
    let has_sign = |expr: &Expr, signs: &[&str]| match expr {
        Expr::BinaryOp { op, .. } => symbol(op).is_some_and(|it| signs.contains(&it)),
        _ => false,
    };
    left.into_iter().chain(right).any(|operand| {
        is_test(own) && shape(operand).is_some_and(|it| is_test(it.0))
            || has_sign(expr, &["||"])
                && has_sign(operand, &["+", "-", "*", "/", "%", "&", "|", "<<", ">>"])
    })
}

pub(super) fn no_operator<T>(left: &Term, sign: &str, right: &Term) -> Result<T> {
    let (left, right) = (left.kind.name(), right.kind.name());
    rejected("42883", format!("operator does not exist: {left} {sign} {right}"))
}

/// The type in which PostgreSQL compares or combines two numbers.
pub(super) fn wider(one: Type, other: Type) -> Type {
    match one.max(other) {
        Type::Float4 if one != other => Type::Float8,
        wider => wider,
    }
}

/// Whether it is taken where PostgreSQL wants an `integer`.
fn is_int(kind: Type) -> bool {
    kind.is_integer() && kind != Type::Int8
}

/// Whether it is the translation of `nullif(x, 0)`.
fn is_null_if_zero(sql: &str) -> bool {
    let parts = |zero| sql.strip_prefix("iif((")?.strip_suffix(')')?.split_once(zero);
    let mut all = [" = 0), NULL, ", " = (0.0)), NULL, "].into_iter().filter_map(parts);
    all.any(|(tested, value)| tested == value)
}

impl Translator<'_> {
    pub(super) fn operator(&mut self, left: Term, sign: &str, right: Term) -> Result<Term> {
        let (left, right) = (left.into_operand(), right.into_operand());
        if sign == "||" && (is_array(&left) || is_array(&right)) {
            return self.join_arrays(left, right);
        }
        if ["@>", "<@", "&&"].contains(&sign) && (is_array(&left) || is_array(&right)) {
            return self.compare_elements(left, sign, right);
        }
        if let Some(term) = self.on_document(&left, sign, &right)? {
            return Ok(term);
        }
        if left.kind.is_opaque() || right.kind.is_opaque() {
            return opaque();
        }
        if left.kind == Kind::Bits || right.kind == Kind::Bits {
            let is_blob = left.is(Type::Bytes) || right.is(Type::Bytes);
            return if is_blob { super::casts::blob() } else { unsupported("a bit string") };
        }
        match sign {
            "||" => self.concatenate(left, right),
            "->" | "->>" => self.json_member(left, sign, right),
            "~" | "~*" | "!~" | "!~*" => self.matches(left, sign, right),
            "<@" => self.operator(right, "@>", left),
            "@>" | "?" if left.is(Type::Jsonb) || sign == "@>" && right.is(Type::Jsonb) => {
                let (function, kind) = match sign {
                    "?" => ("pg_json_has", Type::Text),
                    _ => ("pg_json_contains", Type::Jsonb),
                };
                let (left, right) = (self.coerce(left, Type::Jsonb)?, self.coerce(right, kind)?);
                Ok(Term::new(format!("{function}({}, {})", left.sql, right.sql), Type::Bool))
            }
            "@>" | "?" | "?|" | "?&" | "&&" | "#>" | "#>>" => {
                unsupported(format_args!("the operator {sign} on these types"))
            }
            _ if left.is(Type::Jsonb) => unsupported(format_args!("the operator {sign} on jsonb")),
            _ => self.arithmetic(left, sign, right),
        }
    }

    fn arithmetic(&mut self, left: Term, sign: &str, right: Term) -> Result<Term> {
        use Type::{Date, Float8, Interval};
        // An operand without a type is first taken to be like the other.
        let guess = |other: Type| match sign {
            "+" if other.is_time() && other != Date => Interval,
            "*" | "/" if other == Interval => Float8,
            "^" if other != Type::Numeric => Float8,
            "<<" | ">>" => Type::Int4,
            _ => other,
        };
        let (one, other) = match (left.kind, right.kind) {
            (Kind::Known(one), Kind::Known(other)) => (one, other),
            (Kind::Known(one), Kind::Unknown) => (one, guess(one)),
            (Kind::Unknown, Kind::Known(other)) => (guess(other), other),
            (Kind::Unknown, Kind::Unknown) if sign == "^" => (Float8, Float8),
            _ => return no_operator(&left, sign, &right),
        };
        let is_nonzero = match &right.origin {
            Origin::Constant(_) => !["0", "(0.0)", "'0'"].contains(&&*right.sql),
            _ => is_null_if_zero(&right.sql),
        };
        self.counts.risks += usize::from(matches!(sign, "/" | "%") && !is_nonzero);
        let times = if sign == "-" { -1 } else { 1 };
        let mut operands = |to: Type, also: Type| {
            Ok::<_, super::Stop>(format!(
                "{}, {}",
                self.coerce(left.clone(), to)?.sql,
                self.coerce(right.clone(), also)?.sql
            ))
        };
        let (sql, kind) = match (one, sign, other) {
            (_, "<<" | ">>", _) if one.is_integer() && is_int(other) => {
                let (left, right) = (self.coerce(left, one)?.sql, self.coerce(right, other)?.sql);
                (format!("pg_arithmetic({left}, '{sign}', {right}, {})", one.oid()), one)
            }
            (_, "<<" | ">>", _) => return no_operator(&left, sign, &right),
            _ if one.is_number() && other.is_number() => {
                let kind = match (sign, wider(one, other)) {
                    ("^", Type::Numeric) => return unsupported("a power of a numeric"),
                    ("^", _) => Float8,
                    ("&" | "|", kind) if kind.is_integer() => {
                        let (left, right) = (self.coerce(left, kind)?, self.coerce(right, kind)?);
                        return Ok(Term::new(format!("({} {sign} {})", left.sql, right.sql), kind));
                    }
                    ("&" | "|", _) | ("%", Type::Float4 | Float8) => {
                        return no_operator(&left, sign, &right);
                    }
                    (_, kind) => kind,
                };
                let left = self.coerce(left, one).and_then(|it| self.coerce(it, kind))?;
                let right = self.coerce(right, other).and_then(|it| self.coerce(it, kind))?;
                let is_whole = left.is_whole && right.is_whole && sign != "/";
                let (left, right) = (left.sql, right.sql);
                let sql = format!("pg_arithmetic({left}, '{sign}', {right}, {})", kind.oid());
                return Ok(Term::new(sql, kind).whole_if(is_whole));
            }
            (Date, "+" | "-", _) if is_int(other) => {
                (format!("pg_add_days({} * {times})", operands(Date, other)?), Date)
            }
            (Date, "-", Date) => {
                (format!("pg_days_between({})", operands(Date, Date)?), Type::Int4)
            }
            (_, "-", _) if one.is_time() && other.is_time() => {
                let kind = one.max(other);
                (format!("pg_between({})", operands(kind, kind)?), Interval)
            }
            (_, "+" | "-", Interval) if one.is_time() => {
                let kind = one.max(Type::Timestamp);
                let operands = operands(kind, Interval)?;
                (format!("pg_add_to_time({operands}, {times}, {})", self.zone_for(kind)), kind)
            }
            (Interval, "+" | "-", Interval) => (
                format!("pg_add_to_interval({}, {times})", operands(Interval, Interval)?),
                Interval,
            ),
            (Interval, "*" | "/", _) if other.is_number() => {
                (format!("pg_scale_interval('{sign}', {})", operands(Interval, Float8)?), Interval)
            }
            (_, "+", Date) if is_int(one) => return self.arithmetic(right, sign, left),
            (Interval, "+", _) if other.is_time() => return self.arithmetic(right, sign, left),
            (_, "*", Interval) if one.is_number() => return self.arithmetic(right, sign, left),
            (Date, "+", Date) | (Type::Text | Type::Jsonb, "-", _)
                if left.kind == Kind::Unknown || one == Date =>
            {
                return unsupported(format_args!("{sign} on these types without a cast"));
            }
            _ => return no_operator(&left, sign, &right),
        };
        Ok(Term::new(sql, kind))
    }

    pub(super) fn signed(&mut self, term: Term, negative: bool) -> Result<Term> {
        match term.kind {
            Kind::Known(kind) if kind.is_number() && !negative => {
                Ok(term.chosen_by(term.sql.clone()))
            }
            Kind::Known(kind) if kind.is_number() => {
                let minus_one = Term::constant((-1).into(), Type::Int2);
                let minus_one = self.coerce(minus_one, kind)?;
                self.arithmetic(term, "*", minus_one)
            }
            Kind::Known(Type::Interval) if negative => {
                Ok(Term::new(format!("pg_add_to_interval('0', {}, -1)", term.sql), Type::Interval))
            }
            Kind::Unknown | Kind::Opaque | Kind::Known(Type::Time) => {
                unsupported("a sign before a value of this type")
            }
            _ => rejected("42883", format!("operator does not exist: - {}", term.kind.name())),
        }
    }

    fn concatenate(&mut self, left: Term, right: Term) -> Result<Term> {
        let fits = |term: &Term, kind| term.is(kind) || term.kind == Kind::Unknown;
        let are =
            |kind| fits(&left, kind) && fits(&right, kind) && (left.is(kind) || right.is(kind));
        if are(Type::Jsonb) {
            return unsupported("the operator || on jsonb");
        }
        let kind = if are(Type::Bytes) { Type::Bytes } else { Type::Text };
        if !fits(&left, kind) && !fits(&right, kind) {
            return no_operator(&left, "||", &right);
        }
        let left = self.convert(left, kind, Context::Explicit)?.sql;
        let right = self.convert(right, kind, Context::Explicit)?.sql;
        if kind == Type::Bytes {
            self.differs(|| "|| on bytea".into());
        }
        let sql = format!("({left} || {right})");
        Ok(Term::new(if kind == Type::Bytes { format!("CAST({sql} AS BLOB)") } else { sql }, kind))
    }

    fn json_member(&mut self, document: Term, sign: &str, step: Term) -> Result<Term> {
        let step = self.settle(step)?;
        let is_step = step.kind.known().is_some_and(|it| is_int(it) || it == Type::Text);
        let Some(kind) = document.kind.known().filter(|it| it.is_json() && is_step) else {
            return no_operator(&document, sign, &step);
        };
        if let Some(path) = step.text().filter(|it| it.starts_with("$.") || it.starts_with("$[")) {
            return rejected(
                crate::error::state::NOT_SUPPORTED,
                format!(
                    "PostgreSQL would take '{path}' after {sign} as one key: give each key its own ->"
                ),
            );
        }
        let member = format!("pg_json_get({}, {}, {})", document.sql, step.sql, kind.oid());
        Ok(match sign {
            "->" => Term::new(member, kind),
            _ => Term::new(format!("pg_json_text({member})"), Type::Text),
        })
    }
}
