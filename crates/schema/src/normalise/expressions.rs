//! Reads expressions, and knows which operators and functions compare values or pass them on.

use meshrow_values::Type;

use super::clock::PORTABLE;
use super::flow::{Id, Nature, Role};
use super::marks;
use super::queries::{Output, Unlisted};
use super::reader::{Read, Reader, Unread};
use super::relations::{Scope, Source};
use crate::lexer::{Kind, Token};

/// Operators that follow a value, from those that bind least. A leading `NOT` ranks third.
const LEVELS: &[&[&str]] = &[
    &["OR"],
    &["AND"],
    &[],
    &[
        "=", "==", "<>", "!=", "IS", "IN", "NOT", "BETWEEN", "ISNULL", "NOTNULL", "LIKE", "GLOB",
        "MATCH", "REGEXP",
    ],
    &["<", "<=", ">", ">="],
    &["&", "|", "<<", ">>"],
    &["+", "-"],
    &["*", "/", "%"],
    &["||", "->", "->>"],
    &["COLLATE"],
];
const NEGATION: usize = 2;
const EQUALITY: usize = 3;
const ORDERING: usize = 4;
const TEXT: usize = 8;
const COLLATION: usize = 9;

const MIDNIGHT: &str = "' 00:00:00'";

/// Words that can start no value.
const RESERVED: &[&str] =
    &["AND", "AS", "ELSE", "FROM", "GROUP", "ON", "OR", "ORDER", "SELECT", "THEN", "WHEN", "WHERE"];
/// Functions that give a number.
const NUMERIC: &[&str] = &[
    "abs",
    "avg",
    "count",
    "instr",
    "json_array_length",
    "json_valid",
    "julianday",
    "length",
    "round",
    "sign",
    "sum",
    "total",
    "unixepoch",
];

