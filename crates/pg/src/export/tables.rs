//! One table as PostgreSQL gets it: its columns, defaults, checks and indexes.

use std::sync::Arc;

use anyhow::ensure;
use meshrow_schema::lexer::{Kind, Token, calls, closing, items, outermost, render, tokenize};
use meshrow_schema::{Column, Index, RANDOM_UUID, Table, TableText, postgres_mark, quote};
use rusqlite::Connection;

use super::columns::Survey;
use super::spelling::{Names, Spellings};
use super::trials;
use crate::names;
use crate::prepared::Request;
use crate::schema::Schema;
use crate::sql::check_stored;
use crate::translate::{Described, column_type, needs_mark};
use crate::types::Type;

const MAX_COLUMNS: usize = 1600;
const MAX_INDEX_COLUMNS: usize = 32;
/// PostgreSQL refuses an index entry of 2,704 bytes. Each value takes a few more than its length.
const MAX_INDEX_BYTES: usize = 2400;

pub(super) struct Exported<'t> {
    pub table: &'t Table,
    pub name: String,
    pub columns: Vec<Field<'t>>,
}

pub(super) struct Field<'t> {
    pub column: &'t Column,
    pub name: String,
    pub survey: Survey,
    has_collation: bool,
    /// The expression by which PostgreSQL is to compute it.
    pub generation: Option<String>,
}

impl Field<'_> {
    /// How to read it from the file.
    pub fn source(&self) -> String {
        let name = quote(&self.column.name);
        match column_type(&self.column.declared_type).is_some_and(Type::is_json) {
            true => format!(
                "iif(typeof({name}) = 'blob' AND json_valid({name}, 8), json({name}), {name})"
            ),
            false => name,
        }
    }

    /// Whether an expression with these tokens can do with it what SQLite does.
    pub fn serves(&self, tokens: &[Token]) -> bool {
        let is_number =
            |it: &Token| it.kind == Kind::String && it.unquoted().trim().parse::<f64>().is_ok();
        !self.has_collation
            && self.survey.keeps_meaning()
            && (self.survey.is_as_declared() || !tokens.iter().any(is_number))
    }

    fn default(&self, sql: &str) -> Option<String> {
        let (tokens, kind) = (tokenize(sql), self.survey.kind());
        let is = |other: &str| {
            tokens
                .iter()
                .map(|it| it.text.to_ascii_lowercase())
                .eq(tokenize(other).iter().map(|it| it.text.to_ascii_lowercase()))
        };
        let own = match kind {
            _ if calls(&tokens).next().is_none() => {
                return self.survey.literal(&crate::catalog::value_of(sql).ok()?);
            }
            Type::Uuid | Type::Text if is(&RANDOM_UUID[1..RANDOM_UUID.len() - 1]) => {
                "gen_random_uuid()"
            }
            Type::Text if is("lower(hex(randomblob(16)))") => "md5(gen_random_uuid()::text)",
            Type::Text if is("CURRENT_TIMESTAMP") || is("datetime('now')") => {
                "to_char(now() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS')"
            }
            _ if kind.is_time() && (is("CURRENT_TIMESTAMP") || is("datetime('now')")) => "now()",
            Type::Date | Type::Text if is("CURRENT_DATE") => "CURRENT_DATE",
            Type::Int8 if is("unixepoch()") => "floor(extract(epoch FROM now()))",
            _ => return None,
        };
        Some(own.to_owned())
    }
}

impl<'t> Exported<'t> {
    /// Reads all of the table's values.
    pub fn survey(
        table: &'t Table,
        name: String,
        schema: &Schema,
        file: &Connection,
    ) -> anyhow::Result<Self> {
        ensure!(
            table.columns.len() <= MAX_COLUMNS,
            "PostgreSQL takes {MAX_COLUMNS} columns at most"
        );
        let mut names = Names::new(table.columns.iter().map(|it| &it.name));
        let texts = TableText::of(&table.sql).map(|it| it.columns).unwrap_or_default();
        let regular = table.regular_columns();
        let field = |(at, (column, described)): (usize, (&'t Column, Described))| {
            // PostgreSQL cannot index `json`.
            let is_typed = |it: Type| it != Type::Json || !table.is_key(column.id);
            let declared = column_type(&column.declared_type).is_some_and(is_typed);
            let collation = texts.get(at).and_then(|it| it.collation.as_ref());
            Field {
                column,
                name: names.of(&column.name),
                survey: Survey::new(
                    declared.then_some(described),
                    regular.iter().any(|it| it.0 == column),
                    table.is_key(column.id),
                ),
                has_collation: collation.is_some_and(|it| !it.eq_ignore_ascii_case("BINARY")),
                generation: None,
            }
        };
        let described = table.columns.iter().zip(Described::of_table(table, schema));
        let mut columns: Vec<_> = described.enumerate().map(field).collect();
        let mut select = file.prepare(&select(table, &columns.iter().collect::<Vec<_>>()))?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            for (at, field) in columns.iter_mut().enumerate() {
                field.survey.note(row.get_ref_unwrap(at));
            }
        }
        Ok(Self { table, name, columns })
    }

