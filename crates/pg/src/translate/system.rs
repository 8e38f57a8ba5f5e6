//! The tables, views and functions of PostgreSQL's [`catalog`], as a query names them.

use std::mem::take;

use meshrow_schema::quote;
use sqlparser::ast::{Expr, ObjectName, Statement};

use super::expressions::deeper;
use super::functions::{fits, signature};
use super::scope::{Column, Relation, columns_of};
use super::term::{Kind, Origin, Term};
use super::{Result, Translator, folded, parser, unqualified, unsupported};
use crate::catalog::{self, Definition};
use crate::types::Type;

impl Translator<'_> {
    /// The catalog is a database of its own.
    fn check_in_catalog(&self, what: &str) -> Result<()> {
        match self.in_catalog {
            true => Ok(()),
            false => unsupported(format_args!("{what}, except in a SELECT of the catalog alone,")),
        }
    }

    /// Nothing, if this is no name of the catalog's.
    pub(super) fn system_relation(
        &mut self,
        full: &ObjectName,
        alias: &str,
    ) -> Result<Option<(String, Relation)>> {
        let parts = full.0.iter().filter_map(|it| it.as_ident()).map(folded);
        let (schema, name) = match &parts.collect::<Result<Vec<_>>>()?[..] {
            [name] if self.in_catalog && name.starts_with("pg_") => ("pg_catalog", name.clone()),
            [schema, name] if let Some(&own) = catalog::SCHEMAS.iter().find(|it| *it == schema) => {
                (own, name.clone())
            }
            _ => return Ok(None),
        };
        self.check_in_catalog(&name)?;
        let (sql, columns) = match catalog::definition(schema, &name) {
            None => return unsupported(format_args!("the catalog's table {name}")),
            Some(Definition::Table(table)) => {
                let column = |(name, kind): &(&str, Type)| {
                    let term = Term::new(format!("{alias}.{}", quote(name)), *kind);
                    Column::new((*name).to_owned(), Term { origin: Origin::Column, ..term })
                };
                (quote(&name), table.columns.iter().map(column).collect())
            }
            Some(Definition::View(source, query)) => {
                let outer = (take(&mut self.scopes), take(&mut self.with_queries));
                let select = deeper(|| {
                    parser::with_statement(source, query, |statement, _| match statement {
                        Statement::Query(query) => self.table_query(query),
                        _ => unsupported("this view"),
                    })
                })?;
                (self.scopes, self.with_queries) = outer;
                (format!("({})", select.render()), columns_of(alias, &select.columns))
            }
        };
        Ok(Some((sql, Relation { name, columns, schema: Some(schema), key: Vec::new() })))
    }

    /// Nothing, if this is no function of the catalog's.
    pub(super) fn system_call(&mut self, name: &str, arguments: &[Term]) -> Result<Option<Term>> {
        if let ("format", [form, values @ ..], true) = (name, arguments, self.in_catalog) {
            let form = self.coerce(form.clone(), Type::Text)?;
            let texts = self.printed([&[form], values].concat())?;
            return Ok(Some(Term::new(format!("pg_format({texts})"), Type::Text)));
        }
        let mut forms = catalog::functions_called(name).peekable();
        if forms.peek().is_none() {
            return Ok(None);
        }
        self.check_in_catalog(name)?;
        let Some((number, wanted, kind)) = forms.find(|(_, wanted, _)| {
            wanted.len() == arguments.len()
                && arguments.iter().zip(*wanted).all(|(it, &to)| fits(it, to))
        }) else {
            return unsupported(signature(name, arguments));
        };
        let mut sql = format!("pg_catalog_call({number}");
        for (term, &to) in arguments.iter().zip(wanted) {
            sql = sql + ", " + &self.coerce(term.clone(), to)?.sql;
        }
        Ok(Some(Term::new(sql + ")", kind)))
    }

    /// `psql` asks for sizes in this way. They are not known, so any other way is refused.
    pub(super) fn shown_size(&mut self, size: &Expr) -> Result<Term> {
        self.check_in_catalog("pg_size_pretty")?;
        match size {
            Expr::Function(it)
                if ["pg_table_size", "pg_database_size"]
                    .contains(&&*unqualified(&it.name, "pg_catalog")?) =>
            {
                Ok(Term::constant("unknown".into(), Type::Text))
            }
            _ => unsupported("the size of a table or an index"),
        }
    }

    /// `~` and its like.
    pub(super) fn matches(&mut self, text: Term, sign: &str, pattern: Term) -> Result<Term> {
        self.check_in_catalog(&format!("the operator {sign}"))?;
        let (text, pattern) =
            (self.coerce(text, Type::Text)?.sql, self.coerce(pattern, Type::Text)?.sql);
        let (not, folds) =
            (if sign.starts_with('!') { "NOT " } else { "" }, u8::from(sign.ends_with('*')));
        Ok(Term::new(format!("({not}pg_matches({pattern}, {text}, {folds}))"), Type::Bool))
    }

    /// A cast between text and `regclass` or its like.
    pub(super) fn look_up(&mut self, term: &Term, from: Type, to: Type) -> Result<Term> {
        let (function, kind) =
            if to.is_reference() { ("pg_oid_of", to) } else { ("pg_name_of", from) };
        self.check_in_catalog(kind.name())?;
        Ok(Term::new(format!("{function}({}, {})", term.sql, kind.oid()), to))
    }

    pub(super) fn collate(&mut self, value: &Expr, collation: &ObjectName) -> Result<Term> {
        let (term, name) = (self.term(value)?, unqualified(collation, "pg_catalog")?);
        let is_text = term.kind == Kind::Unknown || term.kind.known().is_some_and(Type::is_text);
        match is_text && ["default", "C"].contains(&&*name) {
            true => self.check_in_catalog("COLLATE").map(|()| term),
            false => unsupported(format_args!("COLLATE {collation} here")),
        }
    }
}
