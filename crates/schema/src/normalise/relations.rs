//! The columns of tables, views and subqueries, and which of them a name stands for.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use meshrow_values::Type;

use super::clock::{exact_default, exact_view};
use super::flow::{Id, Nature, Precision, Storage};
use super::reader::Reader;
use crate::forms::{declared_type, form_of, held_form};
use crate::lexer::tokenize;
use crate::syntax::{TableSyntax, Tokens, clauses};
use crate::{Affinity, Catalog, Table, TypeName};

/// The node's table of members, as SQLite is told of it.
pub const MEMBERS_COLUMNS: &std::ffi::CStr =
    c"CREATE TABLE x (name TEXT, region TEXT, address TEXT, id TEXT, voter BOOLEAN, alive BOOLEAN, \
      self BOOLEAN, rtt_ms INTEGER)";

#[derive(Clone)]
pub(super) struct Column {
    pub name: Arc<str>,
    pub nature: Nature,
    /// See [`Precision::places`].
    pub places: u8,
    /// What a query in the same statement gives it.
    pub origin: Option<Id>,
}

impl Column {
    pub fn is(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
    }
}

pub(super) type Columns = Arc<[Column]>;

/// A column that a write can assign.
pub(super) struct Target {
    pub name: String,
    pub storage: Option<Storage>,
    pub precision: Precision,
    /// Its default by the exact time, if that reads the clock.
    pub exact_default: Option<String>,
    pub not_null: bool,
}

pub(super) type Targets = Vec<Target>;

/// The tables and views of a schema, by their names in lower case.
#[derive(Default)]
pub(super) struct Relations {
    pub columns: HashMap<String, Columns>,
    pub targets: HashMap<String, Targets>,
    /// For each view, the types of its columns that may hold a word like `'never'` in place of a value.
    pub stand_ins: HashMap<String, Vec<Type>>,
    /// The subquery to read in place of each view whose clock meets a timestamp column.
    pub exact_views: HashMap<String, String>,
}

impl Relations {
    /// With only these tables and views.
    pub fn new<'c>(
        tables: impl IntoIterator<Item = &'c Table>,
        views: impl IntoIterator<Item = &'c crate::View>,
    ) -> Self {
        let mut all = Self::default();
        for table in tables {
            let tokens = tokenize(&table.sql);
            let definitions = TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default();
            let name = table.name.to_ascii_lowercase();
            all.targets.insert(name.clone(), targets(table, &definitions));
            all.columns.insert(name, defined(&definitions));
        }
        let mut waiting: HashMap<_, _> =
            views.into_iter().map(|view| (view.name.to_ascii_lowercase(), view)).collect();
        let mut names: Vec<_> = waiting.keys().cloned().collect();
        names.sort();
        let mut stack: Vec<_> = names.into_iter().map(|name| (name, None)).collect();
        // A view is read after those that it names.
        while let Some((name, ready)) = stack.pop() {
            if let Some(view) = waiting.remove(&name) {
                let tokens = tokenize(&view.sql);
                let named = tokens.iter().map(|token| token.unquoted().to_ascii_lowercase());
                let named: Vec<_> = named.filter(|name| waiting.contains_key(name)).collect();
                stack.push((name, Some((&view.sql, tokens))));
                stack.extend(named.into_iter().map(|name| (name, None)));
            } else if let Some((sql, tokens)) = ready {
                let mut reader = Reader::new(&all, &tokens);
                let Ok(columns) = reader.view() else { continue };
                let exact = exact_view(&reader, &name, sql);
                let mut kinds = reader.stand_ins;
                let names = tokens.iter().map(|token| token.unquoted().to_ascii_lowercase());
                kinds.extend(names.filter_map(|name| all.stand_ins.get(&name)).flatten());
                kinds.sort();
                kinds.dedup();
                all.stand_ins.insert(name.clone(), kinds);
                all.exact_views.extend(exact.map(|exact| (name.clone(), exact)));
                all.columns.insert(name, columns);
            }
        }
        all
    }

    /// With the tables and views that a statement may read.
    pub fn behind(catalog: &Catalog, statement: Tokens) -> Self {
        let (tables, views) = catalog.named_in(statement);
        Self::new(tables, views)
    }

    /// `name` is in lower case.
    pub fn find(&self, name: &str) -> Option<Columns> {
        static JSON: LazyLock<Columns> = LazyLock::new(|| {
            let names = ["key", "value", "type", "atom", "id", "parent", "fullkey", "path"];
            let nature = Nature::Given;
            names.map(|it| Column { name: it.into(), nature, places: 0, origin: None }).into()
        });
        static MEMBERS: LazyLock<Columns> = LazyLock::new(|| {
            let tokens = tokenize(MEMBERS_COLUMNS.to_str().unwrap_or_default());
            let definitions = TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default();
            definitions.iter().map(|it| column(it, form_of(&declared_type(it)))).collect()
        });
        self.columns.get(name).cloned().or_else(|| match name {
            "json_each" | "json_tree" | "jsonb_each" | "jsonb_tree" => Some(JSON.clone()),
            "meshrow_members" => Some(MEMBERS.clone()),
            _ => None,
        })
    }
}

