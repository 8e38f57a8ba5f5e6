//! Comparisons, `IN`, `= ANY` and `LIKE`.

use sqlparser::ast::{self, ArrayElemTypeDef, DataType, Expr, InTarget, Query};

use super::arrays::is_array;
use super::casts::{cast_target, common_kind};
use super::expressions::{bare, negate};
use super::operators::{no_operator, wider};
use super::padding::Padding;
use super::spellings::index_hint;
use super::term::{Kind, Origin, Term, list};
use super::{Result, Translator, rejected, unsupported, untyped};
use crate::error::state;
use crate::parameter::{Parameter, text_list};
use crate::types::Type;

/// The parts of a row such as `(a, b)`, or the one value.
fn parts(expr: &Expr) -> &[Expr] {
    if let Expr::Tuple(parts) = bare(expr) { parts } else { std::slice::from_ref(expr) }
}

fn check_width(one: usize, other: usize) -> Result<()> {
    if one == other { Ok(()) } else { unsupported("comparing rows of unequal widths") }
}

/// The same as [`check_comparable`], where the order counts too.
pub(super) fn check_sortable(term: &Term) -> Result<()> {
    match term.kind {
        Kind::Known(Type::Time | Type::MacAddress) => Ok(()),
        kind if kind.is_opaque() => super::casts::opaque(),
        _ => check_comparable(term),
    }
}

/// Refuses what PostgreSQL cannot tell apart, and what SQLite would tell apart otherwise.
pub(super) fn check_comparable(term: &Term) -> Result<()> {
    match term.kind {
        Kind::Known(Type::Json) => rejected("42883", "there is no comparison for type json"),
        Kind::Known(Type::Jsonb) => unsupported("sorting, grouping or listing jsonb values"),
        Kind::Bits => unsupported("a bit string"),
        Kind::Known(Type::Array(it))
            if it.is_text()
                || it.is_integer()
                || [Type::Oid, Type::Bool, Type::Uuid].contains(it) =>
        {
            Ok(())
        }
        Kind::Opaque | Kind::Numbered(_) | Kind::Known(Type::Array(_)) => super::casts::opaque(),
        _ => Ok(()),
    }
}

fn check_for(sign: &str) -> fn(&Term) -> Result<()> {
    if ["<", "<=", ">", ">="].contains(&sign) { check_sortable } else { check_comparable }
}

