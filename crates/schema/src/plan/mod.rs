//! Turns DDL into a [`Change`] by rehearsing it on an empty copy of the schema.

pub(crate) mod columns;
mod linearizable;
mod mortal;
mod preview;
mod readers;
mod renewal;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use self::preview::Kept;
pub(crate) use self::readers::doubt_in_column;
use self::views::Alteration;
use crate::change::Step;
use crate::computed::SUSPENDED;
use crate::error::refuse;
use crate::lexer::{self, Kind, render, render_with, tokenize};
use crate::normalise::ddl;
use crate::rules::{self, Judge, Rewrites};
use crate::scratch::Scratch;
use crate::sizes::Sizes;
use crate::syntax::{Cursor, IndexSyntax, TableSyntax, Tokens, has_words};
use crate::{
    Catalog, Change, Error, Index, Table, UniqueKey, View, forms, inspect, oldest, options, quote,
};

const MAX_DDL_BYTES: usize = 2 << 20;
const MAX_STATEMENTS: usize = 5_000;
const MAX_TABLES: usize = 2_000;

/// Validates `ddl` against `catalog`, as one change. Each text may hold several statements.
pub fn plan<S: AsRef<str>>(catalog: &Catalog, ddl: &[S]) -> Result<Change, Error> {
    rehearse(catalog, ddl, &|_| false).map(|(change, _)| change)
}

/// Like [`plan`], but takes what `ddl` creates as it is. It shows how nodes fare with a schema that
/// was agreed under looser rules, and is not for clients' DDL.
pub fn plan_unjudged<S: AsRef<str>>(catalog: &Catalog, ddl: &[S]) -> Result<Change, Error> {
    rehearse(catalog, ddl, &|_| true).map(|(change, _)| change)
}

/// Says by its name whether a table, index or view is taken without a look at the rules. What a
/// fleet already has may be older than they are.
pub(crate) type Exempt<'a> = &'a dyn Fn(&str) -> bool;

/// The change, and the catalog that it leads to.
pub(crate) fn rehearse<S: AsRef<str>>(
    catalog: &Catalog,
    ddl: &[S],
    exempt: Exempt,
) -> Result<(Change, Catalog), Error> {
    rehearse_on(Draft::new(catalog)?, ddl, exempt)
}

/// The schema that a file describes. Its views are not bound, since the live schema decides how.
pub(crate) fn described(file: &str, exempt: Exempt) -> Result<Catalog, Error> {
    let draft = Draft { binds: false, ..Draft::new(&Catalog::default())? };
    rehearse_on(draft, &[file], exempt).map(|(_, catalog)| catalog)
}

fn rehearse_on<S: AsRef<str>>(
    mut draft: Draft,
    ddl: &[S],
    exempt: Exempt,
) -> Result<(Change, Catalog), Error> {
    let too_large = |what: String| Error::TooLarge(format!("{what}. Send it in parts"));
    if ddl.iter().map(|text| text.as_ref().len()).sum::<usize>() > MAX_DDL_BYTES {
        return Err(too_large(format!("a schema change is limited to {MAX_DDL_BYTES} bytes")));
    }
    let texts: Vec<_> = ddl.iter().map(|text| tokenize(text.as_ref())).collect();
    if texts.iter().flat_map(|tokens| lexer::statements(tokens)).count() > MAX_STATEMENTS {
        return Err(too_large(format!(
            "a schema change is limited to {MAX_STATEMENTS} statements"
        )));
    }
    for (number, tokens) in texts.iter().enumerate() {
        for statement in lexer::statements(tokens) {
            draft.statement(ddl[number].as_ref(), statement, exempt).map_err(|error| {
                error.blame(Some(number), &describe(ddl[number].as_ref(), statement))
            })?;
            draft.change.room()?;
        }
    }
    let (change, catalog) = draft.finish()?;
    change.room().map(|_| (change, catalog))
}

/// Enough of a statement for its author to find it.
fn describe(text: &str, statement: Tokens) -> String {
    let head = statement.iter().take(8).take_while(|token| !token.is_any(&["(", "AS"])).count();
    let head: String = render(&statement[..head.max(1)]).chars().take(100).collect();
    match text[..statement[0].offset].matches('\n').count() {
        0 => head,
        newlines => format!("line {}, {head}", newlines + 1),
    }
}

