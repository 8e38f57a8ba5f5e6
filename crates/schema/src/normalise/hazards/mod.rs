//! Builds the guards for [unportable](super::portable) operations. A guard is a `CASE` that raises
//! an error for the values on which an older SQLite might give a different result.
//!
//! Each guard starts with a constant that is false on the node, so the node skips the rest. This
//! text goes into every node's file, and so is part of the fleet's format.

mod infinity;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use super::flow::{Id, Nature, Role};
use super::portable::{
    ARITHMETIC, CLOCKS, COMPARISONS, Class, EDITS, EXACT_PLACES, MEASURES, Survey, is_among,
    is_long_decimal, is_old_time, survey_of, survey_of_view,
};
use super::trace::Operation;
use crate::lexer::{Kind, Token, calls, outermost, render, tokenize};
use crate::syntax::Tokens;
use crate::{Affinity, Catalog, Column, Generated, Guarding, Table, quote};

/// Texts to put in at offsets of a statement, in order.
pub(crate) type Guards = Vec<(usize, String)>;

/// A generated column cannot ask for the version. This holds before 3.55.
const ANY_OLDER: &str = "'Inf' + 0 = 0";
/// What stands for that before format 6. It misses 3.54.
const BEFORE_3_54: &str = "date('2000-01-01 24:00') = '2000-01-01'";
/// This holds until fractions got 17 digits, as they have in 3.53.
const OLD: &str = "(0.1 + 0.2) || '' = '0.3'";
/// This holds before 3.45, by which sums and JSON's keys had become what they are.
const VERY_OLD: &str = r#"json_type('{"\u0061":0}', '$.a') IS NULL"#;
pub(crate) const FAIL: &str = "json_type('0', 'this value needs SQLite 3.55')";
/// An old program that does not trust the schema can open no file whose tables call JSON functions.
const FAIL_WITHOUT_JSON: &str = "abs(-9223372036854775807 - 1)";

const SUMS: &str = "avg sum total";
const NEWER_EDITS: &str = "concat octet_length string_agg unhex";
const LOOKUPS: &str = "-> ->> json json_array_length json_extract json_type";
const BUILDERS: &str = "json_array json_group_array json_group_object json_object json_quote";
pub(crate) const MAX_BYTES: usize = 256 << 10;

/// Nothing if some part of it cannot be guarded by itself.
pub(crate) fn in_view(catalog: &Catalog, view: &str, format: Guarding) -> Option<Guards> {
    let all = tokenize(view);
    let (tables, views) = catalog.named_in(&all);
    let indexes = catalog.indexes.iter().filter(|it| tables.iter().any(|own| own.name == it.table));
    let indexes = indexes.map(|it| tokenize(&it.sql)).collect();
    let texts = tables.iter().map(|it| &*it.sql).chain(views.iter().map(|it| &*it.sql));
    let collates = texts.chain([view]).flat_map(tokenize).any(|it| it.is("COLLATE"));
    let layers = |sql: &str| survey_of_view(catalog, sql, copying_layers).unwrap_or(0);
    if layers(view) > 0
        && views.iter().map(|it| &*it.sql).chain([view]).map(layers).sum::<usize>() > 1
    {
        return None;
    }
    survey_of_view(catalog, view, |survey| {
        Guard { indexes, collates, format, ..Guard::new(survey, FAIL) }.finish()
    })?
}

fn any_older(format: Guarding) -> &'static str {
    if format >= Guarding::Format6 { ANY_OLDER } else { BEFORE_3_54 }
}

/// How many of a view's queries have a guard that copies a column of another query. SQLite puts that
/// column's expression in each copy, guards and all, so each such layer multiplies the node's work.
fn copying_layers(survey: &Survey) -> usize {
    let (tokens, values) = (survey.reader.tokens, &survey.reader.flow.values);
    let is_derived = |&id: &Id| values[id].role == Role::Name && survey.of_column(id).is_none();
    let derived: BTreeSet<_> =
        (0..values.len()).filter(is_derived).map(|id| values[id].site.start).collect();
    let copying = survey.trace.operations.iter().filter(|&(&at, it)| {
        survey.doubt(at, it).is_some()
            && derived.range(values[it.result].site.clone()).next().is_some()
            && survey.trace.results.values().any(|result| result.site.contains(&at))
    });
    let queries = copying.map(|(&at, _)| tokens[..at].iter().rposition(|it| it.is("SELECT")));
    queries.collect::<BTreeSet<_>>().len()
}

