//! Finds UUIDs and times in columns that no constraint holds to one form, without reading every row.

use meshrow_schema::lexer::{starts_with, tokenize};
use meshrow_schema::{Catalog, Column, Table, quote};

use super::sources::column_type;
use super::term::{Origin, Term};
use super::{Result, Translator};
use crate::types::Type;

/// Any translated aggregate or window function has one of these in it.
const AGGREGATES: &[&str] = &[" OVER ", "count(", "max(", "min(", "string_agg(", "sum("];

/// The stored values of a column, in the order of an index.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Index {
    /// A table or a view, in quotes like the column.
    pub relation: String,
    column: String,
    ignores_case: bool,
}

impl Index {
    fn new(table: &Table, column: &Column) -> Self {
        let part = table.key.iter().find(|part| part.column == column.id);
        let ignores_case = part.is_some_and(|part| part.collation == "NOCASE");
        Self { relation: quote(&table.name), column: quote(&column.name), ignores_case }
    }

    /// Nothing, unless the key or an index starts with the column.
    pub fn starting_with(catalog: &Catalog, table: &Table, column: &Column) -> Option<Self> {
        let starts = |index: &meshrow_schema::Index| {
            let tokens = tokenize(&index.sql);
            let first = tokens.iter().skip_while(|token| !token.is("(")).nth(1);
            first.is_some_and(|it| it.unquoted().eq_ignore_ascii_case(&column.name))
                && !(0..tokens.len()).any(|at| starts_with(&tokens[at..], &[")", "WHERE"]))
        };
        let mut indexes = catalog.indexes.iter().filter(|it| it.table == table.name);
        (table.key[0].column == column.id || indexes.any(starts)).then(|| Self::new(table, column))
    }

    /// A query for the stored spellings of the `values`, among the rows `#k` that meet `earlier`.
    /// It also gives a NULL, so that a test against it never overrules the exact comparison's NULL.
    fn spellings(&self, values: &[&str], kind: Type, earlier: &str) -> String {
        let Self { relation, column, ignores_case } = self;
        let (oid, folds) = (kind.oid(), u8::from(*ignores_case));
        let sorted =
            format!("\"#k\".{column} COLLATE {}", if *ignores_case { "NOCASE" } else { "BINARY" });
        let starts: Vec<_> = values.iter().map(|value| format!("({value}, '')")).collect();
        let next = format!(
            "SELECT \"#k\".{column} FROM {relation} AS \"#k\" WHERE {earlier}{sorted} > \
             pg_next_spelling(\"#w\".wanted, {oid}, {folds}, \"#w\".found) ORDER BY {sorted} LIMIT 1"
        );
        let not_text = match kind {
            Type::Uuid => " UNION ALL SELECT unhex(wanted, '-') FROM \"#w\" WHERE found = ''",
            Type::Bool => " UNION ALL SELECT wanted FROM \"#w\" WHERE found = ''",
            _ => "",
        };
        format!(
            "WITH RECURSIVE \"#w\" (wanted, found) AS (SELECT * FROM (VALUES {}) UNION \
             SELECT wanted, ({next}) FROM \"#w\" WHERE found NOT NULL ORDER BY 1) \
             SELECT found FROM \"#w\" WHERE found IS NULL OR pg_regular_if_valid(found, {oid}) = wanted{not_text}",
            starts.join(", ")
        )
    }

    /// More of that query, for a time whose stored offset may be no zone's. No range of the index is
    /// narrow for those, so this reads the hours around the time. An offset is under 16 hours.
    fn with_any_offset(&self, value: &str, earlier: &str) -> String {
        let (stored, oid) = (format!("\"#k\".{}", self.column), Type::Timestamptz.oid());
        // A leap second, with a fraction that rounds up, is written two seconds early.
        let first = format!("strftime('%F %H', {value}, '-16:00:02')");
        let last =
            |form: &str| format!("strftime({form}, min({value}, '9999-12-31 07:59'), '+16:00')");
        // On the last day, an hour of one digit or after a `T` may sort after later hours.
        let ranges = "(NULL, '%F %H~'), ('%F 0:', '%F 0;'), ('%F 1:', '%F 1;'), ('%F 24', '%F~')";
        format!(
            " UNION ALL SELECT {stored} FROM (VALUES {ranges}) AS \"#rows\" CROSS JOIN {} AS \"#k\" \
             WHERE {earlier}{stored} >= coalesce({}, {first}) AND {stored} < {} \
             AND ({stored} GLOB '*+*' OR {stored} GLOB '???????????*-*') \
             AND substr({stored}, -6) NOT GLOB '[+-]0[0-9]:00' \
             AND pg_regular_if_valid({stored}, {oid}) = {value}",
            self.relation,
            last("\"#rows\".column1"),
            last("\"#rows\".column2"),
        )
    }
}

