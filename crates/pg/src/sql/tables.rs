//! Reads PostgreSQL's DDL for tables and indexes, and puts it in SQLite's words.
//!
//! Every name, type and clause is either known here or refused. What cannot replicate, such as
//! `UNIQUE`, is left for the planner of schema changes, which says why.

use std::collections::HashSet;
use std::ops::Range;

use meshrow_schema::lexer::{
    Kind, Token, closing, items, outermost, render, starts_with, tokenize,
};
use meshrow_schema::{COLUMN_CLAUSES, Table, TypeName, postgres_mark, quote};

use super::dialect::Rewrite;
use crate::error::{Error, Result, fail, state};
use crate::names;
use crate::prepared::Request;
use crate::translate::{Definitions, NewDefault, column_type, is_opaque, needs_mark, view_reading};
use crate::types::{Type, usual_spelling};

type Tokens<'t> = &'t [Token<'t>];

/// Words that start a constraint of a table.
const TABLE_CLAUSES: &[&str] = &["CHECK", "CONSTRAINT", "FOREIGN", "PRIMARY", "UNIQUE"];

struct Reader<'t> {
    request: Request<'t>,
    rewrite: Rewrite<'t>,
    /// The table's columns, old and new.
    definitions: Definitions<'t>,
    stored: Option<&'t Table>,
    /// Statements that must come first.
    before: String,
    /// The names in checks whose arithmetic the port must compute, since SQLite's never overflows.
    in_arithmetic: HashSet<String>,
}

/// The statement as the node takes it. Of a view, only the name is read.
pub(super) fn translated(request: Request) -> Result<String> {
    let Request { source, tokens, schema, reading, .. } = request;
    let definitions = Definitions::new(source, schema, reading);
    let rewrite = Rewrite::plain(source, tokens);
    let (stored, before, in_arithmetic) = Default::default();
    let mut reader = Reader { request, rewrite, definitions, stored, before, in_arithmetic };
    reader.statement(tokens).map(|()| reader.before + &reader.rewrite.render())
}

fn eat(rest: &mut Tokens, words: &[&str]) -> bool {
    starts_with(rest, words) && rest.split_off(..words.len()).is_some()
}

/// Takes a pair of parentheses, and gives what is inside.
fn group<'t>(rest: &mut Tokens<'t>) -> Result<Tokens<'t>> {
    let close = closing(rest, 0).filter(|&close| close > 1).ok_or_else(|| unexpected(rest))?;
    Ok(&std::mem::replace(rest, &rest[close + 1..])[1..close])
}

fn unexpected(rest: Tokens) -> Error {
    match rest.first() {
        Some(word) => Error::unsupported(format_args!("{:.80} in this place", word.text)),
        None => Error::new(state::SYNTAX, "syntax error: a definition ends too early"),
    }
}

fn end(rest: Tokens) -> Result<()> {
    if rest.is_empty() { Ok(()) } else { Err(unexpected(rest)) }
}

/// Takes a name, and gives it with its token.
fn name<'t>(rest: &mut Tokens<'t>) -> Result<(String, Tokens<'t>)> {
    let token = rest.first().filter(|it| it.is_name()).ok_or_else(|| unexpected(rest))?;
    let name = names::of_token(token);
    if token.kind == Kind::Word && names::is_reserved(&name) || token.text.starts_with(['[', '`']) {
        fail!(
            SYNTAX,
            "syntax error at or near {}: write such a name as {}",
            token.text,
            quote(&name)
        );
    }
    Ok((name, rest.split_off(..1).unwrap_or_default()))
}

impl<'t> Reader<'t> {
    fn place(&self, part: Tokens) -> Range<usize> {
        let start = self.request.tokens.partition_point(|it| it.offset < part[0].offset);
        start..start + part.len()
    }

    /// Spells the name at `token` as the schema does, or will.
    fn spell(&mut self, token: Tokens, name: &str) {
        let is_bare = token[0].kind == Kind::Word && name == names::of_token(&token[0]);
        let text = if is_bare { name.to_owned() } else { quote(name) };
        self.rewrite.replace(self.place(token), text);
    }

    /// Takes these words, if they are next, and leaves them out of the translation.
    fn omit(&mut self, rest: &mut Tokens<'t>, words: &[&str]) -> bool {
        let whole = *rest;
        let is_there = eat(rest, words);
        if is_there {
            self.rewrite.replace(self.place(&whole[..words.len()]), "");
        }
        is_there
    }