/// The same as [`in_view`] for a generated column.
pub(crate) fn in_column(
    table: &Table,
    column: &Column,
    expression: Tokens,
    format: Guarding,
) -> Option<Guards> {
    let collates = tokenize(&table.sql).iter().any(|it| it.is("COLLATE"));
    let is_virtual = |it: &&Column| it.generated == Some(Generated::Virtual);
    let is_layered = |it: &Column| {
        table.columns_behind(&table.generation(&it.name).unwrap_or_default()).iter().any(is_virtual)
    };
    let has_layers =
        || table.columns_behind(&render(expression)).into_iter().filter(is_virtual).any(is_layered);
    survey_of(table, expression, table.affinity(column), |survey| {
        Guard { collates, format, ..Guard::new(survey, failure_in(table)) }.finish()
    })?
    .filter(|guards| guards.is_empty() || !has_layers())
}

/// Guards that fail on the node itself, for the values on which an older SQLite would fail or might
/// give another result for the bare expression.
pub(crate) fn on_trial(table: &Table, expression: Tokens, affinity: Affinity) -> Option<Guards> {
    let collates = tokenize(&table.sql).iter().any(|it| it.is("COLLATE"));
    let guards = survey_of(table, expression, affinity, |survey| {
        Guard { collates, is_trial: true, ..Guard::new(survey, FAIL) }.finish()
    })??;
    let armed =
        |text| [ANY_OLDER, OLD, VERY_OLD].iter().fold(text, |it: String, age| it.replace(age, "1"));
    Some(guards.into_iter().map(|(at, text)| (at, armed(text))).collect())
}

/// Fails in every older SQLite, whatever the values.
pub(crate) fn around_column(table: &Table, expression: Tokens, format: Guarding) -> Guards {
    let (end, older) = (expression[expression.len() - 1].end(), any_older(format));
    let start =
        (expression[0].offset, format!("CASE WHEN {older} THEN {} ELSE", failure_in(table)));
    vec![start, (end, "END".into())]
}

/// The same for the query at these bytes.
pub(crate) fn around_query(query: Range<usize>, format: Guarding) -> Guards {
    let end = format!(") WHERE CASE WHEN {} THEN {FAIL} ELSE 1 END", any_older(format));
    vec![(query.start, "SELECT * FROM (".into()), (query.end, end)]
}

fn failure_in(table: &Table) -> &'static str {
    let has_json = calls(&tokenize(&table.sql)).any(|it| is_among(&it, LOOKUPS));
    if has_json { FAIL } else { FAIL_WITHOUT_JSON }
}

struct Guard<'g, 's> {
    survey: &'g Survey<'s>,
    failure: &'static str,

    /// Those of the tables that are read.
    indexes: Vec<Vec<Token<'g>>>,
    /// A column that is read may have a collation.
    collates: bool,
    /// What goes before and after some tokens, the innermost first.
    wraps: Vec<(Range<usize>, String, String)>,
    bytes: usize,
    /// Tests of whole tables, for the expressions that can have no guard around them.
    scans: BTreeSet<String>,
    /// The guards are for [`on_trial`]. They cannot look at what the older version has computed, nor mend it.
    is_trial: bool,
    format: Guarding,
}

impl<'g, 's> Guard<'g, 's> {
    fn new(survey: &'g Survey<'s>, failure: &'static str) -> Self {
        let (indexes, collates, wraps, bytes, scans, is_trial) = Default::default();
        Self {
            survey,
            failure,
            indexes,
            collates,
            wraps,
            bytes,
            scans,
            is_trial,
            format: Guarding::Format6,
        }
    }