/// A test on a column as it is stored, with ` AND ` after it. It follows from the comparison with
/// one of `others`, and lets SQLite use an index. A search for UUIDs is only right in a filter, since
/// a row of `excluded` or `RETURNING` need not be in the index.
pub(super) fn index_hint(
    column: &Term,
    sign: &str,
    others: &[Term],
    is_filter: bool,
) -> Option<String> {
    let Origin::Irregular { stored, indexed: true, index } = &column.origin else { return None };
    let values: Vec<_> = others.iter().map(|other| other.sql.as_str()).collect();
    let has = |words: &[&str]| values.iter().any(|it| words.iter().any(|word| it.contains(word)));
    match (column.kind.known()?, sign, &values[..]) {
        _ if has(&["random"]) => None,
        // A subquery would take an aggregate for its own.
        (Type::Uuid, "=", [_, ..]) if is_filter && !has(AGGREGATES) => Some(format!(
            "{stored} IN ({}) AND ",
            index.as_ref()?.spellings(&values, Type::Uuid, "")
        )),
        (kind, "=" | "<" | "<=" | ">" | ">=", [value]) if kind.is_float() => {
            // Rounding to a `real` moves a value by less than this.
            let near = format!("({value} * 0.999999, {value} * 1.000001)");
            let low = (!sign.contains('<')).then(|| format!("{stored} >= min{near} - 1e-44 AND "));
            let high = (!sign.contains('>')).then(|| format!("{stored} <= max{near} + 1e-44 AND "));
            Some(low.into_iter().chain(high).collect())
        }
        (kind, "=", [value]) if kind.is_time() => Some(days_around(stored, value, true, true)),
        (kind, ">" | ">=", [value]) if kind.is_time() => {
            Some(days_around(stored, value, true, false))
        }
        (kind, "<" | "<=", [value]) if kind.is_time() => {
            Some(days_around(stored, value, false, true))
        }
        _ => None,
    }
}

/// A test that `stored` starts with a day `from` shortly before `value`, or `until` shortly after it.
fn days_around(stored: &str, value: &str, from: bool, until: bool) -> String {
    let late = |form: &str| format!("strftime('{form}', min({value}, '9999-12-28'), '+2 day')");
    let from = if from { format!("date({value}, '-2 day')") } else { "'0-'".into() };
    let mut ranges = vec![(from, if until { late("%Y-%m-%d~~") } else { "':'".into() })];
    // A month or a day of one digit sorts after later ones of two.
    let unpadded = [
        ("%Y-1-", "%Y-1."),
        ("%Y-2", "%Y-:"),
        ("%Y-%m-1", "%Y-%m-10"),
        ("%Y-%m-1:", "%Y-%m-20"),
        ("%Y-%m-2:", "%Y-%m-30"),
        ("%Y-%m-3:", "%Y-%m-:"),
    ];
    ranges.extend(unpadded.iter().filter(|_| until).map(|(from, end)| (late(from), late(end))));
    let range =
        |(from, end): &(String, String)| format!("{stored} >= {from} AND {stored} < {end} OR ");
    let ranges: String = ranges.iter().map(range).collect();
    // Numbers, and text that starts with no digit, sort apart from the times. None may be missed.
    format!("({ranges}{stored} BETWEEN -9e999 AND '0-' OR {stored} BETWEEN ':' AND x'ffff') AND ")
}

/// A key with such a column. One that is already stored in another spelling keeps it when it is
/// inserted again. Otherwise it would become a second row.
pub(super) struct OldKey {
    /// Each column, its place among a row's values, and its type if it has no constraint.
    parts: Vec<(Index, usize, Option<Type>)>,
}

impl OldKey {
    /// Nothing, unless the key has such a column and all of it is among `given`.
    pub fn of(table: &Table, given: &[&Column]) -> Option<Self> {
        let regular = table.regular_columns();
        let part = |column: &Column| {
            let kind = column_type(&column.declared_type).filter(|kind| kind.has_one_form());
            let kind = kind.filter(|_| regular.iter().all(|(it, _)| it.id != column.id));
            Some((Index::new(table, column), given.iter().position(|it| it.id == column.id)?, kind))
        };
        let parts = table.key_columns().map(part).collect::<Option<Vec<_>>>()?;
        parts.iter().any(|part| part.2.is_some()).then_some(Self { parts })
    }
}

impl Translator<'_> {
    /// The same as [`keep_spellings`](Self::keep_spellings), with one search for all `rows` of a
    /// `VALUES`. Their columns keep their names.
    pub(super) fn keep_all_spellings(
        &mut self,
        key: &OldKey,
        rows: &str,
        width: usize,
    ) -> Result<String> {
        let alias = self.alias();
        let mut values: Vec<_> = (1..=width).map(|at| format!("{alias}.column{at}")).collect();
        self.keep_spellings(key, &mut values)?;
        let list: Vec<_> =
            values.iter().zip(1..).map(|(it, at)| format!("{it} AS column{at}")).collect();
        Ok(format!("SELECT {} FROM ({rows}) AS {alias} WHERE 1", list.join(", ")))
    }

    pub(super) fn keep_spellings(&mut self, key: &OldKey, values: &mut [String]) -> Result<()> {
        // A random key is new, and cannot be computed twice.
        if key.parts.iter().any(|part| values[part.1].contains("random")) {
            return Ok(());
        }
        let mut tests = String::new();
        for (index, at, kind) in &key.parts {
            let (name, value) = (&index.column, &values[*at]);
            let own = if index.ignores_case { "NOCASE" } else { "BINARY" };
            tests += &match *kind {
                None => format!("\"#k\".{name} = ({value}) AND "),
                Some(kind) => {
                    let mut query = index.spellings(&[value], kind, &tests);
                    if kind == Type::Timestamptz {
                        query += &index.with_any_offset(value, &tests);
                    }
                    format!("\"#k\".{name} COLLATE {own} IN ({query}) AND ")
                }
            };
            self.charge(tests.len())?;
        }
        for (Index { relation, column, .. }, at, _) in key.parts.iter().filter(|it| it.2.is_some())
        {
            self.charge(tests.len())?;
            let stored = format!("SELECT \"#k\".{column} FROM {relation} AS \"#k\" WHERE {tests}1");
            values[*at] = format!("coalesce(({stored}), {})", values[*at]);
        }
        Ok(())
    }
}