/// A change in the making, for a client that sends DDL a statement at a time.
pub struct Draft {
    conn: Scratch,
    catalog: Catalog,
    change: Change,
    /// The schema before this change.
    old: Catalog,
    /// The views that this change creates under the rules, each with its
    /// [typed constants](ddl::typed_constants) at that time.
    new_views: BTreeMap<String, ddl::TypedConstants>,
    /// The id of each table that this change creates with its options spelt out. One in its stored form comes
    /// from a fleet that has it already.
    declared: BTreeSet<u32>,
    /// Whether views are [bound](crate::views), and what is new is [guarded](crate::guards).
    binds: bool,
    /// See [`Draft::keep_indexes`].
    kept: Option<Kept>,
}

impl Draft {
    pub fn new(catalog: &Catalog) -> Result<Self, Error> {
        let conn = Scratch::new(catalog)?;
        let change =
            Change { base: catalog.version, nonce: 0, steps: Vec::new(), notes: Vec::new() };
        let (catalog, old) = (catalog.clone(), catalog.clone());
        let (new_views, declared) = Default::default();
        Ok(Self { conn, catalog, change, old, new_views, declared, binds: true, kept: None })
    }

    /// Checks more DDL. After an error the draft must be dropped.
    pub fn add(&mut self, ddl: &str) -> Result<(), Error> {
        if ddl.len() > MAX_DDL_BYTES || self.change.steps.len() >= MAX_STATEMENTS {
            let limits = format!("{MAX_DDL_BYTES} bytes and {MAX_STATEMENTS} statements");
            return Err(Error::TooLarge(format!("a schema change is limited to {limits}")));
        }
        for statement in lexer::statements(&tokenize(ddl)) {
            let judged = self.statement(ddl, statement, &|_| false);
            judged.map_err(|it| it.blame(None, &describe(ddl, statement)))?;
            self.change.room()?;
        }
        Ok(())
    }

    fn statement(&mut self, source: &str, tokens: Tokens, exempt: Exempt) -> Result<(), Error> {
        if tokens.iter().any(|token| token.text.contains('\0')) {
            refuse!("the statement holds a NUL character. Save the text as UTF-8");
        }
        // SQLite would take such a space as a letter, and `a TEXT` as one name.
        let words = tokens.iter().filter(|token| token.kind == Kind::Word);
        if let Some(space) = words.flat_map(|it| it.text.chars()).find(|it| it.is_whitespace()) {
            refuse!("U+{:04X} is no space to SQLite. Use an ordinary one", u32::from(space));
        }
        let mut cursor = Cursor { rest: tokens };
        if cursor.eat(&["CREATE", "UNIQUE", "INDEX"]) {
            self.create_unique(tokens, cursor, exempt)
        } else if cursor.eat(&["CREATE"]) {
            self.create(source, tokens, cursor, exempt)
        } else if cursor.eat(&["ALTER", "TABLE"]) {
            self.alter_table(tokens, cursor, exempt)
        } else if let Some(kind) =
            ["TABLE", "INDEX", "VIEW", "TRIGGER"].into_iter().find(|it| cursor.eat(&["DROP", it]))
        {
            cursor.eat(&["IF", "EXISTS"]);
            let name = cursor.name()?;
            rules::check_name(&name)?;
            self.run(render(tokens), Some(name).filter(|_| kind == "TABLE"), None)
        } else {
            refuse!(
                "a schema change can only CREATE, ALTER or DROP tables, indexes and views. Write \
                 rows in a transaction"
            )
        }
    }

    fn create(
        &mut self,
        source: &str,
        tokens: Tokens,
        mut cursor: Cursor,
        exempt: Exempt,
    ) -> Result<(), Error> {
        let Some(kind) = ["TABLE", "INDEX", "VIEW"].into_iter().find(|it| cursor.eat(&[it])) else {
            return Err(Error::refused(cannot_create(cursor.rest)));
        };
        let if_absent = cursor.eat(&["IF", "NOT", "EXISTS"]);
        let name = cursor.name()?;
        rules::check_name(&name)?;
        let exists = "SELECT 1 FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE";
        if kind == "TABLE" && cursor.eat(&["AS"]) {
            refuse!(
                "CREATE TABLE … AS SELECT has no primary key, and would copy different rows on \
                 each node. Create the table, then run INSERT … SELECT in a transaction"
            );
        }
        if kind == "TABLE"
            && let Some(sql) = options::stored(tokens)?
        {
            let is_new = !exempt(&name) && !self.catalog.has_name(&name);
            self.declared.extend(is_new.then_some(self.catalog.last_table_id + 1));
            return self.statement(&sql, &tokenize(&sql), exempt);
        } else if self.create_for_leases(&name, tokens, exempt(&name))? {
            return Ok(());
        }
        if if_absent && self.conn.prepare(exists)?.exists([&name])? {
            return Ok(self.conn.execute(&render(tokens), []).map(drop)?);
        }
        if self.create_for_linearizable(&name, tokens, exempt)? {
            return Ok(());
        }
        let sql = || if kind == "VIEW" { View::rendered(source, tokens) } else { render(tokens) };
        match kind {
            "TABLE" if exempt(&name) => {
                self.create_exempt_table(tokens, name.clone())?;
                self.provide_for_leases(&name)
            }
            _ if exempt(&name) => self.run(sql(), None, None),
            "TABLE" => {
                let columns = TableSyntax::parse(tokens).map(|it| it.columns).unwrap_or_default();
                self.create_table(&forms::constrain(tokens, &columns)?, name.clone())?;
                mortal::check_options(self.table(&name)?)?;
                self.provide_for_leases(&name)
            }
            "INDEX" => self.create_index(tokens, &name),
            _ => self.create_view(sql(), name),
        }
    }