    /// Whether a real is not the nearest one to any decimal of 15 digits that all versions print alike.
    fn is_long(&self, real: &str) -> String {
        if self.is_trial {
            return format!(
                "NOT (abs({real}) < 1e11 AND {real} = round({real} * 1e{EXACT_PLACES}) / 1e{EXACT_PLACES})"
            );
        }
        format!(
            "NOT (abs({real}) < 1e7 AND {real} = round({real} * 1e8) / 1e8 \
         OR abs({real}) < 1e12 AND {real} = round({real} * 1e3) / 1e3)"
        )
    }

    /// Whether `number` is a real that another version may not read from `text`.
    fn is_misread(&self, number: &str, text: &str) -> String {
        format!(
            "{OLD} AND typeof({number}) = 'real' AND (length({text}) > 15 OR {})",
            self.is_long(number)
        )
    }

    /// Whether versions may differ as they give `value` this affinity.
    fn converts_otherwise(&self, value: &str, to: Affinity) -> String {
        match to {
            Affinity::Text => {
                format!("{OLD} AND typeof({value}) = 'real' AND {}", self.is_long(value))
            }
            _ => format!(
                "typeof({value}) <> 'real' AND {}",
                self.is_misread(&format!("({value} + 0)"), value)
            ),
        }
    }

    fn finish(mut self) -> Option<Guards> {
        let (survey, tokens) = (self.survey, self.survey.reader.tokens);
        for (at, _) in tokens.iter().enumerate().filter(|(_, it)| is_long_decimal(it)) {
            self.decimal(at)?;
        }
        let mut operations: Vec<_> = survey.trace.operations.iter().collect();
        operations.sort_by_key(|(_, it)| it.result);
        for (&at, operation) in operations {
            if survey.doubt(at, operation).is_some() {
                self.operation(at, operation)?;
            }
            if self.format >= Guarding::Format5 {
                self.quirks(at, operation)?;
            }
            if self.format >= Guarding::Format6 {
                self.infinite_operands(at, operation)?;
            }
        }
        if self.format >= Guarding::Format6 {
            survey.trace.conditions.values().try_for_each(|&id| self.condition(id))?;
            self.run_scans()?;
        }
        if let Some((id, affinity)) = survey.result {
            let tests = self.conversions(&[id], affinity)?;
            self.fail_if(0..tokens.len(), &tests)?;
        }
        // A result without an alias is named by its text.
        for result in survey.trace.results.values().filter(|it| it.alias.is_none()) {
            let is_named = |it: &(_, String, _)| it.0 == result.site && it.1.is_empty();
            if self.wraps.iter().any(|it| result.site.contains(&it.0.start))
                && !self.wraps.iter().any(is_named)
            {
                let alias = format!("AS {}", quote(&render(&tokens[result.site.clone()])));
                self.wraps.push((result.site.clone(), String::new(), alias));
            }
        }
        self.wraps.reverse();
        self.wraps.sort_by_key(|(site, ..)| Reverse(site.len()));
        let ends = self.wraps.iter().rev().map(|it| (tokens[it.0.end - 1].end(), it.2.clone()));
        let starts = self.wraps.iter().map(|it| (tokens[it.0.start].offset, it.1.clone()));
        let mut guards: Guards = ends.chain(starts).filter(|it| !it.1.is_empty()).collect();
        guards.sort_by_key(|it| it.0);
        Some(guards)
    }

    fn site(&self, id: Id) -> Range<usize> {
        let site = &self.survey.reader.flow.values[id].site;
        site.start as usize..site.end as usize
    }

    /// A copy of a value's expression. Nothing for a row, or for the result of a query after `IN`.
    fn copy(&self, id: Id) -> Option<String> {
        let text = Some(render(self.survey.text_of(id))).filter(|it| !it.is_empty())?;
        let is_name = self.survey.reader.flow.values[id].role == Role::Name;
        Some(if is_name { text } else { format!("({text})") })
    }

