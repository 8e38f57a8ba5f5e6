//! The supported scalar functions.

use meshrow_api::Value;
use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::casts::{Context, context_of, rounded};
use super::clauses::check_call;
use super::comparisons::check_sortable;
use super::padding::Padding;
use super::term::{Kind, Origin, Term, list, plain};
use super::{Result, Translator, rejected, unqualified, unsupported};
use crate::types::Type::{
    self, Bool, Float8, Int4, Json, Jsonb, Numeric, Text, Timestamptz, WideInt4,
};

/// Names, the types of the arguments and of the result, and the SQL, with `#` for each argument.
const FIXED: &[(&str, &[Type], Type, &str)] = &[
    ("lower", &[Text], Text, "pg_lower(#)"),
    ("upper", &[Text], Text, "pg_upper(#)"),
    ("length char_length character_length", &[Text], Int4, "length(#)"),
    ("octet_length", &[Text], Int4, "octet_length(#)"),
    ("length octet_length", &[Type::Bytes], Int4, "octet_length(#)"),
    ("substr substring", &[Text, WideInt4], Text, "pg_substring(#, #, 4294967296)"),
    ("substr substring", &[Text, WideInt4, WideInt4], Text, "pg_substring(#, #, #)"),
    ("left", &[Text, WideInt4], Text, "pg_left(#, #)"),
    ("right", &[Text, WideInt4], Text, "pg_right(#, #)"),
    ("btrim", &[Text], Text, "trim(#)"),
    ("btrim", &[Text, Text], Text, "trim(#, #)"),
    ("ltrim", &[Text], Text, "ltrim(#)"),
    ("ltrim", &[Text, Text], Text, "ltrim(#, #)"),
    ("rtrim", &[Text], Text, "rtrim(#)"),
    ("rtrim", &[Text, Text], Text, "rtrim(#, #)"),
    ("replace", &[Text, Text, Text], Text, "replace(#, #, #)"),
    ("strpos position", &[Text, Text], Int4, "instr(#, #)"),
    ("starts_with", &[Text, Text], Bool, "pg_starts_with(#, #)"),
    ("split_part", &[Text, Text, WideInt4], Text, "pg_split_part(#, #, #)"),
    ("round", &[Numeric, WideInt4], Numeric, "pg_round(#, #)"),
    ("to_timestamp", &[Float8], Timestamptz, "pg_to_timestamp(#)"),
    ("json_typeof", &[Json], Text, "pg_json_typeof(#)"),
    ("jsonb_typeof", &[Jsonb], Text, "pg_json_typeof(#)"),
    ("json_array_length", &[Json], Int4, "pg_json_length(#)"),
    ("jsonb_array_length", &[Jsonb], Int4, "pg_json_length(#)"),
    ("random", &[], Float8, "((random() & 4503599627370495) / 4503599627370496.0)"),
    ("gen_random_uuid", &[], Type::Uuid, "pg_random_uuid(randomblob(16))"),
];

/// These look like functions, but are syntax, so no name in quotes or with a schema finds them.
const KEYWORDS: [&str; 7] = [
    "coalesce",
    "nullif",
    "greatest",
    "least",
    "current_date",
    "current_timestamp",
    "localtimestamp",
];

/// The arguments of a call, or `None` for `(*)`.
pub(super) fn arguments_of(function: &Function) -> Result<Option<Vec<&Expr>>> {
    let arguments = match &function.args {
        FunctionArguments::None => return Ok(Some(Vec::new())),
        FunctionArguments::List(list) => &list.args,
        FunctionArguments::Subquery(_) => return unsupported("a query as an argument"),
    };
    match &arguments[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] => Ok(None),
        _ => expressions_of(arguments).map(Some),
    }
}