    /// A view is never dropped along with what it reads, so the statement is refused where the word counts.
    fn omit_cascade(&mut self, rest: &mut Tokens<'t>) -> bool {
        !self.omit(rest, &["RESTRICT"]) && self.omit(rest, &["CASCADE"])
    }

    fn statement(&mut self, mut rest: Tokens<'t>) -> Result<()> {
        let rest = &mut rest;
        let is_unique = eat(rest, &["CREATE", "UNIQUE", "INDEX"]);
        let mut starts =
            |verb| ["TABLE", "INDEX", "VIEW"].into_iter().find(|it| eat(rest, &[verb, it]));
        if let Some(kind) = is_unique.then_some("INDEX").or_else(|| starts("CREATE")) {
            // No index makes a write wait.
            _ = kind == "INDEX" && self.omit(rest, &["CONCURRENTLY"]);
            let needs_name = eat(rest, &["IF", "NOT", "EXISTS"]) || kind != "INDEX";
            self.definitions.table = match needs_name || !starts_with(rest, &["ON"]) {
                true => self.new_relation(rest)?,
                false => self.name_index(rest)?,
            };
            match kind {
                "TABLE" if !starts_with(rest, &["AS"]) => self
                    .define(&items(group(rest)?))
                    // The planner reads the options.
                    .and_then(
                        |()| if eat(rest, &["WITH"]) { group(rest).map(drop) } else { Ok(()) },
                    )
                    .and_then(|()| end(rest))
                    .and_then(|()| self.check_key_name()),
                "INDEX" if eat(rest, &["ON"]) => self.index(rest, is_unique),
                _ => Ok(()),
            }
        } else if let Some(kind) = starts("DROP") {
            _ = kind == "INDEX" && self.omit(rest, &["CONCURRENTLY"]);
            eat(rest, &["IF", "EXISTS"]);
            self.old_relation(rest)?;
            let cascades = self.omit_cascade(rest);
            end(rest).and_then(|()| self.check_dropped(kind)).map_err(|error| match error.state {
                "2BP01" if cascades => Error::new(state::NOT_SUPPORTED, error.message),
                _ => error,
            })
        } else if eat(rest, &["ALTER", "TABLE"]) {
            if starts_with(rest, &["IF", "EXISTS"]) {
                return Err(unexpected(rest));
            }
            self.omit(rest, &["ONLY"]);
            self.old_relation(rest).and_then(|()| self.alter(rest))
        } else {
            Ok(())
        }
    }

    /// The planner passes over a name of another `kind` after `IF EXISTS`, and lets a view outlast its table.
    fn check_dropped(&self, kind: &str) -> Result<()> {
        let (schema, name) = (self.request.schema, &self.definitions.table);
        let Some(stored) = names::relation_called(&schema.catalog, name) else { return Ok(()) };
        let own = match names::view_called(&schema.catalog, name) {
            Some(_) => "VIEW",
            None if self.stored.is_some() => "TABLE",
            None => "INDEX",
        };
        if own != kind {
            return Err(Error::new("42809", format!("{name} is not of that kind: use DROP {own}")));
        }
        view_reading(stored, schema).map_or(Ok(()), |view| {
            Err(Error::new("2BP01", format!("cannot drop {name} while the view {view} reads it")))
        })
    }

    /// To PostgreSQL a new table's key is an index, which needs a name of its own.
    fn check_key_name(&self) -> Result<()> {
        let (catalog, table) = (&self.request.schema.catalog, &self.definitions.table);
        let given =
            self.request.tokens.windows(3).find(|it| it[0].is("CONSTRAINT") && it[2].is("PRIMARY"));
        let name = given.map_or_else(|| names::of_unnamed_key(table), |it| names::of_token(&it[1]));
        match !catalog.has_name(table) && (catalog.has_name(&name) || self.is_key_name(&name)) {
            true => Err(Error::unsupported(format_args!(
                "a key named {name}, like another key or an index,"
            ))),
            false => Ok(()),
        }
    }