    fn string(&self, id: Id) -> Option<String> {
        let [only @ Token { kind: Kind::String, .. }] = self.survey.text_of(id) else {
            return None;
        };
        Some(only.unquoted())
    }

    fn wrap(&mut self, site: Range<usize>, before: String, after: &str) -> Option<()> {
        self.bytes += before.len();
        (self.bytes <= MAX_BYTES && !site.is_empty())
            .then(|| self.wraps.push((site, before, after.into())))
    }

    /// Nothing if more text around these tokens would cost the node a collation or an index.
    fn check_free(&self, site: Range<usize>) -> Option<()> {
        let own = &self.survey.reader.tokens[site.clone()];

        let is_indexed = |index: &Vec<Token>| {
            let is_table = |at: usize| own[at..].iter().take(2).any(|it| it.is("."));
            let mut words = own.iter().enumerate().filter(|&(at, _)| !is_table(at));
            words.clone().count() > 1
                && words.all(|(_, word)| {
                    index.iter().any(|it| it.unquoted().eq_ignore_ascii_case(&word.unquoted()))
                })
        };
        (!own.iter().any(|it| it.is("COLLATE")) && !self.indexes.iter().any(is_indexed))
            .then_some(())
    }

    /// An older SQLite takes `value` in place of these tokens if `test` holds.
    fn replace_if(&mut self, site: Range<usize>, test: &str, value: &str) -> Option<()> {
        self.check_free(site.clone())?;
        self.wrap(
            site,
            format!("CASE WHEN {} AND ({test}) THEN {value} ELSE", any_older(self.format)),
            "END",
        )
    }

    fn fail_if(&mut self, site: Range<usize>, tests: &[String]) -> Option<()> {
        if tests.is_empty() {
            Some(())
        } else {
            self.replace_if(site, &tests.join(" OR "), self.failure)
        }
    }

    fn conversions(&self, values: &[Id], to: Affinity) -> Option<Vec<String>> {
        let doubtful = values.iter().filter(|&&id| self.survey.classes[id].converted(to).is_some());
        doubtful.map(|&id| Some(self.converts_otherwise(&self.copy(id)?, to))).collect()
    }

    /// Multiplying by a power of two is exact, so an integer can vouch for a decimal.
    fn decimal(&mut self, at: usize) -> Option<()> {
        let text = self.survey.reader.tokens[at].text;
        let (mut value, mut scaled) = (text.parse::<f64>().ok()?, text.to_owned());
        while value.is_finite() && value.fract() != 0.0 {
            value *= 1024.0;
            scaled += " * 1024";
        }
        match value {
            _ if scaled != text && self.is_trial => None,
            _ if scaled != text => {
                self.fail_if(at..at + 1, &[format!("{scaled} <> {}", value as i64)])
            }
            _ => {
                (value <= 1e15 || value == -(i64::MIN as f64) || value.is_infinite()).then_some(())
            }
        }
    }