    /// With its schema, since PostgreSQL would look in its catalog first.
    pub fn full_name(&self) -> String {
        format!("public.{}", quote(&self.name))
    }

    /// A table of the same types, against which the translator can read expressions.
    pub fn model(&self) -> String {
        let column = |it: &Field| {
            let declared = it.survey.type_name();
            let mark =
                needs_mark(it.survey.kind()).then(|| postgres_mark(&it.name, &declared, false));
            // SQLite takes no words after a size.
            let declared = if it.survey.kind().is_time() || it.survey.kind() == Type::Time {
                it.survey.kind().name()
            } else {
                &declared
            };
            format!("{} {declared} {}", quote(&it.name), mark.unwrap_or_default())
        };
        let columns = Vec::from_iter(self.columns.iter().map(column)).join(", ");
        format!(
            "CREATE TABLE {} ({columns}, PRIMARY KEY ({}))",
            quote(&self.name),
            list(self.key())
        )
    }

    fn field(&self, name: &str) -> Option<&Field<'t>> {
        self.columns.iter().find(|it| it.column.name.eq_ignore_ascii_case(name))
    }

    fn key(&self) -> impl Iterator<Item = &Field<'t>> {
        self.table.key_columns().filter_map(|it| self.field(&it.name))
    }

    fn read_by<'a>(&'a self, tokens: &'a [Token]) -> impl Iterator<Item = &'a Field<'t>> {
        tokens.iter().filter(|it| it.is_name()).filter_map(|it| self.field(&it.unquoted()))
    }

    /// Adds its columns as an expression with these tokens may use them.
    pub fn spell(&self, tokens: &[Token], spellings: &mut Spellings) {
        for it in &self.columns {
            spellings.add(&it.column.name, it.serves(tokens).then_some(&it.name));
        }
    }

    /// The expression for PostgreSQL, if it means the same there. It is a condition unless it has a type.
    fn expression(
        &self,
        tokens: &[Token],
        declared: Option<&str>,
        model: &Schema,
    ) -> Option<String> {
        let mut spellings = Spellings::default();
        self.spell(tokens, &mut spellings);
        spellings.add(
            &self.table.name,
            Some(self.field(&self.table.name).map_or(&self.name, |it| &it.name)),
        );
        let sql = format!("({})", spellings.write(tokens)?);
        let source = &format!("ALTER TABLE {} ADD CHECK {sql}", quote(&self.name));
        let (tokens, reading) = (&tokenize(source), &Arc::default());
        let request = Request { source, tokens, declared: &[], schema: model, reading };
        check_stored(request, &self.name, &tokens[6..tokens.len() - 1], declared).ok().map(|()| sql)
    }

    /// The same where PostgreSQL wants it immutable, which turning a value into text is not.
    fn immutable(
        &self,
        tokens: &[Token],
        declared: Option<&str>,
        model: &Schema,
    ) -> Option<String> {
        let is_text = |it: &Field| it.survey.kind() == Type::Text;
        let joins_others = tokens.iter().any(|it| it.is("||"))
            && !(self.read_by(tokens).all(is_text)
                && tokens.iter().all(|it| it.kind != Kind::Number)
                && calls(tokens).next().is_none());
        let is_stable = joins_others
            || calls(tokens).any(|it| it.starts_with("concat"))
            || self.read_by(tokens).any(|it| it.survey.kind().is_time());
        self.expression(tokens, declared, model).filter(|_| !is_stable)
    }

    /// Gives the definition of each column as an ordinary one, and settles which PostgreSQL is to compute.
    pub fn define(&mut self, model: &Schema, notes: &mut Vec<String>) -> Vec<String> {
        let (table, mut lines) = (self.table, Vec::new());
        for at in 0..self.columns.len() {
            let it @ Field { column, name, survey, .. } = &self.columns[at];
            let mut note =
                |text: &str| notes.push(format!("column {}.{} {text}", table.name, column.name));
            let mut line = format!("{} {}", quote(name), survey.type_name());
            if *name != column.name {
                note(&format!("is named {name}, since PostgreSQL does not take its own name"));
            }
            if let Some(why) = survey.surprise() {
                note(&format!("is {}, since {why}", survey.type_name()));
            }
            if it.has_collation
                || table.key.iter().any(|it| it.column == column.id && it.collation != "BINARY")
            {
                note("loses its collation");
            }
            let generation = table.generation(&column.name).map(|sql| {
                let tokens = &tokenize(&sql);
                let is_direct = self.read_by(tokens).all(|it| it.column.generated.is_none());
                let is_sound = is_direct && survey.is_as_declared() && survey.keeps_meaning();
                is_sound.then(|| self.immutable(tokens, Some(&survey.type_name()), model)).flatten()
            });
            match (&generation, column.default.as_deref().map(|sql| (it.default(sql), sql))) {
                (Some(None), _) => note("has its values, but is no longer generated"),
                (_, Some((Some(sql), _))) => line += &format!(" DEFAULT {sql}"),
                (_, Some((None, sql))) => note(&format!("loses its default, {sql}")),
                (_, None) => {}
            }
            let is_required = column.not_null || table.is_key(column.id);
            lines.push(line + if is_required { " NOT NULL" } else { "" });
            self.columns[at].generation = generation.flatten();
        }
        lines
    }

    /// The statements that add its checks, once it has its rows.
    pub fn checks(&self, model: &Schema, notes: &mut Vec<String>) -> Vec<String> {
        let (table, mut statements) = (self.table, Vec::new());
        let mut names = Names::new(&[names::of_key(table)]);
        for check in table.named_checks() {
            let loss = format!("table {} loses CHECK ({})", table.name, check.expression);
            let Some(sql) = self.expression(&tokenize(&check.expression), None, model) else {
                notes.push(loss);
                continue;
            };
            let name = quote(&names.like(&check.name));
            let add =
                format!("ALTER TABLE {} ADD CONSTRAINT {name} CHECK {sql};", self.full_name());
            notes.extend(trials::may_fail(&sql).then(|| trials::foretold(&loss)));
            statements.push(trials::attempt(&add, "", &loss));
        }
        statements
    }

    /// Only the rows can show whether PostgreSQL takes some keys.
    pub fn add_key(&self, names: &mut Names, notes: &mut Vec<String>) -> String {
        let (table, own) = (self.full_name(), &self.table.name);
        let name = quote(&names.like(&names::of_key(self.table)));
        let mut sql = format!(
            "ALTER TABLE {table} ADD CONSTRAINT {name} PRIMARY KEY ({});",
            list(self.key())
        );
        if !fits_index(self.key()) {
            // Nothing else turns a row of any types into bytes, and an index may call it only so.
            let function = format!("public.{name}");
            let types = Vec::from_iter(self.key().map(|it| it.survey.type_name())).join(", ");
            let parameters = Vec::from_iter((1..=self.key().count()).map(|at| format!("${at}")));
            let hashed = format!(
                "CREATE FUNCTION {function}({types}) RETURNS bytea IMMUTABLE \
                 RETURN sha256(record_send(ROW({})));\n    \
                 CREATE UNIQUE INDEX {name} ON {table} ({function}({}));\n    ",
                parameters.join(", "),
                list(self.key())
            );
            let loss = format!("table {own} has a unique index on a hash in place of its long key");
            notes.push(trials::foretold(&loss));
            sql = trials::attempt(&sql, &hashed, &loss);
        }
        // There `1` and `'1'` would be one key.
        if self.key().any(|it| it.survey.is_mixed() && !it.survey.kind().is_number()) {
            let loss = format!("table {own} loses its key, whose values are of several types");
            notes.push(trials::foretold(&loss));
            sql = trials::attempt(&sql, "", &loss);
        }
        sql
    }

    pub fn index(
        &self,
        index: &Index,
        name: &str,
        model: &Schema,
        notes: &mut Vec<String>,
    ) -> Option<String> {
        let tokens = &tokenize(&index.sql);
        let open = tokens.iter().position(|it| it.is("("))?;
        let (inside, condition) = tokens[open + 1..].split_at(closing(tokens, open)? - open - 1);
        let term = |mut term: &[Token]| {
            let order =
                term.last().filter(|it| it.is_any(&["ASC", "DESC"]) && term.len() > 1).copied();
            term = &term[..term.len() - usize::from(order.is_some())];
            term = &term
                [..outermost(term).find(|it| it.1.is("COLLATE")).map_or(term.len(), |it| it.0)];
            let sql = self.indexed(term, model)?;
            Some(if order.is_some_and(|it| it.is("DESC")) { sql + " DESC" } else { sql })
        };
        let terms = items(inside).into_iter().map(term).collect::<Option<Vec<_>>>()?.join(", ");
        let condition = match condition.get(2..) {
            Some(condition) => {
                let has_text = condition.iter().any(|it| it.kind == Kind::String);
                let check = if has_text || calls(condition).next().is_some() {
                    Self::immutable
                } else {
                    Self::expression
                };
                format!(" WHERE {}", check(self, condition, None, model)?)
            }
            None => String::new(),
        };
        fits_index(self.read_by(inside)).then_some(())?;
        let parts = format!("({terms}){condition}");
        let create =
            |kind: &str| format!("CREATE {kind} {} ON {} {parts};", quote(name), self.full_name());
        let create_own = create(if index.is_unique() { "UNIQUE INDEX" } else { "INDEX" });
        let (has_collation, may_meet) = match index.is_unique() {
            true => (
                inside.iter().any(|it| it.is("COLLATE")),
                !self.read_by(&tokens[open..]).all(|it| it.survey.keeps_apart()),
            ),
            false => (false, false),
        };
        notes.extend(has_collation.then(|| format!("index {} loses its collation", index.name)));
        // An arrow gives text there, so `1` and `"1"` would be one value.
        let is_computed = trials::may_fail(&parts) || index.is_unique() && parts.contains("->>");
        let (fallback, loss) = match () {
            () if is_computed => (String::new(), format!("index {} is left out", index.name)),
            () if may_meet => {
                (create("INDEX") + " ", format!("index {} is no longer unique", index.name))
            }
            () => return Some(create_own),
        };
        notes.push(trials::foretold(&loss));
        Some(trials::attempt(&create_own, &fallback, &loss))
    }

    /// An index changes no answer, so some terms will do whose values differ a little.
    fn indexed(&self, term: &[Token], model: &Schema) -> Option<String> {
        let column = |name: &Token, test: fn(Type) -> bool| {
            self.field(&name.unquoted())
                .filter(|it| test(it.survey.kind()))
                .map(|it| quote(&it.name))
        };
        match term {
            [name] => column(name, |it| it.element().unwrap_or(it) != Type::Json),
            [function, _, name, _] if function.is_any(&["lower", "upper"]) && name.is_name() => {
                Some(format!("{}({})", function.text, column(name, Type::is_text)?))
            }
            [name, sign, key]
                if sign.is("->>") && key.kind == Kind::String && !key.text.starts_with("'$") =>
            {
                Some(format!("({} ->> {})", column(name, Type::is_json)?, render(&term[2..])))
            }
            _ => ["bigint", "double precision", "text"]
                .iter()
                .find_map(|it| self.immutable(term, Some(it), model)),
        }
    }
}

pub(super) fn create(kind: &str, name: &str, definitions: &[String]) -> String {
    format!("CREATE {kind} {name} (\n    {}\n);", definitions.join(",\n    "))
}

fn fits_index<'a>(fields: impl Iterator<Item = &'a Field<'a>>) -> bool {
    let lengths = Vec::from_iter(fields.map(|it| it.survey.longest));
    lengths.len() <= MAX_INDEX_COLUMNS && lengths.iter().sum::<usize>() <= MAX_INDEX_BYTES
}

pub(super) fn list<'a>(fields: impl IntoIterator<Item = &'a Field<'a>>) -> String {
    Vec::from_iter(fields.into_iter().map(|it| quote(&it.name))).join(", ")
}

/// A query of these columns in the file. It gives the rows in the order of their key.
pub(super) fn select(table: &Table, fields: &[&Field]) -> String {
    let sources = Vec::from_iter(fields.iter().map(|it| it.source()));
    format!("SELECT {} FROM {} NOT INDEXED", sources.join(", "), quote(&table.name))
}