    fn create_table(&mut self, sql: &str, name: String) -> Result<(), Error> {
        let tokens = &tokenize(sql);
        oldest::check_depth(tokens)?;
        let (sizes, outline) = (Sizes::new(tokens), TableSyntax::parse(tokens));
        outline.iter().flat_map(|it| it.definitions()).try_for_each(|it| sizes.check(it))?;
        self.conn.prepare(&render(tokens)).map(drop).or_else(|error| {
            // Our own words are better for these two.
            let text = error.to_string();
            let ours = text.contains("PRIMARY KEY missing") || text.contains("AUTOINCREMENT");
            if ours { Ok(()) } else { Err(error) }
        })?;
        let sql = ddl::table(&name, sql)?;
        let tokens = &tokenize(&sql);
        let syntax = TableSyntax::of(tokens)?;
        syntax.definitions().try_for_each(rules::check_clauses)?;
        if !syntax.definitions().any(|definition| has_words(definition, &["PRIMARY", "KEY"])) {
            refuse!("nodes match rows by their primary key, and this table has none. Declare one");
        }
        if self.catalog.tables.len() >= MAX_TABLES {
            return Err(Error::TooLarge(format!("a schema is limited to {MAX_TABLES} tables")));
        }
        let suffix = without_rowid(&syntax);
        // A rollback has SQLite read its whole schema again, and a new table needs no other.
        let alone = Scratch::new(&Catalog::default())?;
        let rewrites = Self::trial(&alone, &(render(tokens) + suffix), &name, true, |judge| {
            judge.keys()?;
            syntax.definitions().try_for_each(|definition| judge.checks(definition))?;
            let mut rewrites = Rewrites::new();
            for column in &syntax.columns {
                rewrites.extend(judge.column(column)?);
            }
            Ok(rewrites)
        })?;
        let sql = self.rewritten(tokens, &name, &rewrites) + suffix;
        let sql = self.with_doubtful_columns_stored(sql, &name)?;
        let sql = self.with_columns_marked(sql, None);
        // SQLite looks for the functions in a key's default only when it compiles an insert that uses it.
        let insert = format!("INSERT INTO {} DEFAULT VALUES", quote(&name));
        self.run_judged(sql, None, Some(name))?;
        Ok(self.conn.prepare(&insert).map(drop)?)
    }

    /// No fleet has what this still refuses, and a diff would overlook it.
    fn create_exempt_table(&mut self, tokens: Tokens, name: String) -> Result<(), Error> {
        self.conn.prepare(&render(tokens))?;
        let syntax = TableSyntax::of(tokens)?;
        syntax.definitions().try_for_each(rules::check_clauses)?;
        self.run(render(tokens) + without_rowid(&syntax), None, Some(name.clone()))?;
        rules::check_unique(&self.conn, &name)
    }

    fn create_index(&mut self, tokens: Tokens, name: &str) -> Result<(), Error> {
        let sql = render(tokens);
        if sql.contains(SUSPENDED) {
            refuse!("the string {SUSPENDED} is reserved");
        }
        if let Ok(index) = IndexSyntax::of(tokens) {
            self.check_size(&index.table, tokens)?;
        }
        self.conn.prepare(&sql)?;
        let table = self.table(&IndexSyntax::of(tokens)?.table)?;
        let sql = ddl::index(table, &sql)?;
        let tokens = &tokenize(&sql);
        let index = IndexSyntax::of(tokens)?;
        if tokens[1].is("UNIQUE") && self.declared.contains(&table.id) {
            let own = Index { name: name.to_owned(), table: table.name.clone(), sql: sql.clone() };
            let key = UniqueKey::of_index(table, &own);
            key.map_or(Ok(()), |key| rules::check_unique_types(table, &key))?;
        }
        let judge = Judge::new(&self.conn, table, table.id > self.old.last_table_id);
        let tests = judge.index(&index)?.join(" AND ");
        if tests.is_empty() {
            return self.run_judged(sql, None, None);
        }
        self.change.notes.push(format!(
            "index {name} leaves out rows that hold no JSON text, so a query uses it only if it \
             also says AND {tests}"
        ));
        let condition = match index.condition {
            [] => tests,
            condition => format!("{tests} AND ({})", render(condition)),
        };
        self.run_judged(format!("{} WHERE {condition}", render(index.head)), None, None)
    }