    fn operation(&mut self, at: usize, Operation { operands, result }: &Operation) -> Option<()> {
        let word = &*self.survey.word(at);
        let printed = self.conversions(operands, Affinity::Text);
        let tests = match (word, &operands[..]) {
            // Around the cast, a guard would hide its affinity. Inside, it hides a column's collation.
            ("cast", &[value]) => {
                let is_text = self.survey.classes[*result] == Class::TEXT;
                let to = if is_text { Affinity::Text } else { Affinity::Numeric };
                let tests = self.conversions(operands, to).filter(|_| !self.collates)?;
                return self.fail_if(self.site(value), &tests);
            }
            _ if is_among(word, COMPARISONS) => return self.comparison(at, operands, *result),
            (_, &[value]) if is_among(word, SUMS) => return self.sum(word, value),
            _ if is_among(word, CLOCKS) || word == "julianday" => self.time(word, operands)?,
            (_, [document, paths @ ..]) if is_among(word, LOOKUPS) => {
                self.lookup(word, *document, paths, *result)?
            }
            ("json_valid", &[value]) => {
                let value = self.copy(value)?;
                if self.is_trial {
                    return self.validity_on_trial(&value, self.site(*result));
                }
                // Older versions give 0 for NULL.
                let end = format!(
                    ", CASE WHEN {} AND {value} IS NULL THEN 0 END)",
                    any_older(self.format)
                );
                self.check_free(self.site(*result))?;
                self.wrap(self.site(*result), "nullif(".into(), &end)?;
                // Older versions allow twice the depth.
                let nested = |it| format!("json_valid(printf('%.1000c%s%.1000c', '[', {it}, ']'))");
                vec![format!(
                    "typeof({value}) = 'blob' OR length({value}) > 2000 AND {} \
                     AND json_valid({value}) > {}",
                    nested("'[]'"),
                    nested(&value)
                )]
            }
            _ if is_among(word, BUILDERS) => {
                // Versions differ in whether JSON is still JSON after a subquery.
                let is_passed = |id: &&Id| {
                    self.survey.reader.flow.values[**id].role == Role::Name
                        && self.survey.of_column(**id).is_none()
                };
                let passed = operands.iter().filter(is_passed).filter_map(|&id| self.copy(id));
                let all = operands.iter().filter(|_| self.is_trial).filter_map(|&id| self.copy(id));
                let blobs = all.map(|it| format!("typeof({it}) = 'blob'"));
                passed
                    .map(|it| format!("{it} GLOB '[[{{\"]*'"))
                    .chain(printed?)
                    .chain(blobs)
                    .collect()
            }
            ("substr" | "substring", [text, places @ ..]) => {
                let mut tests = self.conversions(&[*text], Affinity::Text)?;
                tests.push(format!("{} = x''", self.copy(*text)?));
                for &place in places {
                    tests.push(format!("abs({} * 1.0) > 1e8", self.copy(place)?));
                }
                tests
            }
            ("replace", &[_, pattern, _]) => {
                [printed?, vec![format!("length({}) = 0", self.copy(pattern)?)]].concat()
            }
            ("round", [value, places @ ..]) => self.rounding(*value, places.first(), *result)?,
            ("printf" | "format", [format, ..])
                if self.string(*format).is_some_and(is_plain_format) =>
            {
                printed?
            }
            _ if is_among(word, ARITHMETIC) => self.conversions(operands, Affinity::Numeric)?,
            _ if [EDITS, NEWER_EDITS, MEASURES].iter().any(|it| is_among(word, it)) => printed?,
            _ => vec!["1".into()],
        };
        self.fail_if(self.site(*result), &tests)
    }

    /// Debian's SQLite matches no blob with a pattern, and older versions round by adding a half.
    fn quirks(&mut self, at: usize, Operation { operands, result }: &Operation) -> Option<()> {
        let tests = match (&*self.survey.word(at), &operands[..]) {
            (word @ ("like" | "glob"), _) => {
                let is_blob = |&id: &Id| Some(format!("typeof({}) = 'blob'", self.copy(id)?));
                let unknown = operands.iter().filter(|&&id| self.string(id).is_none());
                let tests: Vec<_> = unknown.map(is_blob).collect::<Option<_>>()?;
                if !self.is_trial && !tests.is_empty() {
                    let test = format!("x'61' NOT {word} 'a' AND ({})", tests.join(" OR "));
                    return self.fail_beside(self.site(*result), &test);
                }
                tests
            }
            ("round", &[value, ..]) if !self.is_trial => {
                let size = format!("abs({} * 1.0)", self.copy(value)?);
                vec![format!("{size} < 0.5 AND {size} + 0.5 = 1")]
            }
            ("round", &[value, ..]) => {
                let size = format!("abs({} * 1.0)", self.copy(value)?);
                vec![format!(
                    "{size} < 4503599627370496 AND round({size}) <> CAST({size} + 0.5 AS INT)"
                )]
            }
            _ => return Some(()),
        };
        self.fail_if(self.site(*result), &tests)
    }

