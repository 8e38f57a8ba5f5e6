//! Arrays, which are held in PostgreSQL's notation. To be taken apart or put together, one becomes a
//! *list*: a JSON array with the text of each element.
//!
//! An array parameter after `ANY` reaches SQLite as a list already.

use std::collections::BTreeSet;

use sqlparser::ast::{AccessExpr, Expr, Query, Subscript};

use super::casts::Context;
use super::comparisons::check_comparable;
use super::functions::signature;
use super::padding::Padding;
use super::term::{Kind, Origin, Term};
use super::{Result, Translator, rejected, unsupported};
use crate::error::state;
use crate::parameter::Parameter;
use crate::types::Type;

/// Parameters, counted from 0.
#[derive(Default)]
pub(super) struct ArrayUses {
    /// Those after `ANY` or `ALL`.
    pub listed: BTreeSet<usize>,
    /// Those whose whole value is used.
    pub whole: BTreeSet<usize>,
}

impl ArrayUses {
    pub fn settle(&self, parameters: &mut [Parameter]) -> Result<()> {
        for &at in &self.whole {
            if self.listed.contains(&at) {
                return unsupported(format_args!(
                    "using ${} both after ANY and as a value",
                    at + 1
                ));
            }
            if let Parameter::List(element, oid) = parameters[at] {
                parameters[at] = element
                    .array()
                    .map_or(Parameter::Declared(oid), |it| Parameter::Exact(it, oid));
            }
        }
        Ok(())
    }
}

pub(super) struct List {
    pub sql: String,
    pub element: Type,
    /// That of the elements.
    pub padding: Padding,
    /// The subscript of the first element.
    pub first: i32,
}

impl List {
    /// The element whose text this gives.
    pub fn read(&self, text: &str) -> Term {
        Term::new(format!("pg_cast_any({text}, {}, 'UTC')", self.element.oid()), self.element)
            .padded(self.padding)
    }

    /// NULL if it is empty.
    pub fn last(&self) -> String {
        format!("(nullif(json_array_length({}), 0) + {})", self.sql, self.first - 1)
    }
}

fn array_from(list: &str, kind: Type) -> Term {
    Term::new(format!("pg_json_to_array({list}, {})", kind.oid()), kind)
}

/// For a function that parses the array, and so needs no stored form.
fn any_spelling(array: &Term) -> &str {
    if let Origin::Irregular { stored, .. } = &array.origin { stored } else { &array.sql }
}

pub(super) fn is_array(term: &Term) -> bool {
    term.kind.known().and_then(Type::element).is_some()
}

