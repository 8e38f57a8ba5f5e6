//! Finds the arithmetic on constants that PostgreSQL does as it plans a statement.
//!
//! An error there fails the statement, even if no row needs the value. PostgreSQL skips what follows
//! a condition that turns out to be constant, and the unused parts of a subquery. So this leaves out
//! whatever it cannot be sure of.

use sqlparser::ast::{BinaryOperator, Expr};

use super::term::{Origin, Term};
use super::unqualified;
use crate::types::Type;

const ARITHMETIC: &[&str] = &["abs", "exp", "ln", "log", "mod", "power", "sqrt"];

#[derive(Default)]
pub(super) struct Folding {
    /// Those that have been translated, of the expressions that are still open.
    operands: Vec<Operand>,
    /// How many expressions are open.
    depth: usize,
    /// The next query is the statement itself.
    pub expects_query: bool,
    /// A column may come from a subquery or a view, and so be a constant.
    pub has_subquery: bool,
    /// In SQLite's dialect.
    pub constants: Vec<String>,
}

struct Operand {
    fate: Fate,
    /// PostgreSQL plans with the parameters' values, and one that is NULL can make all of it so.
    has_parameter: bool,
    constants: Vec<String>,
}

/// What planning makes of an expression.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// A number that is not NULL.
    Number,
    /// Any other constant that is not NULL, or a parameter.
    Literal,
    Variable,
    Unknown,
}

impl Folding {
    /// Gives what [`end_query`](Self::end_query) needs.
    pub fn begin_query(&mut self) -> Option<(usize, usize)> {
        let is_nested = !std::mem::take(&mut self.expects_query);
        self.has_subquery |= is_nested;
        is_nested.then_some((self.operands.len(), self.constants.len()))
    }

    pub fn end_query(&mut self, before: Option<(usize, usize)>) {
        if let Some((operands, constants)) = before {
            self.operands.truncate(operands);
            self.constants.truncate(constants);
        }
    }

    /// Gives the place of its first operand.
    pub fn begin_term(&mut self) -> usize {
        self.depth += 1;
        self.operands.len()
    }

    pub fn end_term(&mut self, first: usize, expr: &Expr, term: Option<&Term>) {
        self.depth -= 1;
        let operands = self.operands.split_off(first);
        let column = if self.has_subquery { Fate::Unknown } else { Fate::Variable };
        let Some(whole) = term.map(|term| Operand::of(expr, term, operands, column)) else {
            return;
        };
        match self.depth {
            0 => self.constants.extend(whole.constants),
            _ => self.operands.push(whole),
        }
    }
}

impl Operand {
    /// `column` is the fate of any column.
    fn of(expr: &Expr, term: &Term, mut operands: Vec<Self>, column: Fate) -> Self {
        let is_number = term.kind.known().is_some_and(Type::is_number);
        let count = |fate| operands.iter().filter(|it| it.fate == fate).count();
        let is_operation = is_operation(expr, operands.len());
        let has_parameter = matches!(term.origin, Origin::Parameter(_))
            || operands.iter().any(|it| it.has_parameter);
        let fate = match term.origin {
            Origin::Constant(_) if !term.not_null => Fate::Unknown,
            Origin::Constant(_) if is_number => Fate::Number,
            Origin::Constant(_) | Origin::Parameter(_) => Fate::Literal,
            _ if matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => column,
            _ if !is_operation || count(Fate::Unknown) > 0 => Fate::Unknown,
            _ if count(Fate::Variable) > 0 => Fate::Variable,
            _ if is_number && count(Fate::Number) == operands.len() => {
                return Self {
                    fate: Fate::Number,
                    has_parameter,
                    constants: vec![term.sql.clone()],
                };
            }
            _ => Fate::Unknown,
        };
        if !is_operation {
            operands.truncate(surely_planned(expr, &operands));
        }
        let constants = operands.into_iter().flat_map(|it| it.constants).collect();
        Self { fate, has_parameter, constants }
    }
}

/// Whether it needs each of its operands, and nothing else.
fn is_operation(expr: &Expr, operands: usize) -> bool {
    match expr {
        Expr::Nested(_) | Expr::Cast { .. } | Expr::UnaryOp { .. } => operands == 1,
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => false,
        Expr::BinaryOp { .. } => operands == 2,
        Expr::Function(call) => {
            unqualified(&call.name, "pg_catalog").is_ok_and(|it| ARITHMETIC.contains(&&*it))
        }
        _ => false,
    }
}

/// How many of the operands come before any that a constant could make needless.
fn surely_planned(expr: &Expr, operands: &[Operand]) -> usize {
    // Every other operand of such a `CASE` is a result, which decides nothing.
    let step = if matches!(expr, Expr::Case { operand: None, .. }) { 2 } else { 1 };
    let mut deciding = operands.iter().enumerate().step_by(step);
    // Only in a `CASE` does a NULL make anything needless.
    let is_case = matches!(expr, Expr::Case { .. });
    let may_decide = |it: &Operand| it.fate != Fate::Variable || is_case && it.has_parameter;
    deciding.find(|(_, it)| may_decide(it)).map_or(operands.len(), |(at, _)| at + 1)
}