    /// Older versions give 0 for NULL, which is the same where it only picks a branch.
    fn validity_on_trial(&mut self, value: &str, site: Range<usize>) -> Option<()> {
        let (before, after) = self.survey.reader.tokens.split_at(site.start);
        let picks = |[first, second, next]: [&str; 3]| {
            matches!(before, [.., a, b] if a.is(first) && b.is(second))
                && after.get(site.len()).is_some_and(|it| it.is(next))
        };
        let mut tests = vec![format!(
            "typeof({value}) = 'blob' OR length({value}) > 2000 AND NOT json_valid({value})"
        )];
        if !picks(["CASE", "WHEN", "THEN"]) && !picks(["iif", "(", ","]) {
            tests.push(format!("{value} IS NULL"));
        }
        self.fail_if(site, &tests)
    }

    /// Its operands stay bare, for their affinities and their indexes.
    fn comparison(&mut self, at: usize, operands: &[Id], result: Id) -> Option<()> {
        let (survey, site) = (self.survey, self.site(result));
        let (to, values) = survey.converted_in_comparison(operands);
        let mut tests = Vec::new();
        for id in values {
            let is_query = survey.word(at) == "in" && id != operands[0];
            if self.copy(id).is_some() || !is_query {
                tests.extend(self.conversions(&[id], to)?);
            } else {
                let query = &survey.reader.tokens[at + 1..site.end];
                outermost(query).next().is_none().then_some(())?;
                let is_integer =
                    survey.reader.flow.nature(operands[0]) == Nature::Stored { is_numeric: true };
                let large = if is_integer { "typeof(x) = 'text' AND " } else { "" };
                tests.push(format!(
                    "EXISTS (WITH _meshrow_in (x) AS {} SELECT 1 FROM _meshrow_in \
                     WHERE {} OR {large}abs(x * 1.0) > 1e15)",
                    render(query),
                    self.converts_otherwise("x", to)
                ));
            }
        }
        if survey.word(at) == "case" {
            return self.fail_if(site, &tests);
        }
        self.fail_beside(site, &format!("{} AND ({})", any_older(self.format), tests.join(" OR ")))
    }

    /// Guards a condition, and leaves it where an index can serve it.
    fn fail_beside(&mut self, site: Range<usize>, test: &str) -> Option<()> {
        let guard = format!("CASE WHEN {test} THEN {} ELSE 1 END", self.failure);
        self.wrap(site, format!("({guard} AND"), ")")
    }

    /// Newer versions make up for rounding errors. Four million of the values that pass have none.
    fn sum(&mut self, word: &str, value: Id) -> Option<()> {
        let (copy, mut tests) = (self.copy(value)?, self.conversions(&[value], Affinity::Numeric)?);
        let large =
            if word == "sum" { "0".into() } else { format!("abs({copy} * 1.0) > 2147483648") };
        tests.push(format!(
            "{VERY_OLD} AND iif(typeof({copy}) = 'integer', {large}, \
             abs({copy}) > 8388608 OR {copy} * 256 <> round({copy} * 256))"
        ));
        self.fail_if(self.site(value), &tests)
    }

    /// Versions differ close to a half, and each reads its own digits back.
    fn rounding(&self, value: Id, places: Option<&Id>, result: Id) -> Option<Vec<String>> {
        let (copy, mut tests) = (self.copy(value)?, self.conversions(&[value], Affinity::Numeric)?);
        match places.map(|&it| render(self.survey.text_of(it)).parse()) {
            None | Some(Ok(0)) => {}
            Some(Ok(places @ 1..=8_u8)) => tests.push(format!(
                "{OLD} AND (abs({copy} * 1e{places}) > 1e11 OR {} \
                 OR {copy} * 16 <> round({copy} * 16) \
                 AND abs({copy} * 1e{places} - round({copy} * 1e{places})) \
                 > 0.5 - abs({copy} * 1e{places}) / 1e14)",
                self.is_long(&self.copy(result)?)
            )),
            Some(_) => tests.push("1".into()),
        }
        Some(tests)
    }