    /// Gives an index of plain columns the name that PostgreSQL would. `rest` begins with its `ON`.
    fn name_index(&mut self, rest: Tokens<'t>) -> Result<String> {
        let open = rest.iter().position(|it| it.is("(")).ok_or_else(|| unexpected(&[]))?;
        let table = &rest[rest[..open].iter().position(|it| it.is("USING")).unwrap_or(open) - 1];
        let (mut parts, mut is_plain) = (vec![names::of_token(table)], true);
        for item in items(group(&mut &rest[open..])?) {
            let name = item.first().filter(|it| it.is_name()).map(names::of_token);
            is_plain &= !item.iter().any(|it| it.is("("))
                && name.as_ref().is_some_and(|it| !parts[1..].contains(it));
            parts.extend(name);
        }
        let stem = parts.join("_") + "_idx";
        let numbered = (1..).map(|number: u32| format!("{stem}{number}"));
        let catalog = &self.request.schema.catalog;
        let is_free = |name: &String| !catalog.has_name(name) && !self.is_key_name(name);
        let name = [stem.clone()].into_iter().chain(numbered).find(is_free);
        let name = name.filter(|it| is_plain && it.len() <= names::MAX_NAME_BYTES);
        let name = name.ok_or_else(|| Error::unsupported("this index without a name"))?;
        self.rewrite.replace(self.place(&rest[..1]), names::quote_if_needed(&name) + " ON");
        Ok(name)
    }

    fn is_key_name(&self, name: &str) -> bool {
        self.request.schema.catalog.tables.iter().any(|it| names::of_key(it) == name)
    }

    fn relation_name(&mut self, rest: &mut Tokens<'t>) -> Result<(String, Tokens<'t>)> {
        let whole = *rest;
        match name(rest)? {
            own if !eat(rest, &["."]) => Ok(own),
            (schema, _) if schema == "public" => {
                self.rewrite.replace(self.place(&whole[..2]), " ");
                name(rest)
            }
            (schema, _) => Err(Error::new("3F000", format!("schema \"{schema}\" does not exist"))),
        }
    }

    fn new_relation(&mut self, rest: &mut Tokens<'t>) -> Result<String> {
        let (catalog, (name, token)) = (&self.request.schema.catalog, self.relation_name(rest)?);
        let known = names::relation_called(catalog, &name);
        if known.is_none() && catalog.has_name(&name) {
            return Err(differs_in_case(&name));
        }
        // PostgreSQL looks in its catalog first, so the bare name would not mean this one.
        if crate::catalog::definition("pg_catalog", &name).is_some() {
            return Err(Error::unsupported(format_args!(
                "the name {name}, which the catalog has,"
            )));
        }
        if self.is_key_name(&name) {
            return Err(Error::unsupported(format_args!(
                "the name {name}, which a primary key has,"
            )));
        }
        self.spell(token, known.unwrap_or(&name));
        Ok(name)
    }

    /// If nothing has this name in any case, the planner says so.
    fn old_relation(&mut self, rest: &mut Tokens<'t>) -> Result<()> {
        let (catalog, (name, token)) = (&self.request.schema.catalog, self.relation_name(rest)?);
        let known = names::relation_called(catalog, &name);
        if known.is_none() && catalog.has_name(&name) {
            let may_be_absent = self.request.tokens.iter().take(5).any(|it| it.is("EXISTS"));
            return Err(if may_be_absent {
                differs_in_case(&name)
            } else {
                names::no_table(catalog, &name)
            });
        }
        self.spell(token, known.unwrap_or(&name));
        self.stored = names::table_called(catalog, &name);
        self.stored.inspect(|table| self.definitions.add_stored(table));
        self.definitions.table = name;
        Ok(())
    }

