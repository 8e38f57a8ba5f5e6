//! A recursive-descent parser for SQLite's grammar, which records each use of each value.
//!
//! It need not reject all that SQLite rejects. This file parses writes. `queries`, `sources` and
//! `ordering` parse a `SELECT`, and `expressions` the rest.

use std::collections::HashMap;
use std::ops::Range;

use meshrow_values::{Type, normalise};

use super::enclosure::Shape;
use super::flow::{Flow, Id, Nature, Role, Storage, Value};
use super::queries::{Cte, Named, Output, Star};
use super::relations::{Column, Columns, Relations, Scope, Source, Target, Targets};
use super::rewrite::{Edit, constant};
use super::trace::Trace;
use crate::lexer::{Kind, Token, starts_with};
use crate::syntax::Tokens;

/// More than SQLite's parser can nest.
const MAX_DEPTH: usize = 3_000;
/// How many columns may be looked at or copied, besides [`WORK_FOR_TOKEN`].
const WORK: usize = 50_000_000;
const WORK_FOR_TOKEN: usize = 200;

/// The statement is malformed, or too involved to follow.
pub(super) struct Unread;

pub(super) type Read<T = ()> = Result<T, Unread>;

pub(super) struct Reader<'t> {
    pub relations: &'t Relations,
    pub tokens: Tokens<'t>,
    pub at: usize,
    /// For each opening parenthesis, the place after its partner.
    ends: Vec<u32>,
    pub flow: Flow,
    /// The innermost last.
    pub scopes: Vec<Scope>,
    pub ctes: Vec<Cte>,
    pub stars: Vec<Star>,
    pub named: Vec<Named>,
    /// That of the last query which has been read to its end.
    pub shape: Shape,
    /// The edits that convert nothing, such as those that give a write its defaults. None goes around a
    /// query's result.
    pub additions: Vec<(Range<usize>, Edit)>,
    /// The calls that go around single values without converting them: the text before each, and after it.
    pub calls: Vec<(Id, (String, String))>,
    /// Each cast's operand.
    pub casts: HashMap<Id, Id>,
    /// The arguments of the functions that make JSON of their arguments.
    pub embedded: Vec<Id>,
    /// The result columns that take their names from their text.
    pub unnamed: Vec<Output>,
    /// A `USING` matches a timestamp with a date of a table or a view, which has no text to convert.
    pub joins_date_to_time: bool,
    /// A `USING` matches a typed column with the values of a function, which have no text either.
    pub joins_function: bool,
    /// The terms of a compound's `ORDER BY` that repeat a result's text: each with that text, and the
    /// result's number.
    pub repeats: Vec<(Range<usize>, Range<usize>, usize)>,
    /// The types of a view's columns that have a constant which is not of the type.
    pub stand_ins: Vec<Type>,
    /// Present if someone wants to know what each name stands for.
    pub trace: Option<Box<Trace>>,
    depth: usize,
    work: usize,
}

impl<'t> Reader<'t> {
    pub fn new(relations: &'t Relations, tokens: Tokens<'t>) -> Self {
        let (mut ends, mut open) = (vec![tokens.len() as u32; tokens.len()], Vec::new());
        for (at, token) in tokens.iter().enumerate() {
            if token.is("(") {
                open.push(at);
            } else if let Some(start) = open.pop_if(|_| token.is(")")) {
                ends[start] = at as u32 + 1;
            }
        }
        let (flow, scopes, ctes, stars, unnamed) = Default::default();
        let (at, depth, work) = (0, 0, WORK + WORK_FOR_TOKEN * tokens.len());
        Self {
            relations,
            tokens,
            at,
            ends,
            flow,
            scopes,
            ctes,
            stars,
            named: Vec::new(),
            shape: Shape::default(),
            additions: Vec::new(),
            calls: Vec::new(),
            casts: HashMap::new(),
            embedded: Vec::new(),
            unnamed,
            joins_date_to_time: false,
            joins_function: false,
            repeats: Vec::new(),
            stand_ins: Vec::new(),
            trace: None,
            depth,
            work,
        }
    }