    fn lookup(&self, word: &str, document: Id, paths: &[Id], result: Id) -> Option<Vec<String>> {
        let (copy, mut tests) =
            (self.copy(document)?, self.conversions(&[document], Affinity::Text)?);
        tests.push(format!("typeof({copy}) = 'blob'"));
        // Older versions fail on JSON5.
        tests.extend(self.is_trial.then(|| format!("NOT json_valid({copy})")));
        for &path in paths {
            let is_plain = |path: &String| match path.strip_prefix('$') {
                Some(steps) => !steps.contains('\\'),
                None => {
                    path.starts_with(char::is_alphabetic)
                        && path.chars().all(|it| it.is_alphanumeric() || "_-".contains(it))
                }
            };
            let is_place = render(self.survey.text_of(path)).parse::<u16>().is_ok();
            match self.string(path).filter(is_plain) {
                // Only an escape of one of the path's own characters can hide a key.
                Some(steps) => {
                    let is_word =
                        steps.chars().all(|it| it.is_ascii_alphanumeric() || "$._[]".contains(it));
                    let escapes: &[_] = if is_word {
                        &[r"\u003[0-9]", r"\u00[4-7]", r"\u0024"]
                    } else {
                        &[r"\[u/]"]
                    };
                    tests.extend(
                        escapes.iter().map(|it| format!("{VERY_OLD} AND {copy} GLOB '*{it}*'")),
                    );
                }
                None => tests.extend((!is_place).then(|| "1".into())),
            }
            if is_among(word, "->> json_extract") {
                let text = format!("{copy} -> {}", self.copy(path)?);
                tests.push(self.is_misread(&self.copy(result)?, &text));
                let odd = [r"\u0000", r"\u[dD][89abAB]??\u[^dD]"];
                tests.extend(odd.map(|it| format!("{copy} GLOB '*{it}*'")));
            }
        }
        Some(tests)
    }

    /// Versions differ in days that a month lacks, in the last half of a millisecond, and in their words.
    fn time(&mut self, word: &str, operands: &[Id]) -> Option<Vec<String>> {
        let place = usize::from(word == "strftime");
        let is_unix = operands
            .get(place + 1)
            .and_then(|&it| self.string(it))
            .is_some_and(|it| it == "unixepoch");
        let mut tests = Vec::new();
        for (at, &id) in operands.iter().enumerate() {
            let copy = self.copy(id)?;
            if is_old_time(self.survey.text_of(id)) || is_unix && at == place + 1 {
                continue;
            }
            tests.push(match at == place {
                true if is_unix => format!(
                    "{copy} + 0 <> CAST({copy} AS INT) OR {copy} + 0 NOT BETWEEN 0 AND 2e11"
                ),
                true => {
                    let cut =
                        format!("substr({copy}, 1, 23) || ltrim(substr({copy}, 24), '0123456789')");
                    // A copy of more than a column would go round the guards inside it.
                    let is_name = self.survey.reader.flow.values[id].role == Role::Name;
                    let (test, cut) = (
                        format!("substr({copy}, 20, 5) GLOB '.999[0-9]'"),
                        if is_name && !self.is_trial { &cut } else { self.failure },
                    );
                    self.replace_if(self.site(id), &test, cut)?;
                    let head = format!("replace(substr({copy}, 1, 19), 'T', ' ')");
                    format!(
                        "{copy} NOT NULL AND (typeof({copy}) <> 'text' \
                         OR {copy} NOT GLOB '[1-9]???-??-??*' \
                         OR instr(datetime({head}, '+0 days'), {head}) IS NOT 1)"
                    )
                }
                false => format!(
                    "{copy} NOT GLOB 'weekday [0-6]' AND rtrim(ltrim({copy}, '+-0123456789'), 's') \
                     NOT IN (' second', ' minute', ' hour', ' day', ' month', ' year')"
                ),
            });
        }
        Some(tests)
    }
}

/// Whether a format of `printf` asks only for text and integers.
fn is_plain_format(format: String) -> bool {
    let mut fields = format.split('%').skip(1);
    fields.all(|it| {
        it.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with(['d', 's', 'x'])
    })
}