    fn old_column(&mut self, table: &'t Table, rest: &mut Tokens<'t>) -> Result<&'t str> {
        let (name, token) = name(rest)?;
        let column =
            names::column_called(table, &name).ok_or_else(|| names::no_column(table, &name))?;
        self.spell(token, &column.name);
        Ok(&column.name)
    }

    fn new_column(&mut self, rest: &mut Tokens<'t>) -> Result<String> {
        let (name, token) = name(rest)?;
        if names::is_system_column(&name)
            || self.stored.and_then(|it| names::column_called(it, &name)).is_some()
        {
            return Err(Error::new("42701", format!("there is already a column named {name}")));
        }
        self.spell(token, &name);
        Ok(name)
    }

    fn alter(&mut self, rest: &mut Tokens<'t>) -> Result<()> {
        match self.stored {
            Some(table) if eat(rest, &["ALTER"]) => return self.alter_column(table, rest),
            Some(table) if eat(rest, &["DROP", "CONSTRAINT"]) => {
                return self.drop_check(table, rest);
            }
            _ => {}
        }
        let is_constraint = rest.get(1).is_some_and(|it| it.is_any(TABLE_CLAUSES));
        let Some(table) = self.stored.filter(|_| !is_constraint) else { return Ok(()) };
        if eat(rest, &["RENAME", "TO"]) {
            return self.new_relation(rest).and_then(|_| end(rest));
        }
        let Some(verb) = ["ADD", "DROP", "RENAME"].into_iter().find(|it| eat(rest, &[it])) else {
            return Ok(());
        };
        eat(rest, &["COLUMN"]);
        let condition: &[_] =
            if verb == "ADD" { &["IF", "NOT", "EXISTS"] } else { &["IF", "EXISTS"] };
        // The planner heeds it, by the schema that the voters have.
        if verb != "RENAME" && eat(rest, condition) {
            let (name, mut after) = (name(&mut &**rest)?.0, &rest[1..]);
            let is_there = names::column_called(table, &name).is_some();
            if !is_there && table.column(&name).is_some() {
                return Err(differs_in_case(&name));
            } else if verb == "ADD" && is_there {
                self.stored = None;
                self.definitions.remove(&name);
            } else if verb == "DROP" && !is_there {
                self.omit_cascade(&mut after);
                return end(after);
            }
        }
        if verb == "ADD" {
            return self.define(&[rest]);
        }
        let column = self.old_column(table, rest)?;
        if verb == "DROP" && holds_check_on_others(table, column) {
            return Err(Error::unsupported(
                "dropping a column whose definition has a CHECK on other columns",
            ));
        }
        if verb == "RENAME" && eat(rest, &["TO"]) {
            self.new_column(rest)?;
        } else if verb == "DROP" {
            self.omit_cascade(rest);
            // PostgreSQL drops them with the column.
            for index in &self.request.schema.catalog.indexes {
                if index.table == table.name && reads_column(&index.sql, column) {
                    self.before += &format!("DROP INDEX IF EXISTS {}; ", quote(&index.name));
                }
            }
        }
        end(rest)
    }

    /// The planner knows which changes are safe.
    fn alter_column(&mut self, table: &'t Table, rest: &mut Tokens<'t>) -> Result<()> {
        eat(rest, &["COLUMN"]);
        let name = self.old_column(table, rest)?;
        let declared = table.column(name).map_or("", |it| &it.declared_type);
        let is_marked = table.postgres_columns().iter().any(|it| it.name == name);
        let needs_mark = if eat(rest, &["SET", "DEFAULT"]) {
            let wide = column_type(declared).unwrap_or(Type::Text);
            let wide = if wide.is_integer() { "bigint" } else { wide.name() };
            let declared = if !is_marked && differs_in_sqlite(declared) { wide } else { declared };
            self.default(rest, declared).and_then(|needs_mark| end(rest).map(|()| needs_mark))?
        } else if eat(rest, &["TYPE"]) || eat(rest, &["SET", "DATA", "TYPE"]) {
            let schema = &self.request.schema.catalog;
            let reads_it = |view: &[Token]| {
                schema.named_in(view).0.contains(&table)
                    && view
                        .iter()
                        .any(|it| it.is_name() && it.unquoted().eq_ignore_ascii_case(name))
            };
            if schema.views.iter().any(|it| reads_it(&tokenize(&it.sql))) {
                return Err(Error::unsupported("changing the type of a column that a view names"));
            }
            let using = rest.iter().position(|it| it.is("USING")).unwrap_or(rest.len());
            let (words, using) = rest.split_at(using);
            if is_plain_conversion(using, table, name, words) {
                self.rewrite.replace(self.place(using), "");
            } else {
                end(using)?;
            }
            differs_in_sqlite(&checked_type(&render(words))?)
        } else {
            false
        };
        match needs_mark && !is_marked {
            true => Err(Error::unsupported(format_args!("this change to the column {name}"))),
            false => Ok(()),
        }
    }

    fn drop_check(&mut self, table: &Table, rest: &mut Tokens<'t>) -> Result<()> {
        eat(rest, &["IF", "EXISTS"]);
        let ((name, token), checks) = (name(rest)?, table.named_checks());
        let mut alike = checks.iter().filter(|it| it.name.eq_ignore_ascii_case(&name)).peekable();
        if alike.peek().is_some() && alike.all(|it| it.name != name) {
            return Err(differs_in_case(&name));
        }
        self.spell(token, &name);
        self.omit_cascade(rest);
        end(rest)
    }

    fn index(&mut self, rest: &mut Tokens<'t>, is_unique: bool) -> Result<()> {
        self.old_relation(rest)?;
        if starts_with(rest, &["USING", "btree"]) {
            self.rewrite.replace(self.place(rest.split_off(..2).unwrap_or_default()), "");
        }
        let (mut expressions, has_table) = (items(group(rest)?), self.stored.is_some());
        let terms = expressions.len();
        if eat(rest, &["WHERE"]) {
            expressions.push(rest)
        } else {
            end(rest)?
        }
        for (at, mut expression) in expressions.into_iter().enumerate().filter(|_| has_table) {
            // The order of NULL in an index changes no answer.
            if let [_, .., nulls, place] = expression
                && nulls.is("NULLS")
                && place.is_any(&["FIRST", "LAST"])
            {
                let words = expression.split_off(expression.len() - 2..).unwrap_or_default();
                self.rewrite.replace(self.place(words), "");
            }
            // An ordinary index serves `LIKE` here.
            if let [_, class] = expression
                && class.is_any(&["text_pattern_ops", "varchar_pattern_ops"])
            {
                let words = expression.split_off(1..).unwrap_or_default();
                self.rewrite.replace(self.place(words), "");
            }
            let expression = match expression {
                [term @ .., order] if order.is_any(&["ASC", "DESC"]) => term,
                term => term,
            };
            self.definitions.check_indexed(expression)?;
            // The planner says why a plain table can have none.
            if is_unique && self.stored.is_some_and(Table::is_linearizable) {
                let difference = self.definitions.difference_in_key(expression, at < terms)?;
                super::ddl::check_expression(self.request, expression, difference)?;
            }
        }
        Ok(())
    }

    /// Reads columns and constraints. Any of them may name a later column.
    fn define(&mut self, items: &[Tokens<'t>]) -> Result<()> {
        let mut parts = Vec::new();
        for mut rest in items.iter().copied() {
            if starts_with(rest, &["LIKE"]) {
                return Err(unexpected(rest));
            }
            let is_column = !rest.first().is_some_and(|it| it.is_any(TABLE_CLAUSES));
            let column = is_column.then(|| self.name_and_type(&mut rest)).transpose()?;
            parts.push((column, rest));
        }
        let computed = parts.iter().map(|(column, clauses)| {
            let (name, declared) = column.as_ref().map(|it| (&*it.0, &*it.1)).unzip();
            self.clauses(clauses, name, declared)
        });
        let computed = computed.collect::<Result<Vec<_>>>()?;
        for (((column, clauses), is_computed), item) in parts.into_iter().zip(computed).zip(items) {
            if let Some((name, declared)) = column.filter(|(name, declared)| {
                is_computed || self.in_arithmetic.contains(name) || differs_in_sqlite(declared)
            }) {
                let is_generated = outermost(clauses).any(|(_, it)| it.is("AS"));
                let mark = postgres_mark(&name, &declared, is_generated);
                self.rewrite.append(self.place(item).end - 1, &format!(" {mark}"));
            }
        }
        Ok(())
    }

    fn name_and_type(&mut self, rest: &mut Tokens<'t>) -> Result<(String, String)> {
        let name = self.new_column(rest)?;
        let length = rest.iter().take_while(|it| !it.is_any(COLUMN_CLAUSES)).count();
        let Some(words) = rest.split_off(..length).filter(|it| !it.is_empty()) else {
            fail!(SYNTAX, "syntax error: column {name} needs a type");
        };
        let declared = checked_type(&usual_spelling(&render(words)))?;
        self.rewrite.replace(self.place(words), &declared);
        self.definitions.add(&name, &declared);
        Ok((name, declared))
    }

    /// Reads what follows a column's type, or a table's constraint. Says whether the port has to
    /// compute the column's value or its check, where SQLite may give another answer.
    fn clauses(
        &mut self,
        mut rest: Tokens<'t>,
        column: Option<&str>,
        declared: Option<&str>,
    ) -> Result<bool> {
        let (rest, mut is_computed, mut seen) = (&mut rest, false, Vec::new());
        while let Some(word) = rest.first() {
            let conflicts =
                |a, b| word.is_any(&[a, b]) && seen.iter().any(|it: &&Token| it.is_any(&[a, b]));
            if conflicts("DEFAULT", "GENERATED")
                || conflicts("NULL", "NOT") && !seen.iter().any(|it| it.is(word.text))
            {
                fail!(SYNTAX, "{} conflicts with an earlier clause of its column", word.text);
            }
            seen.push(word);
            if word.is_any(&["REFERENCES", "FOREIGN", "AUTOINCREMENT"]) {
                break;
            } else if eat(rest, &["CONSTRAINT"]) {
                name(rest)?;
            } else if eat(rest, &["CHECK"]) {
                let check = group(rest)?;
                self.expression(check, None)?;
                if check.iter().any(|it| it.is_any(&["+", "-", "*", "/", "%", "abs"])) {
                    is_computed = true;
                    let names = check.iter().filter(|it| it.is_name()).map(names::of_token);
                    self.in_arithmetic.extend(names);
                }
            } else if eat(rest, &["PRIMARY", "KEY"]) || eat(rest, &["UNIQUE"]) {
                match column {
                    Some(column) => self.definitions.check_key(column)?,
                    None => {
                        let mut key = HashSet::new();
                        for mut part in items(group(rest)?) {
                            let column = self.new_column(&mut part)?;
                            if !key.insert(column.clone()) {
                                return Err(Error::new(
                                    "42701",
                                    format!("{column} appears twice in the key"),
                                ));
                            }
                            end(part).and_then(|()| self.definitions.check_key(&column))?;
                        }
                    }
                }
            } else if let Some(declared) = declared.filter(|_| eat(rest, &["DEFAULT"])) {
                is_computed |= self.default(rest, declared)?;
            } else if declared.is_some() && eat(rest, &["GENERATED"]) {
                if rest.iter().take(4).any(|it| it.is("IDENTITY"))
                    && !starts_with(rest, &["ALWAYS", "AS", "("])
                {
                    return Err(numbers_rows("an identity column"));
                }
                eat(rest, &["ALWAYS", "AS"]);
                self.expression(group(rest)?, declared)?;
                _ = eat(rest, &["STORED"]) || eat(rest, &["VIRTUAL"]);
                is_computed = true;
            } else if !(eat(rest, &["NOT", "NULL"]) || eat(rest, &["NULL"])) {
                return Err(unexpected(rest));
            }
        }
        Ok(is_computed)
    }

    /// A check, or the value of a generated column that is `declared` so.
    fn expression(&self, tokens: Tokens, declared: Option<&str>) -> Result<()> {
        let Range { start, end } = self.place(tokens);
        super::check_words(&self.request.tokens[start - 1..end])?;
        let difference = self.definitions.difference(tokens, declared)?;
        super::ddl::check_expression(self.request, tokens, difference)
    }

    fn default(&mut self, rest: &mut Tokens<'t>, declared: &str) -> Result<bool> {
        let ends = outermost(rest).find(|(at, it)| *at > 0 && it.is_any(COLUMN_CLAUSES));
        let value = rest.split_off(..ends.map_or(rest.len(), |(at, _)| at)).unwrap_or_default();
        if value.is_empty() {
            return Err(unexpected(rest));
        }
        let NewDefault { sql, needs_mark } = self.definitions.default(value, declared)?;
        self.rewrite.replace(self.place(value), format!(" {sql}"));
        self.rewrite.remove_openers(self.place(value).start);
        Ok(needs_mark)
    }
}