impl Translator<'_> {
    /// Brings two operands to the type in which they are compared.
    pub(super) fn pair(
        &mut self,
        mut left: Term,
        sign: &str,
        mut right: Term,
    ) -> Result<(Term, Term)> {
        self.read_both_alike(&mut left, &mut right)?;
        self.check_same_arrays(&left, &right)?;
        let right = untyped::beside(&left, right);
        let left = untyped::beside(&right, left);
        let paddings = (left.padding, right.padding);
        let (left, right) =
            (self.beside_char(paddings.1, left), self.beside_char(paddings.0, right));
        let kind = match (left.kind, right.kind) {
            (Kind::Known(one), Kind::Known(other)) if one.is_number() && other.is_number() => {
                let kind = wider(one, other);
                return Ok((self.coerce(left, kind)?, self.coerce(right, kind)?));
            }
            (one, other) => match common_kind([one, other]) {
                Err(super::Stop::NotPostgres(_)) => return no_operator(&left, sign, &right),
                Ok(Kind::Known(kind)) if kind.is_oid() => Type::Oid.into(),
                kind => kind?,
            },
        };
        Ok((self.coerce_to_kind(left, kind)?, self.coerce_to_kind(right, kind)?))
    }

    /// A hint changes no answer, so an audit needs none.
    fn hint(&self, column: &Term, sign: &str, others: &[Term]) -> Option<String> {
        self.audit.is_none().then(|| index_hint(column, sign, others, self.is_filter))?
    }

    pub(super) fn compare(&mut self, mut left: Term, sign: &str, mut right: Term) -> Result<Term> {
        self.read_both_alike(&mut left, &mut right)?;
        let mirrored = sign.replace('<', "(").replace('>', "<").replace('(', ">");
        let mirrored = if sign == "<>" { sign } else { &mirrored };
        let loose = untyped::comparison(&left, sign, &right);
        if let Some(test) = loose.or_else(|| untyped::comparison(&right, mirrored, &left)) {
            return Ok(test);
        }
        let (left, right) = self.pair(left, sign, right)?;
        if left.is(Type::Jsonb) && ["=", "<>"].contains(&sign) {
            self.differs(|| "comparing jsonb values".into());
            let equal =
                Term::new(format!("pg_json_equal({}, {})", left.sql, right.sql), Type::Bool);
            return Ok(negate(equal, sign == "<>"));
        }
        check_for(sign)(&left)?;
        let hints = [(&left, sign, &right), (&right, mirrored, &left)]
            .map(|(column, sign, other)| self.hint(column, sign, std::slice::from_ref(other)));
        let hints: String = hints.into_iter().flatten().collect();
        Ok(Term::new(
            format!("({hints}{} {sign} {})", left.collated(), right.collated()),
            Type::Bool,
        ))
    }

    pub(super) fn comparison(&mut self, left: &Expr, sign: &str, right: &Expr) -> Result<Term> {
        let (mut left, mut right) = (self.terms(parts(left))?, self.terms(parts(right))?);
        check_width(left.len(), right.len())?;
        if left.len() == 1 {
            // Next to a bare NULL, IS DISTINCT FROM is a test for NULL, which every type has.
            let is_null = |it: &Term| it.kind == Kind::Unknown && it.sql == "NULL";
            if sign.starts_with("IS") && (is_null(&left[0]) || is_null(&right[0])) {
                return Ok(Term::new(
                    format!("({} {sign} {})", left[0].sql, right[0].sql),
                    Type::Bool,
                ));
            }
            let right = self.beside_column(&left[0], right.remove(0));
            let left = self.beside_column(&right, left.remove(0));
            return self.compare(left, sign, right);
        }
        let pairs = left.into_iter().zip(right).map(|(left, right)| self.pair(left, sign, right));
        let (left, right): (Vec<_>, Vec<_>) = pairs.collect::<Result<_>>()?;
        left.iter().try_for_each(check_for(sign))?;
        let (left, right) = (list(&left, Term::collated), list(&right, Term::collated));
        Ok(Term::new(format!("(({left}) {sign} ({right}))"), Type::Bool))
    }

    pub(super) fn is_in(&mut self, subject: &Expr, target: &InTarget) -> Result<Term> {
        match target {
            InTarget::List(items) => match &items[..] {
                [] => rejected(state::SYNTAX, "syntax error: IN needs a value"),
                [only] => match bare(only) {
                    Expr::Subquery(query) => self.is_in_query(subject, query),
                    // To SQLite the items of a list are bare values, even if they are columns.
                    _ if self.audit.is_some() && matches!(bare(subject), Expr::Value(_)) => {
                        let (subject, only) = (self.term(subject)?, self.term(only)?);
                        self.compare(subject, "=", only)
                    }
                    _ => self.comparison(subject, "=", only),
                },
                _ if parts(subject).len() > 1 => self.is_in_rows(subject, items),
                _ => {
                    let (subject, items) = (self.term(subject)?, self.terms(items)?);
                    let items = items.into_iter().map(|it| self.beside_column(&subject, it));
                    let items = items.collect();
                    self.is_in_list(subject, items)
                }
            },
            InTarget::Subquery(query) => self.is_in_query(subject, query),
            _ => rejected(state::SYNTAX, "syntax error: IN needs parentheses"),
        }
    }

    fn is_in_list(&mut self, mut subject: Term, mut items: Vec<Term>) -> Result<Term> {
        self.read_list_alike(&mut subject, Vec::from_iter(&mut items))?;
        items.iter().try_for_each(|item| self.check_same_arrays(&subject, item))?;
        // PostgreSQL may then read the subject as another type for each item.
        let is_mixed = items.iter().any(|item| item.kind != items[0].kind)
            && !matches!(common_kind(items.iter().map(|it| it.kind)), Ok(Kind::Known(Type::Text)));
        let is_fixed = |it: &Term| matches!(it.origin, Origin::Constant(_) | Origin::Parameter(_));
        let has_real = items.iter().chain([&subject]).any(|term| term.is(Type::Float4));
        if has_real {
            self.differs(|| "IN of a real".into());
        }
        let has_char = |is_char| items.iter().any(|it| it.padding.is_char() == is_char);
        if subject.yields_to_char() && has_char(true) && has_char(false) {
            return unsupported("IN with a CHAR beside other text");
        }
        // PostgreSQL gives the subject's type to those that are no columns, if there are several.
        let given = items.iter().filter(|it| it.padding.is_char() && it.origin != Origin::Column);
        if matches!(subject.padding, Padding::Varying(_)) && given.count() > 1 {
            return unsupported("IN with a VARCHAR before several values of type CHAR");
        }
        if subject.kind == Kind::Unknown && is_mixed || has_real && !items.iter().all(is_fixed) {
            return unsupported("IN with this mix of types");
        }
        let numbers = items.iter().filter_map(|item| untyped::as_number(&subject, item));
        items.extend(numbers.map(|sql| Term::new(sql, Kind::Any)).collect::<Vec<_>>());
        items = items.into_iter().map(|item| self.beside_char(subject.padding, item)).collect();
        items.push(self.beside_char(Padding::common(&items), subject));
        let kind = common_kind(items.iter().map(|item| item.kind))?;
        let items = items.into_iter().map(|item| self.coerce_to_kind(item, kind));
        let items = items.collect::<Result<Vec<_>>>()?;
        let (subject, items) = items.split_last().expect("the subject is there");
        check_comparable(subject)?;
        let hint = self.hint(subject, "=", items).unwrap_or_default();
        let items = list(items, Term::collated);
        Ok(Term::new(format!("({hint}{} IN ({items}))", subject.collated()), Type::Bool))
    }

    fn is_in_rows(&mut self, subject: &Expr, rows: &[Expr]) -> Result<Term> {
        let rows = [subject].into_iter().chain(rows).map(parts);
        let mut rows = self.unified_rows(rows, true)?.into_iter();
        let subject = rows.next().unwrap_or_default();
        subject.iter().try_for_each(check_comparable)?;
        // PostgreSQL would compare each row by itself, in double precision.
        if subject.iter().any(|it| it.is(Type::Float4)) {
            return unsupported("IN of rows that hold a real");
        }
        let rows: Vec<_> = rows.map(|row| format!("({})", list(&row, Term::collated))).collect();
        let (subject, rows) = (list(&subject, Term::collated), rows.join(", "));
        Ok(Term::new(format!("(({subject}) IN (SELECT * FROM (VALUES {rows})))"), Type::Bool))
    }

    /// Rows in which each column has one type. The first `is_compared` with the others, or not.
    pub(super) fn unified_rows<'e>(
        &mut self,
        rows: impl Iterator<Item = &'e [Expr]>,
        is_compared: bool,
    ) -> Result<Vec<Vec<Term>>> {
        let mut rows = rows.map(|row| self.terms(row)).collect::<Result<Vec<_>>>()?;
        rows.iter().try_for_each(|row| check_width(row.len(), rows[0].len()))?;
        if let Some((subjects, others)) = rows.split_first_mut().filter(|_| is_compared) {
            for (at, subject) in subjects.iter_mut().enumerate() {
                self.read_list_alike(subject, others.iter_mut().map(|row| &mut row[at]).collect())?;
            }
        }
        let kind = |at: usize| common_kind(rows.iter().map(|row| row[at].kind));
        let kinds = (0..rows[0].len()).map(kind).collect::<Result<Vec<_>>>()?;
        let first = rows[0].clone();
        let meets_char = |row: &Vec<Term>| {
            first.iter().zip(row).any(|(own, it)| own.yields_to_char() && it.padding.is_char())
        };
        if is_compared && rows.iter().any(meets_char) {
            return unsupported("IN of rows that compare a VARCHAR with a CHAR");
        }
        let padding = |at: usize| Padding::of_choice(rows.iter().map(|row| &row[at]));
        let paddings = Vec::from_iter((0..first.len()).map(padding));
        let among =
            |at: usize| untyped::Among::of_choice(rows.iter().map(|row| &row[at]), kinds[at]);
        let amongs = Vec::from_iter((0..first.len()).map(among));
        let unified = |row: Vec<Term>| {
            let unified = |(at, term): (usize, Term)| {
                let term = match is_compared {
                    true => self.beside_char(first[at].padding, untyped::beside(&first[at], term)),
                    false if paddings[at].is_char() => {
                        return self.as_choice(term, kinds[at], paddings[at]);
                    }
                    false => term.with_spaces(),
                };
                Ok(Term { among: amongs[at], ..self.coerce_to_kind(term, kinds[at])? })
            };
            row.into_iter().enumerate().map(unified).collect()
        };
        rows.into_iter().map(unified).collect()
    }

    fn is_in_query(&mut self, subject: &Expr, query: &Query) -> Result<Term> {
        let mut subjects = self.terms(parts(subject))?;
        let select = self.query(query)?;
        let mut select = self.open(select);
        check_width(subjects.len(), select.columns.len())?;
        for (subject, column) in subjects.iter_mut().zip(&mut select.columns) {
            let value = self.settle(column.term.clone())?;
            (*subject, column.term) = self.pair(subject.clone(), "=", value)?;
            check_comparable(subject)?;
        }
        let subjects = list(&subjects, Term::collated);
        Ok(Term::new(format!("(({subjects}) IN ({}))", select.render()), Type::Bool))
    }

    /// `= ANY (…)` of a subquery, or of an array.
    pub(super) fn is_any(&mut self, subject: &Expr, whole: &Expr) -> Result<Term> {
        let (array, element) = match bare(whole) {
            Expr::Subquery(query) => return self.is_in_query(subject, query),
            Expr::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element, None)),
                format: None,
            } => (bare(expr), Some(&**element)),
            other => (other, None),
        };
        let subject = self.term(subject)?;
        let is_given = match array {
            Expr::Value(value) if let ast::Value::Placeholder(name) = &value.value => {
                let at = self.parameter_index(name)?;
                !matches!(self.parameters[at], Parameter::Exact(..))
            }
            _ => matches!(array, Expr::Array(_) | Expr::Value(_)),
        };
        if !is_given {
            let (aggregates, array) = (self.counts.aggregates, self.term(whole)?);
            if aggregates != self.counts.aggregates || array.sql.contains(" OVER ") {
                return unsupported("ANY of an aggregate");
            }
            return self.is_element(subject, &array);
        }
        if is_array(&subject) {
            return unsupported("an array before ANY");
        }
        let element_kind = match element.map(cast_target).transpose()? {
            Some((kind, sizes)) if sizes.is_empty() => kind,
            Some(_) => return unsupported("an array of a type with a size"),
            None => subject.kind.known().unwrap_or(Type::Text),
        };
        let padding = element.map_or(Padding::Varying(None), |it| Padding::of(&it.to_string()));
        let items = match array {
            Expr::Array(it) if it.elem.is_empty() && element.is_none() => {
                return self.array(&[], None);
            }
            Expr::Value(_) if element_kind.is_reference() => {
                let Some(names) = self
                    .term(array)?
                    .text()
                    .map(|it| text_list(it, Type::Text, &self.reading.zone))
                else {
                    return unsupported("an array of names as OIDs");
                };
                let names = names.map_err(super::Stop::Refused)?.into_iter();
                names
                    .map(|name| self.coerce(Term::constant(name, Kind::Unknown), element_kind))
                    .collect::<Result<_>>()?
            }
            Expr::Array(ast::Array { elem, named: true }) => self.array_items(elem)?,
            Expr::Value(value) => match &value.value {
                ast::Value::Placeholder(name) => {
                    return self.is_in_parameter(
                        subject,
                        name,
                        element_kind,
                        element.map(|_| padding),
                    );
                }
                ast::Value::SingleQuotedString(text) => {
                    let items = text_list(text, element_kind, &self.reading.zone);
                    let items = items.map_err(super::Stop::Refused)?.into_iter();
                    let item = |item| Term::constant(item, element_kind).padded(padding);
                    let items = items.map(item).collect();
                    return self.is_in_array(subject, items);
                }
                _ => return unsupported("ANY of this kind of array"),
            },
            _ => return unsupported("ANY of this kind of array"),
        };
        let items = match element {
            Some(kind) => items.into_iter().map(|item| self.cast(item, kind)).collect(),
            None => self.unify(items),
        }?;
        self.is_in_array(subject, items)
    }

    /// Unlike the items of a list, an array's do not become `real` beside a `real`.
    fn is_in_array(&mut self, subject: Term, items: Vec<Term>) -> Result<Term> {
        let kinds = subject.kind.known().zip(items.first().and_then(|it| it.kind.known()));
        let subject = match kinds.filter(|(one, other)| one.is_number() && other.is_number()) {
            Some((one, other)) => self.coerce(subject, wider(one, other))?,
            None => subject,
        };
        self.is_in_list(subject, items)
    }

    /// The array arrives as JSON.
    fn is_in_parameter(
        &mut self,
        subject: Term,
        name: &str,
        kind: Type,
        cast: Option<Padding>,
    ) -> Result<Term> {
        let at = self.parameter_index(name)?;
        self.array_uses.listed.insert(at);
        if self.parameters[at] == Parameter::Unknown {
            self.parameters[at] = Parameter::List(kind, kind.array_oid());
        }
        let own = match self.parameters[at] {
            Parameter::List(own, _) if own != Type::Bytes => own,
            _ => return unsupported(format_args!("ANY of {name} with this type")),
        };
        let value = format!("pg_cast_any(value, {}, 'UTC')", own.oid());
        let mut value = Term::new(value, own);
        if cast.is_some() {
            value = self.convert(value, kind, super::casts::Context::Explicit)?;
        }
        let value = value.padded(cast.unwrap_or(Padding::Varying(None)));
        let number =
            untyped::as_number(&subject, &Term { origin: Origin::Parameter(at), ..value.clone() });
        let (subject, value) = self.pair(subject, "=", value)?;
        check_comparable(&subject)?;
        let select = |value| format!("SELECT {value} FROM json_each(?{})", at + 1);
        let values: Vec<_> = [value.collated()].into_iter().chain(number).map(select).collect();
        let values = values.join(" UNION ALL ");
        // Unlike an empty array, a NULL one gives NULL.
        let sql = format!(
            "({} IN ({values} UNION ALL SELECT NULL WHERE ?{} IS NULL))",
            subject.collated(),
            at + 1
        );
        Ok(Term::new(sql, Type::Bool))
    }

    pub(super) fn like(
        &mut self,
        text: &Expr,
        pattern: &Expr,
        escape: Option<&Expr>,
        ignores_case: bool,
    ) -> Result<Term> {
        let text = self.term(text)?.with_spaces();
        let pattern = self.term(pattern)?;
        if text.is(Type::Bytes) || pattern.is(Type::Bytes) {
            return unsupported("LIKE on bytea");
        }
        let (text, pattern) = (self.coerce(text, Type::Text)?, self.coerce(pattern, Type::Text)?);
        let escape = match escape {
            Some(escape) => self.typed(escape, Type::Text)?,
            None => Term::constant("\\".into(), Type::Text),
        };
        // SQLite uses an index only for a pattern that it can see.
        let glob = match pattern.text().zip(escape.text()) {
            Some((pattern, escape)) => {
                meshrow_schema::quote_text(&meshrow_values::like_to_glob(pattern, escape)?)
            }
            None => format!("pg_glob({}, {})", pattern.sql, escape.sql),
        };
        let sql = match ignores_case {
            true => format!("(pg_lower({}) GLOB pg_lower({glob}))", text.sql),
            false => format!("({} GLOB {glob})", text.sql),
        };
        Ok(Term::new(sql, Type::Bool))
    }
}