    fn alter_table(
        &mut self,
        tokens: Tokens,
        mut cursor: Cursor,
        exempt: Exempt,
    ) -> Result<(), Error> {
        let name = cursor.name()?;
        rules::check_name(&name)?;
        let mut after = name.clone();
        let of_constraint = cursor.rest.get(1).is_some_and(|next| {
            next.is_any(&["CONSTRAINT", "CHECK", "PRIMARY", "UNIQUE", "FOREIGN"])
        });
        if cursor.eat(&["ALTER"]) {
            return self.alter_column(&name, cursor);
        } else if cursor.eat(&["DROP", "CONSTRAINT"]) {
            return self.drop_check(&name, cursor);
        } else if of_constraint || cursor.eat(&["MODIFY"]) {
            refuse!("{}", columns::FIXED);
        } else if cursor.eat(&["SET", "("]) {
            refuse!(
                "a table gets its options when it is created. Create a new table WITH (…), and copy \
                 the rows"
            );
        }
        let verb = ["ADD", "DROP", "RENAME"].into_iter().find(|verb| cursor.eat(&[verb]));
        let is_tables = verb == Some("RENAME") && cursor.eat(&["TO"]);
        let _ = is_tables || cursor.eat(&["COLUMN"]);
        let (head, adds) = (&tokens[..tokens.len() - cursor.rest.len()], verb == Some("ADD"));
        if adds && cursor.eat(&["IF", "NOT", "EXISTS"])
            || verb == Some("DROP") && cursor.eat(&["IF", "EXISTS"])
        {
            let plain = [head, cursor.rest].concat();
            return match self.table(&name)?.column(&cursor.name()?).is_some() == adds {
                true => Ok(()),
                false => self.alter_table(&plain, Cursor { rest: &plain[2..] }, exempt),
            };
        }
        let (definition, sql) = (cursor.rest, render(tokens));
        let alteration = match (verb, cursor.name()) {
            (Some("ADD"), Ok(column)) => Alteration::Add(column),
            (Some("DROP"), Ok(column)) => Alteration::Drop(column),
            (_, to) if is_tables => {
                after = to?;
                rules::check_name(&after)?;
                mortal::check_free(&after)?;
                Alteration::Rename { column: None, to: after.clone() }
            }
            (Some(_), Ok(column)) => {
                let to = tokens[tokens.len() - 1].unquoted();
                rules::check_column_name(&to)?;
                Alteration::Rename { column: Some(column), to }
            }
            // SQLite says what is wrong with it.
            _ => return self.run(sql, Some(name), Some(after)),
        };
        if exempt(&name) {
            return self.run(sql, Some(name), Some(after));
        }
        let old = self.catalog.table(&name).cloned();
        self.keeping_views((&name, &alteration), &sql, |draft| match alteration {
            Alteration::Add(_) => {
                let constrained = forms::constrain(tokens, &[definition])?;
                draft.add_column(&constrained, name.clone(), tokens.len() - definition.len())
            }
            _ => draft.run(sql.clone(), Some(name.clone()), Some(after.clone())),
        })?;
        old.map_or(Ok(()), |old| self.keep_check_names(&old, &after))
    }

    /// The column's definition starts at the token `start`.
    fn add_column(&mut self, sql: &str, name: String, start: usize) -> Result<(), Error> {
        let column = &tokenize(sql)[start..];
        rules::check_clauses(column)?;
        options::check_added(column)?;
        self.check_size(&name, column)?;
        if has_words(column, &["UNIQUE"]) {
            refuse!("{}", rules::NO_UNIQUE);
        }
        self.conn.prepare(sql)?;
        let sql = ddl::column(self.table(&name)?, sql, start)?;
        let tokens = &tokenize(&sql);
        let column = &tokens[start..];
        let fresh = self.table(&name)?.id > self.old.last_table_id;
        let rewrites = Self::trial(&self.conn, &render(tokens), &name, fresh, |judge| {
            judge.checks(column)?;
            let rewrites = judge.column(column)?;
            match judge.table.columns.last().and_then(|added| added.generated) {
                _ if fresh => {}
                None => crate::defaults::check_added(judge.table, column)?,
                Some(crate::Generated::Virtual) => {}
                Some(crate::Generated::Stored) => refuse!(
                    "SQLite cannot add a STORED column on a node that holds rows. Make it VIRTUAL"
                ),
            }
            Ok(rewrites)
        })?;
        let sql = self.rewritten(tokens, &name, &rewrites);
        let sql = self.with_columns_marked(sql, Some(start));
        self.run_judged(sql, Some(name.clone()), Some(name))
    }

