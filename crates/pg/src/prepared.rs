//! A statement that is parsed, translated and perhaps described, ready to run many times.

use std::sync::Arc;

use meshrow_schema::lexer::Token;

use crate::catalog;
use crate::error::{Result, fail};
use crate::parameter::Parameter;
use crate::schema::Schema;
use crate::sql::{self, Command, Typer};
use crate::types::{Field, Type};

pub(crate) struct Prepared {
    pub command: Command,
    /// In SQLite's words.
    pub sql: String,
    pub parameters: Vec<Parameter>,
    /// How many of them the statement uses. A client may declare more.
    pub bound: usize,
    /// Absent unless the statement has been described.
    pub fields: Option<Arc<[Field]>>,
    /// The tables that it may read.
    pub reads: Vec<String>,
    /// The table that it writes.
    pub writes: Option<String>,
    /// It may store values that depend on stored rows.
    pub computes: bool,
    /// It says `OR ROLLBACK`, so its failure takes earlier statements with it.
    pub rolls_back: bool,
    /// The [`Schema::id`] that all this holds for.
    pub schema: u64,
}

impl Prepared {
    /// `tokens` are one statement of `source`.
    pub fn parse(source: &str, tokens: &[Token], schema: &Schema) -> Result<Self> {
        let command = Command::parse(tokens, &schema.catalog)?;
        let sql = match &command {
            Command::Read { .. } | Command::Write(_) | Command::Ddl(_) => {
                sql::translate(source, sql::without_locking(tokens))
            }
            Command::Catalog => catalog::translate(source, tokens),
            _ => String::new(),
        };
        Ok(Self {
            command,
            sql,
            parameters: Vec::new(),
            bound: 0,
            fields: None,
            reads: Vec::new(),
            writes: None,
            computes: false,
            rolls_back: false,
            schema: schema.id,
        })
    }

    /// Finds the types of its parameters and columns. `declared` are the types that the client gave.
    pub fn describe(mut self, tokens: &[Token], declared: &[u32], schema: &Schema) -> Result<Self> {
        let description = match &self.command {
            Command::Read { .. } | Command::Write(_) => schema.describe(&self.sql)?,
            Command::Catalog => catalog::describe(&self.sql)?,
            Command::Ddl(_) if !declared.is_empty() => {
                fail!(NOT_SUPPORTED, "a schema change takes no parameters")
            }
            other => {
                let field = |name: &str| Field { name: name.to_owned(), kind: Some(Type::Text) };
                self.fields = Some(other.column().map(field).into_iter().collect());
                self.set_parameters(declared, &vec![Some(Type::Text); other.parameter_count()]);
                return Ok(self);
            }
        };
        let tokens = sql::without_locking(tokens);
        let mut typer = Typer::new(tokens, &description, &schema.catalog, declared);
        self.set_parameters(declared, typer.parameters());
        self.fields = Some(typer.fields().into());
        self.reads = schema.catalog.named_in(tokens).0.iter().map(|it| it.name.clone()).collect();
        let has = |words: &[&str]| tokens.iter().any(|token| token.is_any(words));
        self.computes = self.command != Command::Write("DELETE")
            && has(&["SELECT", "WITH", "IN", "UPDATE", "REPLACE"]);
        self.rolls_back = has(&["ROLLBACK"]);
        self.writes = description.written;
        Ok(self)
    }

    fn set_parameters(&mut self, declared: &[u32], inferred: &[Option<Type>]) {
        let parameter = |at: usize| match (declared.get(at), inferred.get(at)) {
            (Some(&oid), _) if Type::of_oid(oid).is_some() => Parameter::Declared(oid),
            (_, Some(Some(kind))) => Parameter::Inferred(*kind),
            _ => Parameter::Unknown,
        };
        self.parameters = (0..declared.len().max(inferred.len())).map(parameter).collect();
        self.bound = inferred.len();
    }
}