pub(super) fn expressions_of(arguments: &[FunctionArg]) -> Result<Vec<&Expr>> {
    let argument = |argument| match argument {
        &FunctionArg::Unnamed(FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        other => unsupported(format_args!("the argument {other}")),
    };
    arguments.iter().map(argument).collect()
}

/// Whether it has a clause that only aggregates and window functions take.
pub(super) fn has_clauses(function: &Function) -> bool {
    function.over.is_some()
        || function.filter.is_some()
        || matches!(&function.args, FunctionArguments::List(list)
            if list.duplicate_treatment.is_some() || !list.clauses.is_empty())
}

/// Whether PostgreSQL takes it for an argument of the `wanted` type.
pub(super) fn fits(term: &Term, wanted: Type) -> bool {
    match term.kind {
        Kind::Known(own) if own.is_number() && wanted.is_number() => own <= wanted,
        Kind::Known(own) => context_of(own, wanted) == Some(Context::Operand),
        Kind::Unknown => true,
        Kind::Any => wanted == Text,
        Kind::Opaque | Kind::Bits | Kind::Numbered(_) => false,
    }
}

pub(super) fn signature(name: &str, arguments: &[Term]) -> String {
    format!("the function {name}({})", list(arguments, |term| term.kind.name().to_owned()))
}

pub(super) fn no_function<T>(name: &str, arguments: &[Term]) -> Result<T> {
    rejected("42883", format!("{} does not exist", signature(name, arguments)))
}

impl Translator<'_> {
    pub(super) fn function(&mut self, function: &Function) -> Result<Term> {
        let name = unqualified(&function.name, "pg_catalog")?;
        check_call(function)?;
        let is_quoted = function
            .name
            .0
            .iter()
            .any(|it| it.as_ident().is_some_and(|it| it.quote_style.is_some()));
        if KEYWORDS.contains(&&*name) && (is_quoted || function.name.0.len() > 1) {
            return rejected("42883", format!("the function {} does not exist", function.name));
        }
        let uses = |it: &Self| Vec::from_iter(it.scopes.iter().map(|scope| scope.uses.count()));
        let before = uses(self);
        if let ("array", FunctionArguments::Subquery(query)) = (&*name, &function.args)
            && !has_clauses(function)
        {
            return self.array_of_query(query);
        }
        let arguments = arguments_of(function)?;
        if let ("pg_size_pretty", Some([size])) = (&*name, arguments.as_deref())
            && !has_clauses(function)
        {
            return self.shown_size(size);
        }
        let last = arguments.as_ref().map_or(0, Vec::len);
        let argument = |own: &mut Self, (expr, number)| -> Result<Term> {
            let (mark, term) = (own.mark(), own.term(expr)?);
            if name == "coalesce" && number < last {
                own.guard(own.is_constant_since(mark), &term.sql, "IS NULL");
            }
            Ok(term)
        };
        let arguments = self.guarded(|own| {
            arguments
                .map(|all| all.into_iter().zip(1..).map(|it| argument(own, it)).collect())
                .transpose()
        })?;
        if super::aggregates::is_listed(&name) || self.is_rarer_window(&name) {
            self.counts.variables += 1;
            let term = self.aggregate(&name, function, arguments)?;
            let after = uses(self);
            if let Some(scope) = self.scopes.last_mut().filter(|_| function.over.is_none()) {
                // PostgreSQL computes such an aggregate over the rows of the outer query.
                if before != after && before.last() == after.last() {
                    return unsupported("an aggregate of only an outer query's columns");
                }
                scope.uses.excuse(before[before.len() - 1]);
            }
            return Ok(term);
        }
        match arguments {
            Some(arguments) if !has_clauses(function) => self.call(&name, arguments),
            _ => unsupported(format_args!("the aggregate or window function {name}")),
        }
    }

    pub(super) fn call(&mut self, name: &str, mut arguments: Vec<Term>) -> Result<Term> {
        for call in [Self::rarer_call, Self::document_call, Self::array_call, Self::system_call] {
            if let Some(term) = call(self, name, &arguments)? {
                return Ok(term);
            }
        }
        match (name, &arguments[..]) {
            ("coalesce" | "greatest" | "least", [_, ..]) => self.choice(name, arguments),
            ("nullif", [first, second]) => {
                let equal = self.compare(first.clone(), "=", second.clone())?.sql;
                let kind = match (first.kind.known(), second.kind.known()) {
                    (Some(one), Some(other)) if one.is_number() && other.is_number() => {
                        let keeps = one.is_float() || one.is_integer() && other.is_integer();
                        if keeps { one } else { super::operators::wider(one, other) }.into()
                    }
                    _ if first.kind == Kind::Unknown => second.kind,
                    _ => first.kind,
                };
                // Beside text, a `char` becomes text.
                let is_text = second.is(Text) && second.padding == Padding::None;
                let padding = if is_text { Padding::None } else { first.padding };
                let value = self.as_choice(arguments.remove(0), kind, padding)?;
                if value.sql.contains("random") {
                    return unsupported("nullif of a random value");
                }
                Ok(value.chosen_by(format!("iif({equal}, NULL, {})", value.sql)))
            }
            // SQLite ignores the last argument if the second is empty, even where it is NULL.
            // The schema's SQL outlasts a column's `NOT NULL`.
            ("replace", [_, old, last])
                if old.text().is_none_or(str::is_empty)
                    && !(last.text().is_some() || last.not_null && !self.is_stored) =>
            {
                let last = self.coerce(last.clone(), Text)?.sql;
                let replaced = self.fixed(name, arguments)?.sql;
                Ok(Term::new(format!("iif({last} IS NULL, NULL, {replaced})"), Text))
            }
            ("octet_length", [_]) => self.fixed(name, vec![arguments.remove(0).with_spaces()]),
            ("concat", [_, ..]) => {
                self.folding.printings += 1;
                Ok(Term::new(format!("concat({})", self.printed(arguments)?), Text))
            }
            (
                "abs" | "floor" | "ceil" | "ceiling" | "round" | "trunc" | "sqrt" | "exp" | "ln"
                | "log" | "log10",
                [_],
            ) => self.math(name, arguments.remove(0)),
            ("mod" | "power" | "pow", [left, right]) => {
                self.operator(left.clone(), if name == "mod" { "%" } else { "^" }, right.clone())
            }
            ("now" | "transaction_timestamp" | "current_timestamp", []) => Ok(self.now()),
            ("current_timestamp" | "localtimestamp", [places])
                if let Origin::Constant(Value::Integer(places @ 0..=6)) = places.origin =>
            {
                Ok(rounded(self.call(name, Vec::new())?, &[places]))
            }
            ("current_date" | "localtimestamp", []) => {
                let kind = if name == "current_date" { Type::Date } else { Type::Timestamp };
                let now = self.now();
                self.convert(now, kind, Context::Explicit)
            }
            ("date", [_]) => self.convert(arguments.remove(0), Type::Date, Context::Explicit),
            ("extract" | "date_part" | "date_trunc" | "timezone", [_, _]) => {
                let (time, word) = (arguments.remove(1), arguments.remove(0));
                self.on_time(name, word, time)
            }
            _ => self.fixed(name, arguments),
        }
    }

    fn fixed(&mut self, name: &str, arguments: Vec<Term>) -> Result<Term> {
        // After `substring`, a string is a regular expression.
        let fits = |term: &Term, wanted: Type| {
            fits(term, wanted)
                && (term.kind != Kind::Unknown || wanted == Text || name != "substring")
        };
        let mut named = FIXED.iter().filter(|it| it.0.split(' ').any(|known| known == name));
        let is_listed = named.clone().next().is_some();
        let found = named.find(|(_, wanted, ..)| {
            wanted.len() == arguments.len()
                && arguments.iter().zip(*wanted).all(|(term, &wanted)| fits(term, wanted))
        });
        let Some(&(_, wanted, kind, template)) = found else {
            // PostgreSQL has further forms of these functions, but none for these arguments.
            let is_sqlites = |term: &Term| match term.kind {
                Kind::Known(own) if name == "round" => own.is_float(),
                Kind::Known(own) if name.starts_with("json") => own == Text || own == Jsonb,
                Kind::Known(own) => own != Text && own != Type::Bytes && name != "to_timestamp",
                other => other == Kind::Any,
            };
            let is_long = arguments.iter().skip(1).any(|it| it.is(Type::Int8));
            return match is_listed && (is_long || arguments.first().is_some_and(is_sqlites)) {
                true => no_function(name, &arguments),
                false => unsupported(signature(name, &arguments)),
            };
        };
        if name.starts_with("json") {
            self.differs(|| name.to_owned());
        }
        self.counts.random_values += usize::from(name.contains("random"));
        if let ("substr" | "substring", [_, _, length]) = (name, &arguments[..]) {
            match length.origin {
                Origin::Constant(meshrow_api::Value::Integer(length)) => {
                    self.counts.risks += usize::from(length < 0);
                }
                _ => self.counts.lengths += 1,
            }
        }
        let mut pieces = template.split('#');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for ((term, &wanted), piece) in arguments.into_iter().zip(wanted).zip(pieces) {
            let wanted =
                if wanted == WideInt4 && term.kind == Kind::Unknown { Int4 } else { wanted };
            sql = sql + &self.coerce(term, wanted)?.sql + piece;
        }
        Ok(Term::new(sql, kind))
    }

    /// Unlike SQLite's `max` and `min`, `greatest` and `least` skip NULL.
    fn choice(&mut self, name: &str, mut arguments: Vec<Term>) -> Result<Term> {
        if name != "coalesce" {
            self.read_all_alike(Vec::from_iter(&mut arguments))?;
        }
        let terms = self.unify(arguments)?;
        if name == "coalesce" {
            return Ok(terms[0].chosen_by(format!("coalesce({}, NULL)", list(&terms, plain))));
        }
        check_sortable(&terms[0])?;
        if terms.len() > 8 || terms.iter().any(|term| term.sql.contains("random")) {
            return unsupported(format_args!("{name} of random values, or of more than eight,"));
        }
        // Of equal values, SQLite's `max` gives the first and its `min` the last.
        let mut order: Vec<_> = terms.iter().collect();
        if name == "least" {
            order.reverse();
        }
        self.charge(terms.iter().map(|term| term.sql.len() * terms.len()).sum())?;
        let any = list(&terms, plain);
        let or_any = |term: &&Term| term.chosen_by(format!("coalesce({}, {any})", term.sql));
        let values = list(&order.iter().map(or_any).collect::<Vec<_>>(), Term::collated);
        let sql = match name {
            _ if terms.len() == 1 => terms[0].sql.clone(),
            "least" => format!("min({values})"),
            _ => format!("max({values})"),
        };
        Ok(terms[0].chosen_by(sql))
    }

    /// The values as a client would see them.
    pub(super) fn printed(&mut self, arguments: Vec<Term>) -> Result<String> {
        let print = |term: Term| match term.is(Bool) {
            true => Ok(Term::new(format!("substr('ft', {} + 1, 1)", term.sql), Text)),
            false if term.is(Type::Inet) => Ok(term),
            false if let (Kind::Unknown, Origin::Parameter(at)) = (term.kind, &term.origin) => {
                rejected("42P18", format!("could not determine data type of parameter ${}", at + 1))
            }
            false => self.convert(term.with_spaces(), Text, Context::Explicit),
        };
        Ok(list(&arguments.into_iter().map(print).collect::<Result<Vec<_>>>()?, plain))
    }

    fn math(&mut self, name: &str, number: Term) -> Result<Term> {
        let kind = match (name, number.kind) {
            ("abs", Kind::Known(kind)) if kind.is_integer() => {
                let sql = format!("pg_arithmetic(abs({}), '+', 0, {})", number.sql, kind.oid());
                return Ok(Term::new(sql, kind));
            }
            ("sqrt" | "exp" | "ln" | "log" | "log10", Kind::Known(Numeric)) => {
                return unsupported(format_args!("{name} of a numeric"));
            }
            (_, Kind::Known(Numeric)) => Numeric,
            ("abs", Kind::Known(Type::Float4)) => Type::Float4,
            _ => Float8,
        };
        let name = if name == "ceiling" { "ceil" } else { name };
        let number = self.coerce(number, kind)?;
        Ok(Term::new(format!("pg_math('{name}', {})", number.sql), kind).whole_if(number.is_whole))
    }

    /// `word` is a field, a unit or a time zone.
    fn on_time(&mut self, name: &str, word: Term, time: Term) -> Result<Term> {
        let is_extract = matches!(name, "extract" | "date_part");
        let kind = match time.kind.known() {
            Some(Type::Date) if name == "date_part" => Type::Timestamp,
            Some(Type::Date) if !is_extract => Timestamptz,
            Some(kind) if kind.is_time() || kind == Type::Interval && is_extract => kind,
            _ => return unsupported(signature(name, &[word, time])),
        };
        if !word.is(Text) && word.kind != Kind::Unknown {
            return unsupported(signature(name, &[word, time]));
        }
        let (word, time) = (self.coerce(word, Text)?.sql, self.coerce(time, kind)?.sql);
        let (zone, oid) = (self.zone_for(kind), kind.oid());
        match name {
            "date_trunc" => Ok(Term::new(format!("pg_date_trunc({word}, {time}, {zone})"), kind)),
            "timezone" => {
                let to = if kind == Timestamptz { Type::Timestamp } else { Timestamptz };
                Ok(Term::new(format!("pg_cast({time}, {oid}, {}, {word})", to.oid()), to))
            }
            _ => {
                let field =
                    Term::new(format!("pg_extract({word}, {time}, {oid}, {zone})"), Numeric);
                self.coerce(field, if name == "extract" { Numeric } else { Float8 })
            }
        }
    }
}