/// Whether this is `USING column` or `USING column::type`, which only say what a change of type does anyway.
fn is_plain_conversion(using: Tokens, table: &Table, column: &str, new_type: Tokens) -> bool {
    let is_column = |it: &Token| {
        names::column_called(table, &names::of_token(it)).is_some_and(|it| it.name == column)
    };
    match using {
        [_, open, inner @ .., close] if open.is("(") && close.is(")") => {
            is_plain_conversion(&[&using[..1], inner].concat(), table, column, new_type)
        }
        [_, name] => is_column(name),
        [_, name, sign, cast @ ..] => {
            is_column(name) && sign.is("::") && render(cast).eq_ignore_ascii_case(&render(new_type))
        }
        _ => false,
    }
}

/// Whether a `CREATE INDEX` is sure to read the column.
fn reads_column(index: &str, column: &str) -> bool {
    let tokens = tokenize(index);
    let terms = &tokens[tokens.iter().position(|it| it.is("(")).unwrap_or_default()..];
    let is_keyword = |it: &Token| {
        names::is_reserved(&it.text.to_ascii_lowercase())
            || it.is_any(&["BETWEEN", "ESCAPE", "GLOB", "MATCH", "REGEXP"])
    };
    (1..terms.len()).any(|at| {
        let (it, next) = (&terms[at], terms.get(at + 1));
        it.is_name()
            && it.unquoted().eq_ignore_ascii_case(column)
            && !is_keyword(it)
            && !terms[at - 1].is_any(&["AS", "COLLATE"])
            && !next.is_some_and(|next| next.is_any(&["(", "."]))
    })
}

