//! Functions and operators that make JSON out of values, or change a `jsonb`.

use super::casts::Context;
use super::functions::signature;
use super::term::{Kind, Origin, Term};
use super::{Result, Translator, unsupported};
use crate::types::Type;

const TEXTS: Type = Type::Array(&Type::Text);

impl Translator<'_> {
    /// NULL stays NULL.
    fn as_json(&mut self, value: Term) -> Result<String> {
        let is_open = value.kind == Kind::Unknown && matches!(value.origin, Origin::Parameter(_));
        let value = self.settle(value)?.with_spaces();
        match value.kind.known().filter(|it| !it.is_reference() && !is_open && !self.is_stored) {
            Some(kind) => {
                Ok(format!("pg_json_of({}, {}, {})", value.sql, kind.oid(), self.zone_for(kind)))
            }
            None => unsupported("making JSON of this value, or in this place,"),
        }
    }

    fn json_item(&mut self, value: &Term) -> Result<String> {
        Ok(format!("coalesce({}, 'null')", self.as_json(value.clone())?))
    }

    /// The result of the function of this name, whose text is `sql`.
    fn document(&mut self, name: &str, sql: String) -> Result<Term> {
        let kind = if name.contains("jsonb") { Type::Jsonb } else { Type::Json };
        self.convert(Term::new(sql, Type::Json), kind, Context::Explicit)
    }

    /// Nothing, if this is no such function.
    pub(super) fn document_call(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        let joined = |open: char, items: Vec<String>, close: char| {
            let pieces = items.join(", ', ', ") + if items.is_empty() { "" } else { ", " };
            format!("concat('{open}', {pieces}'{close}')")
        };
        let sql = match (name, arguments) {
            _ if self.is_stored || arguments.len() > 100 => return Ok(None),
            ("to_json" | "to_jsonb", [value]) if value.kind != Kind::Unknown => {
                self.as_json(value.clone())?
            }
            ("json_build_array" | "jsonb_build_array", _) => {
                let items = arguments.iter().map(|it| self.json_item(it)).collect::<Result<_>>()?;
                joined('[', items, ']')
            }
            ("json_build_object" | "jsonb_build_object", _) => {
                let (pairs, []) = arguments.as_chunks() else { return Ok(None) };
                let member = |[key, value]: &[Term; 2]| {
                    if key.kind != Kind::Unknown && !key.kind.known().is_some_and(Type::is_text) {
                        return unsupported(signature(name, arguments));
                    }
                    let (key, value) = (self.as_json(key.clone())?, self.json_item(value)?);
                    Ok(format!("coalesce({key}, pg_refuse('a key is NULL')), ' : ', {value}"))
                };
                joined('{', pairs.iter().map(member).collect::<Result<_>>()?, '}')
            }
            ("jsonb_set", [document, path, value, creates @ ..]) if creates.len() <= 1 => {
                let document = self.coerce(document.clone(), Type::Jsonb)?.sql;
                let (path, value) =
                    (self.keys(path.clone(), false)?, self.coerce(value.clone(), Type::Jsonb)?.sql);
                let creates =
                    creates.first().cloned().unwrap_or(Term::constant(1.into(), Type::Bool));
                let creates = self.coerce(creates, Type::Bool)?.sql;
                let sql = format!("pg_json_set({document}, {path}, {value}, {creates})");
                return Ok(Some(Term::new(sql, Type::Jsonb)));
            }
            _ => return Ok(None),
        };
        self.document(name, sql).map(Some)
    }

    /// `join` writes the aggregate that puts commas between the texts of an expression.
    pub(super) fn json_agg(
        &mut self,
        name: &str,
        value: &Term,
        join: impl Fn(&str) -> String,
    ) -> Result<Term> {
        // PostgreSQL starts a line before each array.
        if value.kind.known().is_none_or(|it| it.element().is_some()) {
            return unsupported(signature(name, std::slice::from_ref(value)));
        }
        let items = join(&self.json_item(value)?);
        self.document(name, format!("('[' || {items} || ']')"))
    }

    /// What the aggregate of this name gives for the elements of an array of text.
    pub(super) fn json_of_texts(&mut self, name: &str, array: Term) -> Result<Term> {
        // Like the aggregate, `jsonb` has a space after each comma.
        let compact = self.as_json(array)?;
        let spaced = self.document("jsonb", compact)?;
        self.document(name, spaced.sql)
    }

    /// An array of keys, as a list.
    fn keys(&mut self, keys: Term, is_flattened: bool) -> Result<String> {
        let keys = self.coerce(keys, TEXTS)?;
        Ok(self.list_of(&keys, is_flattened)?.sql)
    }

    /// Nothing, if this is no such operator.
    pub(super) fn on_document(
        &mut self,
        left: &Term,
        sign: &str,
        right: &Term,
    ) -> Result<Option<Term>> {
        let is = |it: &Term, kind| it.is(kind) || it.kind == Kind::Unknown;
        let (sql, kind) = match (left.kind.known(), sign) {
            _ if self.is_stored => return Ok(None),
            (Some(kind @ (Type::Json | Type::Jsonb)), "#>" | "#>>") => {
                let sql =
                    format!("pg_json_path({}, {})", left.sql, self.keys(right.clone(), true)?);
                if sign == "#>" {
                    (sql, kind)
                } else {
                    (format!("pg_json_text({sql})"), Type::Text)
                }
            }
            (Some(Type::Jsonb), "?|" | "?&") => {
                let (keys, needs_all) = (self.keys(right.clone(), true)?, u8::from(sign == "?&"));
                (format!("pg_json_has_keys({}, {keys}, {needs_all})", left.sql), Type::Bool)
            }
            (Some(Type::Jsonb), "-") if is(right, Type::Text) => {
                let key = self.coerce(right.clone(), Type::Text)?.sql;
                (format!("pg_json_delete({}, {key})", left.sql), Type::Jsonb)
            }
            (_, "||")
                if left.is(Type::Jsonb) && is(right, Type::Jsonb)
                    || left.kind == Kind::Unknown && right.is(Type::Jsonb) =>
            {
                let (left, right) = (
                    self.coerce(left.clone(), Type::Jsonb)?,
                    self.coerce(right.clone(), Type::Jsonb)?,
                );
                (format!("pg_json_merge({}, {})", left.sql, right.sql), Type::Jsonb)
            }
            _ => return Ok(None),
        };
        Ok(Some(Term::new(sql, kind)))
    }
}