fn column(definition: Tokens, form: Option<Type>) -> Column {
    let declared = declared_type(definition);
    let is_numeric = declared.to_ascii_uppercase().contains("INT");
    let nature = form.map_or(Nature::Stored { is_numeric }, Nature::Typed);
    Column {
        name: definition[0].unquoted().into(),
        nature,
        places: places(&declared),
        origin: None,
    }
}

/// The decimal places of a second that a column of this type keeps.
fn places(declared: &str) -> u8 {
    match form_of(declared) {
        Some(Type::Timestamp | Type::Timestamptz) => {
            TypeName::parse(declared).sizes.first().map_or(6, |&places| places.clamp(0, 6) as u8)
        }
        _ => 0,
    }
}

/// The columns of a table with these definitions. A generated one has no constraint, so it is
/// in its stored form only if its expression is.
pub(super) fn defined(definitions: &[Tokens]) -> Columns {
    let plain: Columns = definitions.iter().map(|it| column(it, held_form(it))).collect();
    let none = Relations::default();
    let generated = |definition: Tokens| {
        let expression = clauses(definition, "AS").pop()?;
        let mut reader = Reader::new(&none, expression);
        let value = reader.of_table("", plain.clone(), 0).ok()?;
        let (nature, declared) = (reader.flow.nature(value), declared_type(definition));
        let kind = form_of(&declared).or(nature.kind().filter(|_| declared.is_empty()))?;
        let nature = if nature.fits(kind) { Nature::Typed(kind) } else { Nature::Mixed(kind) };
        Some(Column { nature, ..column(definition, None) })
            .filter(|_| nature.fits(kind) || !declared.is_empty())
    };
    let both = definitions.iter().zip(plain.iter());
    both.map(|(definition, plain)| generated(definition).unwrap_or_else(|| plain.clone())).collect()
}

fn targets(table: &Table, definitions: &[Tokens]) -> Targets {
    let target = |(column, definition): (&crate::Column, &Tokens)| {
        let is_json = ["json", "jsonb"].contains(&&*column.declared_type.to_ascii_lowercase());
        let is_key = table.is_key(column.id) && table.affinity(column) == Affinity::Numeric;
        let other = is_json.then_some(Storage::Json).or(is_key.then_some(Storage::NumericKey));
        let form = held_form(definition);
        let precision =
            Precision { places: places(&column.declared_type), is_converted: form.is_some() };
        let default = column.default.as_deref().filter(|_| precision.places > 0);
        Target {
            name: column.name.clone(),
            storage: form.map(Storage::Form).or(other),
            precision,
            exact_default: default.and_then(|default| exact_default(default, precision)),
            not_null: column.not_null,
        }
    };
    let columns = table.columns.iter().zip(definitions);
    columns.filter(|(column, _)| column.generated.is_none()).map(target).collect()
}

/// A table, a view or a subquery in a `FROM` clause.
#[derive(Clone, Default)]
pub(super) struct Source {
    pub name: Option<String>,
    /// The alias of the parentheses around its join.
    pub group: Option<String>,
    /// Nothing for one of SQLite's own tables, which have no typed columns.
    pub columns: Option<Columns>,
    /// The columns that only a qualified name reaches, as on the right of `USING`.
    pub hidden: Vec<bool>,
    /// For a table or a view: the tokens of its name, and whether an alias follows.
    pub site: Option<(Range<usize>, bool)>,
    /// The place of the name or alias that its columns go by. Without one, that of a subquery's `)`.
    pub place: usize,
}

impl Source {
    pub fn new(name: Option<String>, columns: Option<Columns>) -> Self {
        Self { name, columns, ..Self::default() }
    }

    pub fn is(&self, name: &str) -> bool {
        [&self.name, &self.group].into_iter().flatten().any(|it| it.eq_ignore_ascii_case(name))
    }

    pub fn all(&self) -> &[Column] {
        self.columns.as_deref().unwrap_or_default()
    }

    pub fn visible(&self) -> impl Iterator<Item = &Column> {
        let all = self.all().iter().enumerate();
        all.filter(|(at, _)| self.hidden.get(*at) != Some(&true)).map(|(_, column)| column)
    }
}

/// What the names in one query's clauses can stand for.
#[derive(Default)]
pub(super) struct Scope {
    pub sources: Vec<Source>,
    /// The columns of `USING`, the latest last.
    pub merged: Vec<Column>,
    pub aliases: Vec<Column>,
}

impl Scope {
    pub fn of(source: Source) -> Self {
        Self { sources: vec![source], ..Self::default() }
    }

    /// How many columns a search may look at.
    pub fn width(&self) -> usize {
        self.aliases.len()
            + self.merged.len()
            + self.sources.iter().map(|it| it.all().len() + 1).sum::<usize>()
    }

    pub fn find(&self, table: Option<&str>, name: &str) -> Option<&Column> {
        let sources = self.sources.iter();
        match table {
            Some(table) => {
                sources.filter(|it| it.is(table)).flat_map(Source::all).find(|it| it.is(name))
            }
            None => {
                let columns = self.merged.iter().rev().chain(sources.flat_map(Source::visible));
                columns.chain(&self.aliases).find(|it| it.is(name))
            }
        }
    }
}