/// SQLite drops a check with the definition that it stands in, and PostgreSQL with a column that it names.
fn holds_check_on_others(table: &Table, column: &str) -> bool {
    let is_own = |token: &Token| token.is_name() && token.unquoted().eq_ignore_ascii_case(column);
    let tokens = tokenize(&table.sql);
    let mut list = &tokens[tokens.iter().position(|it| it.is("(")).unwrap_or_default()..];
    let definitions = items(group(&mut list).unwrap_or_default());
    definitions.into_iter().filter(|it| it.first().is_some_and(is_own)).any(|definition| {
        let mut checks = outermost(definition).filter(|(_, it)| it.is("CHECK"));
        checks
            .any(|(at, _)| group(&mut &definition[at + 1..]).is_ok_and(|it| !it.iter().any(is_own)))
    })
}

fn differs_in_case(name: &str) -> Error {
    Error::unsupported(format_args!(
        "the name {}, which differs from another only in its case,",
        quote(name)
    ))
}

fn numbers_rows(what: &str) -> Error {
    let message = format!(
        "{what} is not supported in either dialect, since two nodes would give the same number to \
         different rows. Supply values from the client, or use UUID DEFAULT gen_random_uuid(). If \
         this is a migration tool's own table, create it first as docs/using/tools.md shows"
    );
    Error::new(state::NOT_SUPPORTED, message)
}

