//! Rewrites a view so that each name in it is unambiguous.
//!
//! SQLite keeps a view as text, and resolves its names at each use. Each [`Binding`] removes one
//! kind of ambiguity. [`crate::views`] chooses among them, and has SQLite confirm the result.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::flow::{Id, Role};
use super::reader::Reader;
use super::relations::Relations;
use super::rewrite::{Edits, edit_at, finish};
use super::trace::{Mention, Starred, Trace};
use crate::lexer::{Kind, Token, closing, outermost, render, starts_with, tokenize};
use crate::syntax::Tokens;
use crate::{Catalog, View, quote};

/// Each use of an alias repeats its expression, so a short view could grow without end.
const MAX_REPEATED_TOKENS: usize = 100_000;

pub(crate) const NO_CONDITION: &str = "ON TRUE";

#[derive(Clone, Copy)]
pub(crate) enum Binding<'a> {
    /// Puts its table's name before each column that another table could claim.
    Columns,
    /// Puts its expression in place of each use of a result's alias, which a column would hide.
    Aliases,
    /// Makes each `NATURAL` join one with `USING`.
    Joins,
    /// Lists the columns of each `*`.
    Stars,
    /// Gives an alias to each result that is a column, so that its name outlasts a rename.
    ColumnNames,
    /// Gives each result the name that it has in PostgreSQL.
    PostgresNames,
    /// Renames each `WITH` query that SQLite could take for what PostgreSQL would not.
    PostgresScopes,
    /// Follows the rename of a table, or of its `column`.
    Rename { table: &'a str, column: Option<&'a str>, to: &'a str },
}

/// The tables and views that one view reads.
pub(crate) struct Binder(Relations);

impl Binder {
    pub fn new(catalog: &Catalog, view: &str) -> Self {
        Self(Relations::behind(catalog, &tokenize(view)))
    }

    /// The `CREATE VIEW` statement with this binding. Nothing if it has it, or cannot be read.
    pub fn bind(&self, view: &str, binding: Binding) -> Option<String> {
        let tokens = tokenize(view);
        let is_postgres = matches!(binding, Binding::PostgresNames | Binding::PostgresScopes);
        let (mut reader, trace) = self.read(&tokens, is_postgres)?;
        // A column keeps its name with its table's before it.
        let names_all = matches!(binding, Binding::PostgresNames);
        reader.unnamed.retain(|it| it.name.is_none() && !names_all);
        let mut editor =
            Editor { reader: &reader, tokens: &tokens, trace: &trace, edits: Edits::new() };
        match binding {
            Binding::Columns => editor.qualify(|_, _| true),
            Binding::Aliases => editor.replace_aliases()?,
            Binding::Joins => editor.list_natural_columns(),
            Binding::Stars => editor.list_stars(),
            Binding::ColumnNames => editor.name_results(Editor::column_name),
            Binding::PostgresNames => {
                editor.fold_names();
                editor.name_results(Editor::postgres_name);
            }
            Binding::PostgresScopes => editor.rename_with_queries(),
            Binding::Rename { table, column, to } => editor.rename(table, column, to),
        }
        let edits = Some(editor.edits).filter(|it| !it.is_empty())?;
        let bound = finish(&reader, view, edits).ok()?;
        Some(View::rendered(&bound, &tokenize(&bound)))
    }

    /// Whether the view has a join in parentheses, in which SQLite's `ALTER TABLE` finds no names.
    pub fn has_nested_join(&self, view: &str) -> bool {
        self.read(&tokenize(view), false).is_some_and(|(_, trace)| trace.has_nested_join)
    }

    fn read<'t>(&'t self, view: Tokens<'t>, is_postgres: bool) -> Option<(Reader<'t>, Box<Trace>)> {
        let mut reader = Reader::new(&self.0, view);
        reader.trace = Some(Box::new(Trace { is_postgres, ..Trace::default() }));
        reader.view().ok()?;
        reader.trace.take().map(|trace| (reader, trace))
    }
}

struct Editor<'e> {
    reader: &'e Reader<'e>,
    tokens: Tokens<'e>,
    trace: &'e Trace,
    edits: Edits,
}