    fn check_size(&self, table: &str, definition: Tokens) -> Result<(), Error> {
        let check = |table: &Table| Sizes::new(&tokenize(&table.sql)).check(definition);
        self.catalog.table(table).map_or(Ok(()), check)
    }

    fn table(&self, name: &str) -> Result<&Table, Error> {
        self.catalog.table(name).ok_or_else(|| Error::refused(format!("no such table: {name}")))
    }

    /// Runs `sql` as the user wrote it, judges the table that results, and takes it back.
    fn trial(
        conn: &Scratch,
        sql: &str,
        table: &str,
        fresh: bool,
        judge: impl FnOnce(&Judge) -> Result<Rewrites, Error>,
    ) -> Result<Rewrites, Error> {
        let undone_on_drop = conn.unchecked_transaction()?;
        undone_on_drop.execute(sql, [])?;
        let table = inspect::read_table(conn, table, 0, None)?;
        // SQLite finds a loop among generated columns only when it compiles a write.
        let column = table.key_columns().next().map_or("", |column| &column.name);
        let insert = format!("INSERT INTO {} ({}) VALUES (0)", quote(&table.name), quote(column));
        conn.prepare(&insert)?;
        judge(&Judge::new(conn, &table, fresh))
    }

    fn rewritten(&mut self, tokens: Tokens, table: &str, rewrites: &Rewrites) -> String {
        if !rewrites.is_empty() {
            let note = format!("a generated column of {table} takes all but JSON text for NULL");
            self.change.notes.push(note);
        }
        // The spaces keep a guard apart from a neighbouring keyword, as in `NOT"meta"`.
        render_with(tokens, |token| rewrites.get(&token.offset).map(|guard| format!(" {guard} ")))
    }

    /// Runs a statement whose text goes into the file, where other programs must parse it.
    fn run_judged(
        &mut self,
        sql: String,
        before: Option<String>,
        after: Option<String>,
    ) -> Result<(), Error> {
        self.run(sql.clone(), before, after)?;
        self.change.notes.extend(oldest::check(&tokenize(&sql))?);
        Ok(())
    }

    /// Runs a statement, and adds it to the change unless it did nothing.
    fn run(
        &mut self,
        sql: String,
        before: Option<String>,
        after: Option<String>,
    ) -> Result<(), Error> {
        let version = |conn: &Connection| {
            conn.pragma_query_value(None, "schema_version", |row| row.get::<_, i64>(0))
        };
        let old_version = version(&self.conn)?;
        self.conn.execute(&sql, [])?;
        if version(&self.conn)? != old_version {
            let step = Step { sql, before, after };
            inspect::follow_step(&self.conn, &mut self.catalog, &step)?;
            self.change.steps.push(step);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<(Change, Catalog), Error> {
        self.finish_linearizable_tables()?;
        self.finish_mortal_tables()?;
        self.finish_views()?;
        self.note_doubts()?;
        let mut seen = BTreeSet::new();
        self.change.notes.retain(|note| seen.insert(note.clone()));
        Ok((self.change, self.catalog))
    }
}

/// What must follow a `CREATE TABLE` statement for the table to have no rowid.
fn without_rowid(table: &TableSyntax) -> &'static str {
    match table.options {
        [] => " WITHOUT ROWID",
        options if has_words(options, &["WITHOUT"]) => "",
        _ => ", WITHOUT ROWID",
    }
}

fn cannot_create(what: Tokens) -> &'static str {
    match what.first().map(|word| word.text.to_ascii_uppercase()).as_deref() {
        Some("TEMP" | "TEMPORARY") => {
            "temporary objects belong to one connection and cannot replicate. Use an ordinary \
             table, or a WITH clause"
        }
        Some("TRIGGER") => {
            "a trigger would see different rows on each node. Make its writes in the same \
             transaction as the statement, or use a generated column or a view"
        }
        Some("VIRTUAL") => {
            "a virtual table keeps its rows where they cannot be merged. Use an ordinary table \
             with an index"
        }
        _ => "syntax error: TABLE, INDEX or VIEW should follow CREATE",
    }
}
