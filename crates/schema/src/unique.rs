//! A table's primary key and its unique indexes, seen alike, since the same rules bind them.

use meshrow_values::Type;

use crate::lexer::{Token, closing, quote, render, tokenize};
use crate::syntax::{IndexSyntax, Tokens};
use crate::{Affinity, Catalog, Column, Index, Table, TableText, TypeName};

/// PostgreSQL's limit on a name.
const MAX_NAME_BYTES: usize = 63;

/// What no two rows of a table may share.
pub struct UniqueKey<'c> {
    /// Absent for the primary key.
    pub index: Option<&'c Index>,
    /// The terms that are columns, each with the collation that compares it.
    pub columns: Vec<(&'c Column, String)>,
    /// It has other terms too.
    pub has_expression: bool,
    pub is_partial: bool,
}

impl Catalog {
    /// The table's primary key, and then its unique indexes.
    pub fn unique_keys<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = UniqueKey<'c>> {
        let indexes = self.indexes.iter().filter(|it| it.is_unique() && it.table == table.name);
        let indexes = indexes.filter_map(|it| UniqueKey::of_index(table, it));
        [UniqueKey::primary(table)].into_iter().chain(indexes)
    }

    /// Names each unique index that can hold one value twice, in two spellings.
    pub fn loose_indexes(&self) -> Vec<String> {
        let warning = |index: &Index| {
            let table = self.table(&index.table)?;
            let column = UniqueKey::of_index(table, index)?.loose_columns(table).next()?;
            Some(format!(
                "the unique index {} compares the {} in {}.{} as it is spelt, so two clients can \
                 each claim one value. Copy the rows to a new table in which that column is TEXT, \
                 or DOUBLE PRECISION for a REAL",
                index.name, column.declared_type, table.name, column.name
            ))
        };
        self.indexes.iter().filter(|it| it.is_unique()).filter_map(warning).collect()
    }
}

impl<'c> UniqueKey<'c> {
    pub fn primary(table: &'c Table) -> Self {
        let collations = table.key.iter().map(|part| part.collation.clone());
        let columns = table.key_columns().zip(collations).collect();
        Self { index: None, columns, has_expression: false, is_partial: false }
    }

    pub(crate) fn of_index(table: &'c Table, index: &'c Index) -> Option<Self> {
        let (tokens, texts) = (tokenize(&index.sql), TableText::of(&table.sql)?.columns);
        let IndexSyntax { terms, condition, .. } = IndexSyntax::of(&tokens).ok()?;
        let column = |term: &Tokens| {
            let (name, own) = column_in(term)?;
            let at = table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(&name))?;
            let collation = own.or_else(|| texts.get(at)?.collation.clone());
            Some((&table.columns[at], collation.as_deref().unwrap_or("BINARY").to_uppercase()))
        };
        let columns = Vec::from_iter(terms.iter().filter_map(column));
        let has_expression = columns.len() < terms.len();
        Some(Self {
            index: Some(index),
            columns,
            has_expression,
            is_partial: !condition.is_empty(),
        })
    }

    /// Its columns that store one value in several ways. The PostgreSQL port takes those for equal.
    pub(crate) fn loose_columns(&self, table: &Table) -> impl Iterator<Item = &'c Column> {
        let is_loose = move |column: &&Column| match column.type_on_port() {
            Some(Type::Float4) => table.postgres_columns().contains(column),
            kind => kind.is_some_and(|it| it.is_opaque() || it.is_json()),
        };
        self.columns.iter().map(|it| it.0).filter(is_loose)
    }

    /// The columns that decide whether a row is in it, and under what values.
    pub fn inputs(&self, table: &'c Table) -> Vec<&'c Column> {
        let tokens = tokenize(self.index.map_or("", |it| &it.sql));
        match IndexSyntax::of(&tokens) {
            Ok(it) => table.read_by(&[&it.terms.concat(), it.condition].concat()),
            Err(_) => table.key_columns().collect(),
        }
    }

    /// A query that takes a row's primary key. It finds any other row that has the same values here, but for bytes
    /// that are stored as another type. There is none if no term has or reads bytes.
    pub fn twin_query(&self, table: &'c Table) -> Option<String> {
        let tokens = tokenize(self.index.map_or("", |it| &it.sql));
        let (terms, condition) =
            IndexSyntax::of(&tokens).map(|it| (it.terms, it.condition)).unwrap_or_default();
        let columns = self.columns.iter().map(|(column, collation)| {
            (quote(&column.name), collation.clone(), column.is_bytes(), false)
        });
        let (mut compared, mut shown) = (Vec::from_iter(columns), String::from("*"));
        for term in terms.into_iter().filter(|it| table.column_in(it).is_none()) {
            let name = format!("meshrow_term_{}", compared.len());
            shown += &format!(", {} AS {name}", render(term));
            let is_bytes = table.read_by(term).into_iter().any(Column::is_bytes);
            compared.push((name, quote(&collation_of(term)), is_bytes, true));
        }
        compared.iter().any(|it| it.2).then_some(())?;
        let primary = Self::primary(table).columns.into_iter();
        let own = primary.map(|it| format!("a.{} = ? COLLATE {}", quote(&it.0.name), it.1));
        let (mut tests, mut differences) = (Vec::from_iter(own), Vec::new());
        for (name, collation, is_bytes, is_expression) in compared {
            let [a, b] = ["a", "b"].map(|row| format!("{row}.{name}"));
            let is_equal = format!("{b} = {a} COLLATE {collation}");
            differences.push(format!("NOT {is_equal}"));
            let mut is_alike = format!("CAST({b} AS BLOB) = CAST({a} AS BLOB)");
            if is_expression {
                // It may give 1 for one row and '1' for another, neither of which is bytes.
                is_alike += &format!(" AND 'blob' IN (typeof({a}), typeof({b}))");
            }
            tests.push(match is_bytes {
                // The list lets it use the index.
                true => format!(
                    "{b} COLLATE {collation} IN (CAST({a} AS BLOB), CAST({a} AS TEXT), CAST({a} AS NUMERIC), {a})
                     AND ({is_equal} OR {is_alike})"
                ),
                false => is_equal,
            });
        }
        let condition = if condition.is_empty() { "1".into() } else { render(condition) };
        let rows = format!("(SELECT {shown} FROM {} WHERE {condition})", quote(&table.name));
        let (tests, differs) = (tests.join(" AND "), differences.join(" OR "));
        Some(format!("SELECT 1 FROM {rows} a CROSS JOIN {rows} b WHERE {tests} AND ({differs})"))
    }

    /// The name that `UNIQUE` on these columns gets, unless it is taken.
    pub(crate) fn usual_name(&self, table: &Table) -> String {
        free_name(&table.name, self.columns.iter().map(|it| it.0.name.clone()), |_| false)
    }
}