impl Editor<'_> {
    fn replace(&mut self, site: Range<usize>, text: &str) {
        // The new text must not run into its neighbours, as it would in `SELECT*FROM`.
        let gap = |it: Option<&Token>| {
            if it.is_some_and(|it| it.kind != Kind::Symbol) { " " } else { "" }
        };
        let [before, after] = [site.start - 1, site.end].map(|at| gap(self.tokens.get(at)));
        edit_at(&mut self.edits, site).instead = Some([before, text, after].concat());
    }

    fn append(&mut self, site: Range<usize>, text: &str) {
        let is_closed = self.tokens.get(site.end).is_none_or(|it| it.is_any(&[",", ")"]));
        edit_at(&mut self.edits, site).after =
            [" ", text, if is_closed { "" } else { " " }].concat();
    }

    /// Names that start with `stem`, and that the view does not have.
    fn unused_names(&self, stem: &str) -> impl Iterator<Item = String> {
        let is_used =
            |name: &str| self.tokens.iter().any(|it| it.unquoted().eq_ignore_ascii_case(name));
        (1..).map(move |number| format!("{stem}_{number}")).filter(move |name| !is_used(name))
    }

    /// The name of the source at this [place](super::relations::Source::place). A subquery that has
    /// none gets one.
    fn source_name(&mut self, place: usize) -> String {
        if !self.tokens[place].is(")") {
            return self.tokens[place].text.to_owned();
        }
        let earlier = self.trace.sources.range(..place).filter(|&&at| self.tokens[at].is(")"));
        let name = self.unused_names(&format!("query_{}", earlier.count() + 1)).next();
        let name = name.unwrap_or_default();
        self.append(place..place + 1, &format!("AS {name}"));
        name
    }

    /// `is_wanted` gets a column's name, and whether it belongs to an outer query.
    fn qualify(&mut self, is_wanted: impl Fn(&Token, bool) -> bool) {
        for (&at, mention) in &self.trace.mentions {
            if let Mention::Column { source, is_loose: true, is_outer, .. } = *mention
                && is_wanted(&self.tokens[at], is_outer)
            {
                let text = format!("{}.{}", self.source_name(source), self.tokens[at].text);
                self.replace(at..at + 1, &text);
            }
        }
    }

    fn replace_aliases(&mut self) -> Option<()> {
        let mut room = MAX_REPEATED_TOKENS;
        for (&at, mention) in &self.trace.mentions {
            let Mention::Alias(value) = mention else { continue };
            let expression = &self.tokens[self.trace.results.get(value)?.site.clone()];
            room = room.checked_sub(expression.iter().map(|it| 1 + it.text.len() / 8).sum())?;
            self.replace(at..at + 1, &format!("({})", render(expression)));
        }
        Some(())
    }

    fn list_natural_columns(&mut self) {
        for (&word, &(last, ref names)) in &self.trace.naturals {
            let names: Vec<_> = names.iter().map(|name| quote(name)).collect();
            let condition = match &names[..] {
                [] => NO_CONDITION.to_owned(),
                names => format!("USING ({})", names.join(", ")),
            };
            self.replace(word..word + 1, "");
            self.append(last..last + 1, &condition);
        }
    }

    fn list_stars(&mut self) {
        for (&at, columns) in &self.trace.stars {
            // The columns of `EXISTS (SELECT *` make no difference, but in a compound query.
            if starts_with(&self.tokens[at - 3..], &["EXISTS", "(", "SELECT"])
                && let Some(end) = closing(self.tokens, at - 2)
                && !outermost(&self.tokens[at..end])
                    .any(|(_, it)| it.is_any(&["UNION", "INTERSECT", "EXCEPT"]))
            {
                continue;
            }
            let result = |Starred { source, name }: &Starred| {
                let prefix = source.map_or(String::new(), |place| self.source_name(place) + ".");
                format!("{prefix}{0} AS {0}", quote(name))
            };
            let list = columns.iter().map(result).collect::<Vec<_>>().join(", ");
            self.replace(if self.tokens[at - 1].is(".") { at - 2 } else { at }..at + 1, &list);
        }
    }

    /// SQLite keeps the case of a name that has no quotes.
    fn fold_names(&mut self) {
        let aliases = self.trace.results.values().filter_map(|result| result.alias);
        for at in aliases.chain(self.trace.listed.iter().copied()) {
            let name = self.tokens[at];
            if name.kind == Kind::Word && name.text != name.folded() {
                self.replace(at..at + 1, &name.folded());
            }
        }
    }

    fn name_results(&mut self, name_of: fn(&Self, Id) -> Option<String>) {
        let mut names = HashSet::new();
        for (&value, result) in &self.trace.results {
            let is_wanted = result.is_named && result.alias.is_none();
            let Some(name) = is_wanted.then(|| name_of(self, value)).flatten() else { continue };
            self.append(result.site.clone(), &format!("AS {}", quote(&name)));
            names.insert(name.to_ascii_lowercase());
        }
        // To SQLite an alias hides an outer query's column.
        self.qualify(|name, is_outer| {
            is_outer && names.contains(&name.unquoted().to_ascii_lowercase())
        });
    }

    /// The tokens of a value, unless it is a result with a `+` before it.
    fn text_of(&self, id: Id) -> Option<Tokens<'_>> {
        let site = &self.reader.flow.values[id].site;
        let start = self.trace.results.get(&id).map_or(site.start as usize, |it| it.site.start);
        let is_whole = self.tokens.get(start..site.start as usize)?.iter().all(|it| it.is("("));
        is_whole.then(|| &self.tokens[site.start as usize..site.end as usize])
    }

    fn column_name(&self, id: Id) -> Option<String> {
        let is_column = self.reader.flow.values[id].role == Role::Name;
        self.text_of(id)?.last().filter(|_| is_column).map(Token::unquoted)
    }

    fn postgres_name(&self, id: Id) -> Option<String> {
        let is_case = self.reader.flow.values[id].role == Role::Choice
            && self.text_of(id).is_some_and(|it| starts_with(it, &["CASE"]));
        Some(self.firm_name(id).unwrap_or_else(|| if is_case { "case" } else { "?column?" }.into()))
    }

    /// The name that PostgreSQL takes from a column, a function or a subquery.
    fn firm_name(&self, id: Id) -> Option<String> {
        let (flow, text) = (&self.reader.flow, self.text_of(id)?);
        let (first, role) = (text.first()?, flow.values[id].role);
        let words: Vec<_> = outermost(text).skip(1).map(|(_, it)| *it).collect();
        match role {
            Role::Name => text.last().map(Token::folded),
            Role::Choice if first.is("(") => {
                let only = flow.parts(id).next()?;
                // That of a compound query is itself a choice, among the results of its parts.
                let mut firsts = [only].into_iter().chain(flow.parts(only));
                let (id, result) = firsts.find_map(|it| self.trace.results.get_key_value(&it))?;
                result.alias.map(|at| self.tokens[at].folded()).or_else(|| self.postgres_name(*id))
            }
            Role::Choice if first.is("CASE") => {
                let last = flow.parts(id).last()?;
                let before = &self.tokens[..flow.values[last].site.start as usize];
                before.iter().rfind(|it| !it.is("("))?.is("ELSE").then(|| self.firm_name(last))?
            }
            _ if !first.is_name() || first.is_any(&["NOT", "NULL", "TRUE", "FALSE"]) => None,
            // The port casts only constants, and those are named after their type.
            _ if first.is("CAST") => {
                text.rsplit(|it| it.is("AS")).next()?.first().map(Token::folded)
            }
            _ => {
                let rest = &words[usize::from(starts_with(&words, &["FILTER"]))..];
                let has_named_window = text[text.len().saturating_sub(2)].is("OVER");
                let window =
                    usize::from(starts_with(rest, &["OVER"])) + usize::from(has_named_window);
                let name = if first.is("trim") { "btrim".into() } else { first.folded() };
                (rest.len() == window).then_some(name)
            }
        }
    }

    fn rename_with_queries(&mut self) {
        let name = |at: usize| self.tokens[at].unquoted().to_ascii_lowercase();
        let mut meanings = HashMap::<_, HashSet<_>>::new();
        for (&at, &definition) in &self.trace.relations {
            meanings.entry(name(at)).or_default().insert(definition);
        }
        let definitions = self.trace.relations.iter().filter(|&(&at, &it)| it == Some(at));
        let shared = definitions.map(|(&at, _)| at).filter(|&at| meanings[&name(at)].len() > 1);
        let new_names: HashMap<_, _> = shared.zip(self.unused_names("with")).collect();
        for (&at, definition) in &self.trace.relations {
            if let Some(name) = definition.and_then(|it| new_names.get(&it)) {
                self.rename_relation(at, name);
            }
        }
    }

    /// Its columns still go by the old name.
    fn rename_relation(&mut self, at: usize, to: &str) {
        self.replace(at..at + 1, to);
        if self.trace.sources.contains(&at) {
            self.append(at..at + 1, &format!("AS {}", self.tokens[at].text));
        }
    }

    fn rename(&mut self, table: &str, column: Option<&str>, to: &str) {
        let tokens = self.tokens;
        let is = |at: usize, name: &str| tokens[at].unquoted().eq_ignore_ascii_case(name);
        let uses =
            self.trace.relations.iter().filter(|&(&at, with)| with.is_none() && is(at, table));
        let uses: HashSet<_> = uses.map(|(&at, _)| at).collect();
        let Some(column) = column else {
            return uses.into_iter().for_each(|at| self.rename_relation(at, &quote(to)));
        };
        for (&at, mention) in self.trace.mentions.iter().filter(|(at, _)| is(**at, column)) {
            if matches!(mention, Mention::Column { relation: Some(it), .. } if uses.contains(it)) {
                self.replace(at..at + 1, &quote(to));
            }
        }
    }
}