impl Reader<'_> {
    pub fn expression(&mut self) -> Read<Id> {
        self.above(0)
    }

    /// An expression whose operators are at `least` or above in [`LEVELS`].
    fn above(&mut self, least: usize) -> Read<Id> {
        self.nested(|it| {
            let (start, mut value) = (it.at, it.operand()?);
            while !it.peek(0).is_any(&[",", ")"])
                && let Some(level) = LEVELS.iter().position(|words| it.peek(0).is_any(words))
                && level >= least
            {
                value = it.operation(start, value, level)?;
            }
            Ok(value)
        })
    }

    fn computed(&mut self, start: usize, nature: Nature, operands: &[Id]) -> Id {
        operands.iter().for_each(|&operand| self.flow.consume(operand));
        self.flow.add(nature, Role::Whole, start..self.at, &[])
    }

    /// The operator that follows `left`, and the rest of its operands.
    fn operation(&mut self, start: usize, left: Id, level: usize) -> Read<Id> {
        self.eat(&["NOT"]);
        let (place, mut values) = (self.at, vec![left]);
        let result = self.operands(start, &mut values, level)?;
        Ok(self.note_operation(place, &values, result))
    }

    /// Reads an operator, and adds its other operands to the first of `values`.
    fn operands(&mut self, start: usize, values: &mut Vec<Id>, level: usize) -> Read<Id> {
        let operator = self.peek(0);
        self.skip();
        match level {
            COLLATION => return self.name().map(|_| values[0]),
            EQUALITY if operator.is_any(&["NULL", "ISNULL", "NOTNULL"]) => {}
            EQUALITY if operator.is("IN") => {
                values.extend(self.members()?);
                self.flow.compare(values, false);
            }
            EQUALITY if operator.is("BETWEEN") => {
                values.push(self.above(NEGATION)?);
                self.expect("AND")?;
                values.push(self.above(ORDERING)?);
                self.flow.compare(values, true);
            }
            EQUALITY if operator.kind == Kind::Word && !operator.is("IS") => {
                values.push(self.above(ORDERING)?);
                if self.eat(&["ESCAPE"]) {
                    values.push(self.above(ORDERING)?);
                }
                return Ok(self.computed(start, Nature::NUMBER, values));
            }
            EQUALITY | ORDERING => {
                if operator.is("IS") {
                    let _ = (self.eat(&["NOT"]), self.eat(&["DISTINCT", "FROM"]));
                }
                values.push(self.above(level + 1)?);
                if self.flow.nature(values[1]) != Nature::Null {
                    self.flow.compare(values, level == ORDERING);
                }
            }
            _ => {
                values.push(self.above(level + 1)?);
                let nature =
                    if level == TEXT { self.joined(operator, values) } else { Nature::NUMBER };
                return Ok(self.computed(start, nature, values));
            }
        }
        Ok(self.computed(start, Nature::NUMBER, &[]))
    }

    /// DDL makes a date a timestamp with `||`, and must read its own words again.
    fn joined(&self, operator: Token, values: &[Id]) -> Nature {
        let adds_midnight = operator.is("||") && self.constant(values[1]) == Some(MIDNIGHT);
        match self.flow.nature(values[0]) {
            Nature::Typed(Type::Date) if adds_midnight => Nature::Typed(Type::Timestamp),
            Nature::Shaped(Type::Date) if adds_midnight => Nature::Shaped(Type::Timestamp),
            _ => Nature::Computed,
        }
    }

    /// What follows `IN`.
    fn members(&mut self) -> Read<Vec<Id>> {
        let start = self.at;
        let outputs = if !self.eat(&["("]) {
            let source = Source::new(None, self.relation()?.1);
            if self.sees(&["("]) {
                self.skip();
            }
            self.star(&Scope::of(source), None, start..self.at, Unlisted::Table)?
        } else if self.sees_query() {
            let mut outputs = self.subquery(false)?;
            if self.has_reused_result(&outputs) {
                outputs[0].value = self.enclose(&outputs, false)[0];
            }
            outputs
        } else if self.eat(&[")"]) {
            return Ok(Vec::new());
        } else {
            let members = self.list(Self::expression)?;
            return self.expect(")").map(|()| members);
        };
        Ok(vec![self.result(&outputs, 0..0)])
    }

    /// Whether a subquery has one result, which it also uses itself and which no typed column gives.
    /// In DDL only constants and dates are converted, so there it does not matter.
    fn has_reused_result(&self, outputs: &[Output]) -> bool {
        let is_untyped = |id| self.flow.nature(id).kind().is_none();
        !self.flow.is_ddl
            && matches!(outputs, [only] if is_untyped(only.value) && self.flow.is_reused(only.value))
    }

    /// Whether this value is a subquery in parentheses.
    pub fn is_subquery(&self, id: Id) -> bool {
        let value = &self.flow.values[id];
        value.has_parts() && self.tokens[value.place()].first().is_some_and(|it| it.is("("))
    }

    /// The value or the row that a subquery gives.
    fn result(&mut self, outputs: &[Output], site: std::ops::Range<usize>) -> Id {
        match outputs.iter().map(|output| output.value).collect::<Vec<_>>()[..] {
            [only] => self.flow.choice(site, &[only]),
            ref row => self.flow.add(Nature::Computed, Role::Row, 0..0, row),
        }
    }

    pub fn operand(&mut self) -> Read<Id> {
        let (start, first) = (self.at, self.peek(0));
        if self.sees_name(0) && self.peek(1).is(".") {
            return self.column();
        }
        self.at = (start + 1).min(self.tokens.len());
        let nature = match first.kind {
            Kind::String | Kind::Parameter | Kind::Blob => Nature::Given,
            Kind::Number => Nature::NUMBER,
            Kind::Symbol if first.is("(") => return self.parenthesised(start),
            Kind::Symbol if first.is("+") => return self.above(LEVELS.len()),
            _ if first.is_any(&["-", "~", "NOT"]) => {
                let value = self.above(if first.is("NOT") { NEGATION } else { LEVELS.len() })?;
                let result = self.computed(start, Nature::NUMBER, &[value]);
                return Ok(self.note_operation(start, &[value], result));
            }
            Kind::Symbol => return Err(Unread),
            _ if first.is("NULL") => Nature::Null,
            _ if first.is_any(&["TRUE", "FALSE"]) => Nature::NUMBER,
            _ if first.is("CURRENT_TIMESTAMP") => Nature::Shaped(Type::Timestamp),
            _ if first.is("CURRENT_DATE") => Nature::Shaped(Type::Date),
            _ if first.is("CURRENT_TIME") => Nature::Computed,
            _ if first.is("CASE") => return self.case(start),
            _ if first.is_any(RESERVED) => return Err(Unread),
            _ if first.is("EXISTS") && self.eat(&["("]) => {
                self.subquery(false).map(|_| Nature::NUMBER)?
            }
            _ if first.is("CAST") && self.eat(&["("]) => return self.cast(start),
            _ if self.eat(&["("]) => return self.call(start),
            _ => {
                self.at = start;
                return self.column();
            }
        };
        Ok(self.computed(start, nature, &[]))
    }

    fn column(&mut self) -> Read<Id> {
        let (start, mut table, mut name) = (self.at, None, self.name()?);
        while self.eat(&["."]) {
            table = Some(std::mem::replace(&mut name, self.name()?));
        }
        let mut work = 0;
        let mut scopes = self.scopes.iter().rev().inspect(|scope| work += 1 + scope.width());
        let found = scopes.find_map(|scope| Some((scope, scope.find(table.as_deref(), &name)?)));
        if let Some((scope, column)) = found
            && let Some(result) = column.origin
            && scope.aliases.iter().any(|alias| std::ptr::eq(alias, column))
        {
            self.flow.values[result].is_reused = true;
            self.flow.values[result].alias_uses += 1;
        }
        let column = found.map(|(_, column)| column.clone());
        self.spend(work)?;
        self.note_mention(table.as_deref(), &name);
        let unknown = Nature::Stored { is_numeric: false };
        Ok(match column {
            Some(column) => self.mention(&column, start..self.at),
            None => self.flow.add(unknown, Role::Name, start..self.at, &[]),
        })
    }

    fn parenthesised(&mut self, start: usize) -> Read<Id> {
        if self.sees_query() {
            let outputs = self.subquery(false)?;
            let (stays, value) =
                (self.has_reused_result(&outputs), self.result(&outputs, start..self.at));
            self.flow.values[value].belies_affinity = self.shape.lists.len() > 1
                || outputs.iter().any(|it| self.flow.values[it.value].belies_affinity);
            if stays {
                self.flow.values[value].role = Role::Tested;
            }
            return Ok(value);
        }
        let values = self.list(Self::expression)?;
        self.expect(")")?;
        Ok(match values[..] {
            [only] => only,
            _ => self.flow.add(Nature::Computed, Role::Row, 0..0, &values),
        })
    }

    fn cast(&mut self, start: usize) -> Read<Id> {
        let (value, mut is_integer) = (self.expression()?, false);
        self.expect("AS")?;
        while !self.peek(0).is_any(&[")", ";"]) {
            is_integer |= self.peek(0).text.to_ascii_uppercase().contains("INT");
            self.skip();
        }
        self.expect(")")?;
        let nature = if is_integer { Nature::NUMBER } else { Nature::Computed };
        let result = self.computed(start, nature, &[value]);
        self.casts.insert(result, value);
        Ok(self.note_operation(start, &[value], result))
    }

    fn case(&mut self, start: usize) -> Read<Id> {
        let base = (!self.sees(&["WHEN"])).then(|| self.expression()).transpose()?;
        let (mut tests, mut results) = (Vec::from_iter(base), Vec::new());
        while self.eat(&["WHEN"]) {
            tests.push(if base.is_some() { self.expression()? } else { self.condition()? });
            self.expect("THEN")?;
            results.push(self.expression()?);
        }
        if self.eat(&["ELSE"]) {
            results.push(self.expression()?);
        }
        self.expect("END")?;
        if base.is_none() {
            return Ok(self.one_of(start, &results));
        }
        self.flow.compare(&tests, false);
        let result = self.one_of(start, &results);
        Ok(self.note_operation(start, &tests, result))
    }

    fn one_of(&mut self, start: usize, values: &[Id]) -> Id {
        for &id in values.iter().filter(|_| values.len() > 1) {
            let value = &mut self.flow.values[id];
            if let [only] = self.tokens[value.site.start as usize..value.site.end as usize] {
                value.stands_in = matches!(only.kind, Kind::String | Kind::Number)
                    && !only.text.contains(|it| ('1'..='9').contains(&it));
            }
        }
        self.flow.choice(start..self.at, values)
    }

    /// The rest of a call, after its opening parenthesis.
    fn call(&mut self, start: usize) -> Read<Id> {
        let is_distinct = self.sees(&["DISTINCT"]);
        self.eat_any(&["DISTINCT", "ALL"]);
        let is_empty = self.eat(&["*"]) || self.peek(0).is_any(&[")", "ORDER"]);
        let arguments = if is_empty { Vec::new() } else { self.list(Self::expression)? };
        for &argument in arguments.iter().filter(|_| is_distinct) {
            self.flow.sort_by(argument, !self.tokens[start].is("count"));
        }
        if self.eat(&["ORDER", "BY"]) {
            self.sort_terms(&[], false)?;
        }
        self.expect(")")?;
        if self.eat(&["FILTER", "("]) {
            self.clause("WHERE")?;
            self.expect(")")?;
        }
        if self.sees(&["OVER", "("]) {
            self.skip();
            self.window()?;
        } else if self.eat(&["OVER"]) {
            // With no window's name after it, the word is an alias.
            let has_name = self.sees_name(0) && !self.sees(&["FROM"]) && !self.sees_clause();
            self.at = if has_name { self.at + 1 } else { self.at - 1 };
        }
        let value = self.function(start, &arguments);
        Ok(self.note_operation(start, &arguments, value))
    }

    fn function(&mut self, start: usize, arguments: &[Id]) -> Id {
        let name = self.tokens[start].unquoted().to_ascii_lowercase();
        if marks::embeds(&name) {
            self.embedded.extend(arguments);
        }
        let nature = match (name.as_str(), arguments) {
            ("coalesce" | "ifnull", _) => return self.one_of(start, arguments),
            ("iif" | "if", _) => {
                let results = arguments.chunks(2).filter_map(|pair| pair.last().copied());
                return self.one_of(start, &results.collect::<Vec<_>>());
            }
            ("lag" | "lead", &[value, _, default]) => return self.one_of(start, &[value, default]),
            (
                "lag" | "lead" | "first_value" | "last_value" | "nth_value" | "likely" | "unlikely"
                | "likelihood",
                &[value, ..],
            ) => return self.one_of(start, &[value]),
            ("min" | "max", _) => {
                let value = self.one_of(start, arguments);
                if let Nature::Mixed(_) = self.flow.nature(value) {
                    self.flow.compare_single(&[value], true);
                }
                return value;
            }
            ("nullif", &[first, _]) => {
                let Some(kind) = self.flow.compare_single(arguments, false) else {
                    let nature = self.flow.nature(first);
                    return self.flow.add(nature, Role::Tested, start..self.at, &[first]);
                };
                let value = self.one_of(start, &[first]);
                if self.flow.nature(first).kind().is_none() {
                    self.flow.values[value].nature = Nature::Mixed(kind);
                }
                return value;
            }
            ("date", _) => Nature::Shaped(Type::Date),
            ("datetime", _) if self.has_whole_seconds(arguments) => Nature::Shaped(Type::Timestamp),
            ("strftime", &[format, ..]) => match self.constant(format) {
                Some("'%Y-%m-%d'" | "'%F'") => Nature::Shaped(Type::Date),
                Some("'%Y-%m-%d %H:%M:%S'" | "'%F %T'" | PORTABLE) => {
                    Nature::Shaped(Type::Timestamp)
                }
                _ => Nature::Computed,
            },
            ("replace", &[time, old, new])
                if self.flow.nature(time) == Nature::Shaped(Type::Timestamp)
                    && [old, new].map(|it| self.constant(it)) == [Some(MIDNIGHT), Some("''")] =>
            {
                Nature::Shaped(Type::Date)
            }
            // No function of SQLite's gives a UUID's stored form, so DDL says it in this way.
            ("lower", _) if self.flow.is_ddl => Nature::Shaped(Type::Uuid),
            _ if NUMERIC.contains(&name.as_str()) => Nature::NUMBER,
            _ => Nature::Computed,
        };
        self.computed(start, nature, arguments)
    }

    fn constant(&self, value: Id) -> Option<&str> {
        let site = &self.flow.values[value].site;
        let only = self.tokens.get(site.start as usize).filter(|_| site.len() == 1)?;
        (only.kind == Kind::String).then_some(only.text)
    }

    /// Whether `datetime` gives no fraction. A parameter could ask for one.
    fn has_whole_seconds(&self, arguments: &[Id]) -> bool {
        arguments.iter().enumerate().all(|(at, &argument)| match self.constant(argument) {
            Some(text) => !text.to_ascii_lowercase().starts_with("'subsec"),
            None => at == 0 || self.flow.is_ddl,
        })
    }
}