    /// The token `ahead` places from here. Past the end, every one is a semicolon.
    pub fn peek(&self, ahead: usize) -> Token<'t> {
        let end = Token { kind: Kind::Symbol, text: ";", offset: 0 };
        self.tokens.get(self.at + ahead).copied().unwrap_or(end)
    }

    pub fn sees(&self, words: &[&str]) -> bool {
        starts_with(&self.tokens[self.at..], words)
    }

    pub fn eat(&mut self, words: &[&str]) -> bool {
        let found = self.sees(words);
        self.at += if found { words.len() } else { 0 };
        found
    }

    pub fn eat_any(&mut self, words: &[&str]) -> bool {
        words.iter().any(|word| self.eat(&[word]))
    }

    pub fn expect(&mut self, word: &str) -> Read {
        if self.eat(&[word]) { Ok(()) } else { Err(Unread) }
    }

    pub fn sees_name(&self, ahead: usize) -> bool {
        self.peek(ahead).is_name() || self.peek(ahead).kind == Kind::String
    }

    pub fn name(&mut self) -> Read<String> {
        let name = self.sees_name(0).then(|| self.peek(0).unquoted()).ok_or(Unread)?;
        self.at += 1;
        Ok(name)
    }

    /// A table's name in lower case, and whether its database was named.
    pub fn table_name(&mut self) -> Read<(String, bool)> {
        let (first, is_qualified) = (self.name()?, self.eat(&["."]));
        Ok((if is_qualified { self.name()? } else { first }.to_ascii_lowercase(), is_qualified))
    }

    /// One item or more, with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Read<T>) -> Read<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(&[","]) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// The names in parentheses, if those come next.
    pub fn names(&mut self) -> Read<Option<Vec<String>>> {
        if !self.eat(&["("]) {
            return Ok(None);
        }
        let (start, names) = (self.at, self.list(Self::name)?);
        self.note(|trace| trace.listed.extend((start..).step_by(2).take(names.len())));
        self.expect(")").map(|()| Some(names))
    }

    /// Passes one token, or all that a pair of parentheses holds.
    pub fn skip(&mut self) {
        let next = if self.sees(&["("]) { self.ends[self.at] as usize } else { self.at + 1 };
        self.at = next.min(self.tokens.len());
    }

    /// Reads the text at another place, and comes back.
    pub fn elsewhere<T>(&mut self, at: usize, read: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        let here = std::mem::replace(&mut self.at, at);
        read(self).inspect(|_| self.at = here)
    }

    pub fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        self.spend(WORK_FOR_TOKEN / 4)?;
        if self.depth == MAX_DEPTH {
            return Err(Unread);
        }
        self.depth += 1;
        stacker::maybe_grow(128 << 10, 1 << 20, || read(self)).inspect(|_| self.depth -= 1)
    }

    pub fn spend(&mut self, work: usize) -> Read {
        self.work = self.work.checked_sub(work).ok_or(Unread)?;
        Ok(())
    }

    pub fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("each clause is read within its query")
    }

    /// Reads the first statement, if it is a query or a write.
    pub fn statement(&mut self) -> Read {
        while self.eat(&[";"]) {}
        let _ = self.eat(&["EXPLAIN"]) && self.eat(&["QUERY", "PLAN"]);
        self.with()?;
        if self.peek(0).is_any(&["SELECT", "VALUES"]) {
            self.query(true)?;
        } else if self.peek(0).is_any(&["INSERT", "REPLACE", "UPDATE", "DELETE"]) {
            self.write()?;
        } else {
            return Ok(());
        }
        self.end()
    }

    fn end(&self) -> Read {
        if self.peek(0).is(";") { Ok(()) } else { Err(Unread) }
    }

    /// Reads a `CREATE VIEW` statement.
    pub fn view(&mut self) -> Read<Columns> {
        self.flow.is_ddl = true;
        let _ = self.eat(&["CREATE", "VIEW"]) && self.eat(&["IF", "NOT", "EXISTS"]);
        self.table_name()?;
        let names = self.names()?;
        self.expect("AS")?;
        let outputs = self.query(true)?;
        outputs.iter().for_each(|output| self.flow.show(output.value));
        self.end()?;
        let columns = self.columns(&outputs, names.as_deref())?;
        for output in &outputs {
            let Nature::Mixed(kind) = self.flow.nature(output.value) else { continue };
            let is_alien = |value: &Value| {
                let text = &self.tokens[value.site.start as usize..value.site.end as usize];
                matches!(text, [only] if constant(only).is_some_and(|it| normalise(&it, kind).is_err()))
            };
            self.stand_ins.extend(self.flow.sources(output.value).any(is_alien).then_some(kind));
        }
        let outside = |column: &Column| {
            let nature = column.origin.map_or(column.nature, |id| self.settled(id));
            Column { nature, origin: None, ..column.clone() }
        };
        Ok(columns.iter().map(outside).collect())
    }

    /// A value's nature, given that no conversion would change `coalesce(at, 'never')`.
    fn settled(&self, id: Id) -> Nature {
        let Nature::Mixed(kind) = self.flow.nature(id) else { return self.flow.nature(id) };
        let is_settled = |value: &Value| match &self.tokens
            [value.site.start as usize..value.site.end as usize]
        {
            _ if value.nature == Nature::Null || value.nature.fits(kind) => true,
            [only] if value.role == Role::Whole => constant(only)
                .is_some_and(|it| !normalise(&it, kind).is_ok_and(|stored| stored != it)),
            _ => false,
        };
        if self.flow.sources(id).all(is_settled) {
            Nature::Typed(kind)
        } else {
            Nature::Mixed(kind)
        }
    }

    /// Reads the expression of a constraint, an index or a generated column that starts at `at`.
    pub fn of_table(&mut self, table: &str, columns: Columns, at: usize) -> Read<Id> {
        self.scopes = vec![Scope::of(Source::new(Some(table.into()), Some(columns)))];
        (self.at, self.flow.is_ddl) = (at, true);
        self.expression()
    }

    fn write(&mut self) -> Read {
        let verb = self.peek(0);
        self.skip();
        let ignores = self.sees(&["OR", "IGNORE"]);
        let replaces = verb.is("REPLACE") || self.sees(&["OR", "REPLACE"]);
        if self.eat(&["OR"]) {
            self.skip();
        }
        self.eat_any(&["INTO", "FROM"]);
        let (name, _) = self.table_name()?;
        let alias = if self.eat(&["AS"]) { self.name()? } else { name.clone() };
        self.index_hint();
        static NONE: Targets = Vec::new();
        let targets = self.relations.targets.get(&name).unwrap_or(&NONE);
        let table = Source::new(Some(alias), self.relations.find(&name));
        if verb.is_any(&["INSERT", "REPLACE"]) {
            self.insert((&name, &table), targets, replaces)?;
        } else {
            self.scopes.push(Scope::of(table.clone()));
            if verb.is("UPDATE") {
                self.expect("SET")?;
                self.list_and_from(|it| it.assignments(targets, ignores, replaces))?;
            }
            self.clause("WHERE")?;
        }
        self.scopes = vec![Scope::of(Source { group: Some(name), ..table })];
        if self.eat(&["RETURNING"]) {
            self.outputs(true)?;
        }
        self.order_and_limit(&[], &[])
    }

    fn insert(
        &mut self,
        (name, table): (&str, &Source),
        targets: &Targets,
        replaces: bool,
    ) -> Read {
        let list = self.at;
        let given: Vec<_> = match self.names()? {
            Some(names) => {
                self.spend(names.len() * targets.len())?;
                names.iter().map(|name| target(targets, name)).collect()
            }
            None => targets.iter().map(Some).collect(),
        };
        let (rows, mut values, mut staged) = (self.at, Vec::new(), None);
        if !self.eat(&["DEFAULT", "VALUES"]) {
            let (is_copied, outputs) = (!self.sees(&["VALUES"]), self.query(false)?);
            values = self.inserted(&outputs, given.len());
            staged = self.staged(&outputs, name);
            for (&value, target) in values.iter().zip(&given) {
                target.inspect(|target| self.flow.meet_timestamp(value, target.precision));
                self.flow.store(value, target.and_then(|it| it.storage), is_copied);
            }
        }
        self.give_defaults(targets, (&given, &values), [list..rows, rows..self.at], replaces);
        self.embedded.clear();
        let hidden = vec![true; table.all().len()];
        let excluded = Source { name: Some("excluded".into()), hidden, ..table.clone() };
        self.scopes.push(Scope { sources: vec![table.clone(), excluded], ..Scope::default() });
        while self.eat(&["ON", "CONFLICT"]) {
            if self.sees(&["("]) {
                self.skip();
                self.clause("WHERE")?;
            }
            if !self.eat(&["DO", "NOTHING"]) {
                ["DO", "UPDATE", "SET"].iter().try_for_each(|word| self.expect(word))?;
                self.assignments(targets, false, false)?;
                self.clause("WHERE")?;
            }
        }
        // For `RETURNING`, any SQLite reads the rows into a temporary table.
        if let Some(staged) = staged.filter(|_| !self.sees(&["RETURNING"])) {
            let embedded = std::mem::take(&mut self.embedded);
            self.keep_marks(&staged, &given, &embedded);
        }
        Ok(())
    }

    fn assignments(&mut self, targets: &Targets, ignores: bool, replaces: bool) -> Read {
        let assignment = |it: &mut Self| {
            let names = it.names()?.map_or_else(|| it.name().map(|name| vec![name]), Ok)?;
            it.spend(names.len() * targets.len())?;
            it.eat_any(&["=", "=="]).then_some(()).ok_or(Unread)?;
            let start = it.at;
            let values = if names.len() > 1 { it.assigned_row()? } else { vec![it.expression()?] };
            let assigned: Vec<_> = names.iter().map(|name| target(targets, name)).collect();
            if replaces {
                it.default_assigned_nulls(&assigned, start..it.at);
            }
            for (target, value) in assigned.into_iter().zip(values) {
                target.inspect(|target| it.flow.meet_timestamp(value, target.precision));
                let storage = match target.and_then(|it| it.storage) {
                    Some(Storage::Form(kind)) if ignores => Some(Storage::StrictForm(kind)),
                    other => other,
                };
                it.flow.store(value, storage, false);
            }
            Ok(())
        };
        self.list(assignment).map(drop)
    }

    fn assigned_row(&mut self) -> Read<Vec<Id>> {
        if !self.sees(&["("]) || !self.peek(1).is_any(&["SELECT", "VALUES", "WITH"]) {
            return self.expression().map(|row| self.flow.columns(row));
        }
        self.expect("(")?;
        let outputs = self.subquery(false)?;
        self.shape.gives_one_row = true;
        Ok(self.enclose(&outputs, self.shape.drops_duplicates()))
    }

    /// The expression after `word`, if that comes next.
    pub fn clause(&mut self, word: &str) -> Read {
        if self.eat(&[word]) { self.condition().map(drop) } else { Ok(()) }
    }

    pub fn index_hint(&mut self) {
        if !self.eat(&["NOT", "INDEXED"]) && self.eat(&["INDEXED", "BY"]) {
            self.skip();
        }
    }
}

pub(super) fn target<'t>(targets: &'t Targets, column: &str) -> Option<&'t Target> {
    targets.iter().find(|it| it.name.eq_ignore_ascii_case(column))
}