impl Translator<'_> {
    /// SQLite runs the schema's SQL, and would read a subscript as an alias.
    fn check_not_stored(&self) -> Result<()> {
        if self.is_stored { unsupported("computing with an array") } else { Ok(()) }
    }

    /// An array of several dimensions is refused, unless it `is_flattened`.
    pub(super) fn list_of(&mut self, array: &Term, is_flattened: bool) -> Result<List> {
        self.check_not_stored()?;
        let kind = array.kind.known();
        let Some((kind, element)) = kind.zip(kind.and_then(Type::element)) else {
            return unsupported(format_args!("a value of type {} as an array", array.kind.name()));
        };
        let sql = format!(
            "pg_json_of_array({}, {}, {})",
            any_spelling(array),
            kind.oid(),
            u8::from(is_flattened)
        );
        Ok(List {
            sql,
            element,
            padding: array.padding.of_element(),
            first: matches!(kind, Type::Array(_)).into(),
        })
    }

    /// The text of an element, and the type of an array of such.
    fn as_element(&mut self, term: Term) -> Result<(String, Type)> {
        self.check_not_stored()?;
        let term = self.settle(term)?;
        match term.kind.known().and_then(|kind| Some((kind.oid(), kind.array()?))) {
            Some((oid, array)) => Ok((format!("pg_cast({}, {oid}, 25, 'UTC')", term.sql), array)),
            None => unsupported(format_args!("an array of type {}", term.kind.name())),
        }
    }

    /// What stands in `ARRAY[…]`. An array there would not be an element, but a further dimension.
    pub(super) fn array_items(&mut self, items: &[Expr]) -> Result<Vec<Term>> {
        let items = self.terms(items)?;
        if items.iter().any(is_array) { unsupported("an array inside ARRAY[]") } else { Ok(items) }
    }

    /// `ARRAY[…]`. A cast around it gives the type of its elements.
    pub(super) fn array(&mut self, items: &[Expr], cast: Option<Type>) -> Result<Term> {
        let items = self.array_items(items)?;
        let items = match cast.and_then(Type::element) {
            Some(to) => {
                items.into_iter().map(|it| self.convert(it, to, Context::Explicit)).collect()
            }
            None => self.unify(items),
        }?;
        let padding = Padding::common(&items).of_array();
        let elements = items.into_iter().map(|it| self.as_element(it));
        let (texts, kinds): (Vec<_>, Vec<_>) = elements.collect::<Result<_>>()?;
        self.check_not_stored()?;
        match kinds.first().copied().or(cast) {
            Some(kind) => {
                Ok(array_from(&format!("json_array({})", texts.join(", ")), kind).padded(padding))
            }
            None => rejected("42P18", "cannot determine type of empty array"),
        }
    }

    /// `ARRAY(SELECT …)`.
    pub(super) fn array_of_query(&mut self, query: &Query) -> Result<Term> {
        let select = self.table_query(query)?;
        let select = self.wrap(select);
        let [column] = &select.columns[..] else {
            return rejected(state::SYNTAX, "subquery must return only one column");
        };
        let (text, kind) = self.as_element(column.term.clone())?;
        Ok(array_from(&format!("(SELECT json_group_array({text}){})", select.tail), kind)
            .padded(column.term.padding.of_array()))
    }

    /// `call` writes an aggregate's call, with its clauses.
    pub(super) fn array_agg(
        &mut self,
        value: Term,
        keeps_collation: bool,
        call: impl Fn(&str, &str) -> String,
    ) -> Result<Term> {
        let (text, kind) = self.as_element(value.clone())?;
        let padding = value.padding.of_array();
        let text = if keeps_collation { value.sql } else { text };
        Ok(array_from(
            &format!("nullif({} COLLATE BINARY, '[]')", call("json_group_array", &text)),
            kind,
        )
        .padded(padding))
    }

    /// `a[1]` or `t.a[1]`.
    pub(super) fn subscript(&mut self, root: &Expr, steps: &[AccessExpr]) -> Result<Term> {
        let Some((AccessExpr::Subscript(Subscript::Index { index }), names)) = steps.split_last()
        else {
            return match root {
                Expr::Nested(row) => super::sets::field(&self.term(row)?, steps),
                _ => unsupported("a slice of an array, or a field of a value,"),
            };
        };
        let name = |part: Option<&Expr>| match part {
            Some(Expr::Identifier(name)) => Ok(name.clone()),
            _ => unsupported("this subscript"),
        };
        let array = match names {
            [] => self.term(root)?,
            _ => {
                let names = names
                    .iter()
                    .map(|it| if let AccessExpr::Dot(it) = it { Some(it) } else { None });
                self.column(
                    &[Some(root)].into_iter().chain(names).map(name).collect::<Result<Vec<_>>>()?,
                )?
            }
        };
        let (list, index) = (self.list_of(&array, false)?, self.term(index)?);
        let index = self.convert(index, Type::Int4, Context::Assignment)?.sql;
        // SQLite would count a negative one from the end.
        Ok(list.read(&format!("{} ->> nullif(max({index} - {}, -1), -1)", list.sql, list.first)))
    }

    /// `= ANY` of an array that is computed or stored.
    pub(super) fn is_element(&mut self, subject: Term, array: &Term) -> Result<Term> {
        let list = self.list_of(array, true)?;
        let alias = self.alias();
        let (subject, element) = self.pair(subject, "=", list.read(&format!("{alias}.value")))?;
        check_comparable(&subject)?;
        let (subject, element) = (subject.collated(), element.collated());
        // Unlike an empty array, a NULL one gives NULL.
        let elements = format!("json_each(coalesce({}, '[null]')) AS {alias}", list.sql);
        Ok(Term::new(format!("({subject} IN (SELECT {element} FROM {elements}))"), Type::Bool))
    }

    /// `@>`, `<@` and `&&`.
    pub(super) fn compare_elements(&mut self, left: Term, sign: &str, right: Term) -> Result<Term> {
        if left.kind != right.kind && left.kind != Kind::Unknown && right.kind != Kind::Unknown {
            return unsupported(format_args!("{sign} of values whose types differ"));
        }
        self.check_same_arrays(&left, &right)?;
        let mut sides = self.unify(vec![left, right])?;
        check_comparable(&sides[0])?;
        if sign == "<@" {
            sides.reverse();
        }
        self.check_not_stored()?;
        let (whole, part) = (any_spelling(&sides[0]), any_spelling(&sides[1]));
        let (oid, needs_all) = (sides[0].kind.known().map_or(0, Type::oid), u8::from(sign != "&&"));
        Ok(Term::new(format!("pg_json_among({whole}, {part}, {oid}, {needs_all})"), Type::Bool))
    }

    /// An array of just this value, to be joined to `other`.
    fn alone(&mut self, value: Term, other: &Term) -> Result<Term> {
        let element = match (other.kind, value.kind.known()) {
            (Kind::Known(Type::Array(&it)), own) if own.is_none_or(|own| own == it) => it,
            (Kind::Known(Type::Array(&it)), Some(own)) if own.is_integer() && own < it => it,
            _ => return unsupported("joining an array and a value of another type"),
        };
        let value = self.coerce(value, element)?;
        let (text, kind) = self.as_element(value)?;
        Ok(array_from(&format!("json_array({text})"), kind).padded(other.padding))
    }

    /// `||` of two arrays, or of an array and an element.
    pub(super) fn join_arrays(&mut self, left: Term, right: Term) -> Result<Term> {
        let is_whole = |it: &Term| matches!(it.kind, Kind::Unknown | Kind::Known(Type::Array(_)));
        let left = if is_whole(&left) { left } else { self.alone(left, &right)? };
        let right = if is_whole(&right) { right } else { self.alone(right, &left)? };
        let sides = self.unify(vec![left, right])?;
        let (left, right) = (self.list_of(&sides[0], false)?, self.list_of(&sides[1], false)?);
        let both = format!(
            "pg_json_chain(coalesce({}, 'null'), coalesce({}, 'null'))",
            left.sql, right.sql
        );
        Ok(array_from(&both, sides[0].kind.known().expect("it has a list"))
            .padded(sides[0].padding))
    }

    /// Nothing, if this is no function of an array.
    pub(super) fn array_call(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        let Some((array, rest)) = arguments.split_first().filter(|it| is_array(it.0)) else {
            return Ok(None);
        };
        if !name.starts_with("array_") && name != "cardinality" {
            return Ok(None);
        }
        match (name, rest) {
            ("array_append", [value]) => {
                let value = self.alone(value.clone(), array)?;
                return self.join_arrays(array.clone(), value).map(Some);
            }
            ("array_cat", [other]) if is_array(other) || other.kind == Kind::Unknown => {
                return self.join_arrays(array.clone(), other.clone()).map(Some);
            }
            ("array_remove", [value]) => {
                check_comparable(array)?;
                let value = self.alone(value.clone(), array)?;
                let (all, unwanted) = (self.list_of(array, false)?, self.list_of(&value, false)?);
                let rest = format!("pg_json_without({}, {})", all.sql, unwanted.sql);
                return Ok(Some(
                    array_from(&rest, value.kind.known().expect("it has a list"))
                        .padded(array.padding),
                ));
            }
            _ => {}
        }
        let list = self.list_of(array, matches!(name, "cardinality" | "array_to_string"))?;
        let count = format!("json_array_length({})", list.sql);
        let sql = match (name, rest) {
            ("cardinality", []) => count,
            ("array_length" | "array_lower" | "array_upper", [dimension]) => {
                let value = match name {
                    "array_length" => format!("nullif({count}, 0)"),
                    "array_lower" => format!("iif({count}, {}, NULL)", list.first),
                    _ => list.last(),
                };
                format!(
                    "iif({} = 1, {value}, NULL)",
                    self.coerce(dimension.clone(), Type::Int4)?.sql
                )
            }
            ("array_position", [wanted]) => {
                check_comparable(array)?;
                let wanted = self.coerce(wanted.clone(), list.element)?;
                // An array spells some values otherwise than their text, such as `t` for `true`.
                let (text, kind) = self.as_element(wanted)?;
                let wanted =
                    self.list_of(&array_from(&format!("json_array({text})"), kind), false)?;
                format!("(pg_json_position({}, {}) + {})", list.sql, wanted.sql, list.first)
            }
            ("array_to_string", [separator]) => {
                let separator = self.coerce(separator.clone(), Type::Text)?.sql;
                return Ok(Some(Term::new(
                    format!("pg_json_join({}, {separator})", list.sql),
                    Type::Text,
                )));
            }
            _ => return unsupported(signature(name, arguments)),
        };
        Ok(Some(Term::new(sql, Type::Int4)))
    }
}