impl Column {
    /// Whether the PostgreSQL port shows its text as bytes.
    pub fn is_bytes(&self) -> bool {
        let name = self.declared_type.as_bytes();
        let has = |part: &[u8]| name.windows(part.len()).any(|it| it.eq_ignore_ascii_case(part));
        has(b"BLOB") || has(b"BYTEA")
    }

    pub(crate) fn type_on_port(&self) -> Option<Type> {
        Type::called_on_port(&TypeName::parse(&self.declared_type).name)
    }
}

impl Table {
    /// The column that an index's term is, if it is no expression.
    fn column_in(&self, term: Tokens) -> Option<&Column> {
        let name = column_in(term)?.0;
        self.columns.iter().find(|it| it.name.eq_ignore_ascii_case(&name))
    }

    /// The columns that these tokens name, and those from which they are generated.
    fn read_by(&self, tokens: Tokens) -> Vec<&Column> {
        let named =
            |tokens: Tokens| Vec::from_iter(tokens.chunks(1).filter_map(|it| self.column_in(it)));
        let (mut found, mut waiting) = (Vec::<&Column>::new(), named(tokens));
        while let Some(column) = waiting.pop() {
            if found.iter().all(|it| it.id != column.id) {
                found.push(column);
                let sql = column.generated.and_then(|_| self.generation(&column.name));
                waiting.extend(named(&tokenize(&sql.unwrap_or_default())));
            }
        }
        found
    }

    /// Whether SQLite takes the column's type for one of numbers, only because it does not know it.
    pub(crate) fn mistakes_for_numbers(&self, column: &Column) -> bool {
        // The values of these never look like numbers.
        let is_harmless = ["BYTEA", "CIDR", "INET", "UUID"]
            .iter()
            .any(|it| it.eq_ignore_ascii_case(&column.declared_type));
        self.affinity(column) == Affinity::Numeric && !column.is_declared_numeric() && !is_harmless
    }
}

/// The name in a term that is only that, and the collation that the term gives it.
fn column_in(term: Tokens) -> Option<(String, Option<String>)> {
    match term {
        [name] => Some((name.unquoted(), None)),
        [inner @ .., word, collation] if word.is("COLLATE") => {
            Some((column_in(inner)?.0, Some(Token::unquoted(collation))))
        }
        [open, inner @ .., close] if open.is("(") && close.is(")") => column_in(inner),
        _ => None,
    }
}

/// What an index compares an expression by. A `COLLATE` counts only if it applies to the whole.
fn collation_of(term: Tokens) -> String {
    match term {
        [open, inner @ .., _] if open.is("(") && closing(term, 0) == Some(term.len() - 1) => {
            collation_of(inner)
        }
        [inner @ .., word, name] if word.is("COLLATE") && is_operand(inner) => name.unquoted(),
        _ => "BINARY".into(),
    }
}

/// Whether an expression binds more tightly than `COLLATE`.
fn is_operand(tokens: Tokens) -> bool {
    let closes = |open| closing(tokens, open) == Some(tokens.len() - 1);
    match tokens {
        [_] => true,
        [inner @ .., word, _] if word.is("COLLATE") => is_operand(inner),
        [sign, rest @ ..] if sign.is_any(&["+", "-", "~"]) => is_operand(rest),
        [first, ..] if first.is("(") => closes(0),
        [first, ..] if first.is("CASE") => {
            let mut depth = 0;
            let end = tokens.iter().position(|it| {
                depth += i32::from(it.is("CASE")) - i32::from(it.is("END"));
                depth == 0
            });
            end == Some(tokens.len() - 1)
        }
        [name, open, ..] => !name.is("NOT") && open.is("(") && closes(1),
        _ => false,
    }
}

/// PostgreSQL's name for `UNIQUE` on these columns. It shortens the longer part until the whole fits, and
/// numbers a name that is taken.
pub(crate) fn free_name(
    table: &str,
    columns: impl Iterator<Item = String>,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let columns = Vec::from_iter(columns).join("_");
    let name = |number: usize| {
        let end = if number == 0 { "key".to_owned() } else { format!("key{number}") };
        let room = MAX_NAME_BYTES - end.len() - 2;
        let second = columns.len().min((room / 2).max(room.saturating_sub(table.len())));
        let [first, second] = [(table, room - second), (&columns, second)]
            .map(|(part, most)| &part[..part.floor_char_boundary(most)]);
        format!("{first}_{second}_{end}")
    };
    (0..).map(name).find(|it| !is_taken(it)).expect("there is no end to them")
}