/// Whether a column that is declared so is another thing without its mark.
fn differs_in_sqlite(declared: &str) -> bool {
    Type::called_on_port(&TypeName::parse(declared).name).is_some_and(needs_mark)
}

/// The type as it is stored, if it does its job here.
fn checked_type(declared: &str) -> Result<String> {
    let TypeName { name, sizes } = TypeName::parse(declared);
    let element = name.trim_end_matches(" []");
    let is_char = ["char", "character"].contains(&&*name);
    let kind = Type::called(element);
    if name.contains("serial") {
        return Err(numbers_rows(declared));
    }
    // The planner has advice for these.
    if matches!(kind, Some(Type::Numeric | Type::Interval)) || name == "money" {
        return Ok(declared.to_owned());
    }
    let is_known = match Type::called_on_port(&name) {
        Some(Type::Time | Type::Inet | Type::Cidr | Type::MacAddress) => true,
        Some(Type::Array(_)) => kind.is_some() && sizes.is_empty(),
        Some(_) => kind.is_some(),
        None => is_char,
    };
    if !is_known || declared.contains('"') {
        let advice = if is_opaque(declared) { ": use TEXT" } else { "" };
        fail!(NOT_SUPPORTED, "the type {declared} is not supported{advice}");
    }
    let is_text = is_char || kind == Some(Type::Text) && element != "text";
    Ok(match sizes[..] {
        [] if is_char => format!("{declared}(1)"),
        [1..=24] if name == "float" => "real".to_owned(),
        [25..=53] if name == "float" => declared.to_owned(),
        [1..=10_485_760] if is_text => declared.to_owned(),
        [0..=6] if name.starts_with("time") => declared.to_owned(),
        [] if !declared.contains('(') => declared.to_owned(),
        _ => fail!(SYNTAX, "the type {declared} cannot have that size"),
    })
}
