//! PostgreSQL's functions that tell of the schema or the session.

use meshrow_api::Value;
use meshrow_node::Role;
use meshrow_schema::lexer::tokens;

use super::definitions::TABLES;
use super::objects::RelationKind;
use super::{Context, NAMESPACES, text, types};
use crate::error::{Error, Result, fail, state};
use crate::names::{self, quote_if_needed};
use crate::settings::SERVER_VERSION;
use crate::types::Type::{self, Bool, Int4, Name, Oid, RegClass, RegNamespace, RegType, Text};

/// The owner of everything, who is shown as the session's user.
const OWNER: i64 = 10;

type Body = fn(&Context, &[Value]) -> Result<Value>;

/// Names, the lists of arguments that each takes, and the type of its result. All but `format_type`
/// give NULL if an argument is NULL.
const FUNCTIONS: &[(&str, &[&[Type]], Type, Body)] = &[
    ("version", &[&[]], Text, |_, _| {
        Ok(format!("PostgreSQL {SERVER_VERSION} (Meshrow {})", env!("CARGO_PKG_VERSION")).into())
    }),
    ("current_database current_catalog", &[&[]], Name, |it, _| Ok((*it.settings.database).into())),
    (
        "current_user current_role session_user",
        &[&[]],
        Name,
        |it, _| Ok((*it.settings.user).into()),
    ),
    ("current_schema", &[&[]], Name, |it, _| or_null(it.sees_public().then_some("public"))),
    ("current_schemas", &[&[Bool]], Type::Array(&Name), |it, given| {
        let schemas =
            [is_true(given, 0).then_some("pg_catalog"), it.sees_public().then_some("public")];
        Ok(format!("{{{}}}", Vec::from_iter(schemas.into_iter().flatten()).join(",")).into())
    }),
    ("current_setting", &[&[Text], &[Text, Bool]], Text, |it, given| {
        match it.setting(&given[0].to_string()) {
            Err(error) if error.state == state::UNDEFINED_OBJECT && is_true(given, 1) => {
                Ok(Value::Null)
            }
            value => value.map(Value::Text),
        }
    }),
    // A query cannot change the session, but asyncpg's sets `jit` to what it is.
    ("set_config", &[&[Text, Text, Bool]], Text, |it, given| {
        match given[0].as_str() == Some("jit") && given[1].as_str() == Some(&it.setting("jit")?) {
            true => Ok(given[1].clone()),
            false => Err(Error::unsupported("set_config, except in a SELECT of its own,")),
        }
    }),
    ("pg_backend_pid", &[&[]], Int4, |it, _| Ok(it.pid.into())),
    ("pg_cancel_backend", &[&[Int4]], Bool, |it, given| {
        Ok(it.activities.cancel(&it.caller, number(given, 0) as i32).into())
    }),
    ("pg_is_in_recovery", &[&[]], Bool, |it, _| Ok(it.settings.node_is_follower.into())),
    // Pools call it. No session can hold such a lock.
    ("pg_advisory_unlock_all", &[&[]], Text, |_, _| Ok("".into())),
    ("pg_get_userbyid", &[&[Oid]], Name, |it, given| match number(given, 0) {
        OWNER => Ok((*it.settings.user).into()),
        other => Ok(format!("unknown (OID={other})").into()),
    }),
    ("pg_encoding_to_char", &[&[Int4]], Name, |_, given| match number(given, 0) {
        6 => Ok("UTF8".into()),
        _ => Err(Error::unsupported("an encoding other than UTF8")),
    }),
    ("pg_table_is_visible", &[&[Oid]], Bool, |it, given| {
        match it.inspect().objects().relation(number(given, 0)) {
            Some(_) => Ok(it.sees_public().into()),
            None => or_null(it.name_of(number(given, 0), RegClass).map(|_| true)),
        }
    }),
    ("pg_type_is_visible", &[&[Oid]], Bool, |it, given| {
        or_null(it.name_of(number(given, 0), RegType).map(|_| true))
    }),
    ("pg_collation_is_visible", &[&[Oid]], Bool, |_, given| {
        or_null(
            [types::DEFAULT_COLLATION, types::C_COLLATION]
                .contains(&(number(given, 0) as u32))
                .then_some(true),
        )
    }),
    ("pg_relation_is_publishable", &[&[RegClass]], Bool, |_, _| Ok(false.into())),
    ("pg_has_role", &[&[Name, Text]], Bool, |it, given| {
        Ok((given[0].as_str() == Some(&it.settings.user)).into())
    }),
    ("has_table_privilege", PRIVILEGE, Bool, |it, given| it.may(given, Some(RegClass))),
    ("has_schema_privilege", PRIVILEGE, Bool, |it, given| it.may(given, Some(RegNamespace))),
    ("has_database_privilege", PRIVILEGE, Bool, |it, given| it.may(given, None)),
    ("to_regclass", &[&[Text]], RegClass, |it, given| {
        or_null(it.find(&given[0].to_string(), RegClass)?)
    }),
    ("to_regtype", &[&[Text]], RegType, |it, given| {
        or_null(it.find(&given[0].to_string(), RegType)?)
    }),
    ("to_regnamespace", &[&[Text]], RegNamespace, |it, given| {
        or_null(it.find(&given[0].to_string(), RegNamespace)?)
    }),
    ("format_type", &[&[Oid, Int4]], Text, |_, given| {
        let name = |oid| {
            types::format(oid as u32, given[1].as_i64())
                .unwrap_or(if oid == 0 { "-" } else { "???" }.into())
        };
        or_null(given[0].as_i64().map(name))
    }),
    ("quote_ident", &[&[Text]], Text, |_, given| Ok(quote_if_needed(&given[0].to_string()).into())),
    ("quote_literal", &[&[Text]], Text, |_, given| {
        Ok(text::quote_literal(&given[0].to_string()).into())
    }),
    ("pg_get_expr", &[&[Text, Oid], &[Text, Oid, Bool]], Text, |_, given| Ok(given[0].clone())),
    ("pg_get_indexdef", &[&[Oid], &[Oid, Int4, Bool]], Text, |it, given| {
        or_null(it.index_definition(given))
    }),
    ("pg_get_viewdef", &[&[RegClass], &[RegClass, Bool]], Text, |it, given| {
        match it.inspect().objects().relation(number(given, 0)).map(|it| &it.kind) {
            Some(RelationKind::View(query)) => Ok((**query).into()),
            _ => Ok(Value::Null),
        }
    }),
    ("pg_get_constraintdef", &[&[Oid], &[Oid, Bool]], Text, |it, given| {
        let found = it.inspect().objects().constraints.iter().find(|it| it.oid == number(given, 0));
        or_null(found.map(|it| &*it.definition))
    }),
    ("pg_get_serial_sequence", &[&[Text, Text]], Text, |it, given| {
        let table = it.inspect().objects().relation(it.oid_of(&given[0], RegClass)?);
        match table
            .iter()
            .flat_map(|it| &it.columns)
            .any(|it| given[1].as_str() == Some(&it.described.name))
        {
            true => Ok(Value::Null),
            false => Err(Error::new("42703", format!("no such column: {}", given[1]))),
        }
    }),
    // There are no comments, and none of these objects.
    ("obj_description shobj_description", &[&[Oid], &[Oid, Name]], Text, nothing),
    ("col_description", &[&[Oid, Int4]], Text, nothing),
    ("pg_function_is_visible pg_statistics_obj_is_visible", &[&[Oid]], Bool, nothing),
    ("pg_get_ruledef pg_get_triggerdef", &[&[Oid], &[Oid, Bool]], Text, nothing),
    (
        "pg_get_function_result pg_get_function_arguments pg_get_function_sqlbody",
        &[&[Oid]],
        Text,
        nothing,
    ),
    ("pg_get_partkeydef pg_get_statisticsobjdef_columns", &[&[Oid]], Text, nothing),
];
const PRIVILEGE: &[&[Type]] =
    &[&[Text, Text], &[Oid, Text], &[Name, Text, Text], &[Name, Oid, Text]];

/// For each form of a function: the number to [`call`] it by, and the types that it takes and gives.
pub(crate) fn functions_called(name: &str) -> impl Iterator<Item = (usize, &'static [Type], Type)> {
    let named =
        FUNCTIONS.iter().enumerate().filter(move |(_, it)| it.0.split(' ').any(|it| it == name));
    named.flat_map(|(number, it)| it.1.iter().map(move |&wanted| (number, wanted, it.2)))
}

pub(super) fn call(context: &Context, number: usize, given: &[Value]) -> Result<Value> {
    let (name, _, _, body) = FUNCTIONS[number];
    if given.contains(&Value::Null) && !["format_type", "set_config"].contains(&name) {
        Ok(Value::Null)
    } else {
        body(context, given)
    }
}

fn nothing(_: &Context, _: &[Value]) -> Result<Value> {
    Ok(Value::Null)
}

fn or_null(value: Option<impl Into<Value>>) -> Result<Value> {
    Ok(value.map_or(Value::Null, Into::into))
}

/// 0 for an argument that is left out.
fn number(given: &[Value], at: usize) -> i64 {
    given.get(at).and_then(Value::as_i64).unwrap_or(0)
}

fn is_true(given: &[Value], at: usize) -> bool {
    number(given, at) != 0
}

impl Context {
    fn sees_public(&self) -> bool {
        self.settings.reading.sees_public
    }

    fn setting(&self, name: &str) -> Result<String> {
        match self.computed.iter().find(|it| it.0.eq_ignore_ascii_case(name)) {
            Some((_, value)) => Ok(value.clone()),
            None if name.eq_ignore_ascii_case("meshrow.read_token") => {
                Err(Error::unsupported("meshrow.read_token, except in a statement of its own,"))
            }
            None => self.settings.get(name),
        }
    }

    /// The OID of the table, type or schema that is written so.
    fn find(&self, written: &str, kind: Type) -> Result<Option<i64>> {
        // No name is this long.
        let written = &written[..written.floor_char_boundary(1 << 10)];
        if kind == RegType {
            return Ok(types::oid_of(written).map(i64::from));
        }
        let (schema, name) = match Vec::from_iter(tokens(written))[..] {
            [name] if name.is_name() => (None, names::of_token(&name)),
            [schema, dot, name] if dot.is(".") && kind == RegClass => {
                (Some(names::of_token(&schema)), names::of_token(&name))
            }
            [database, _, schema, dot, name]
                if dot.is(".")
                    && kind == RegClass
                    && names::of_token(&database) == *self.settings.database =>
            {
                (Some(names::of_token(&schema)), names::of_token(&name))
            }
            _ => return Err(Error::unsupported(format_args!("the name '{written:.80}'"))),
        };
        if kind == RegNamespace {
            return Ok(NAMESPACES.iter().find(|it| it.1 == name).map(|it| it.0));
        }
        let stored = names::relation_called(&self.inspect().catalog, &name).unwrap_or(&name);
        let own =
            self.inspect().objects().relations.iter().find(|it| it.name == stored).map(|it| it.oid);
        match (schema.as_deref(), TABLES.iter().find(|it| it.name == name)) {
            (None | Some("pg_catalog"), Some(table)) => Ok(Some(table.oid)),
            (Some("public"), _) => Ok(own),
            (None, _) if own.is_some() || !name.starts_with("pg_") => {
                Ok(own.filter(|_| self.sees_public()))
            }
            (Some(other), _) if !super::SCHEMAS.contains(&other) => Ok(None),
            _ => Err(Error::unsupported(format_args!("the OID of {name}"))),
        }
    }

    /// A cast to `regclass` or its like.
    pub(super) fn oid_of(&self, written: &Value, kind: Type) -> Result<i64> {
        let written = written.to_string();
        if let Ok(oid) = written.parse::<u32>() {
            return Ok(oid.into());
        }
        let (state, what) = match kind {
            RegClass => ("42P01", "table"),
            RegType => (state::UNDEFINED_OBJECT, "type"),
            _ => ("3F000", "schema"),
        };
        self.find(&written, kind)?
            .ok_or_else(|| Error::new(state, format!("no such {what}: {written:.80}")))
    }

    pub(super) fn name_of(&self, oid: i64, kind: Type) -> Option<String> {
        match kind {
            RegType => types::format(oid as u32, None),
            RegNamespace => NAMESPACES.iter().find(|it| it.0 == oid).map(|it| it.1.to_owned()),
            _ if let Some(table) = TABLES.iter().find(|it| it.oid == oid) => {
                Some(table.name.to_owned())
            }
            _ => {
                let name = quote_if_needed(&self.inspect().objects().relation(oid)?.name);
                Some(if self.sees_public() { name } else { format!("public.{name}") })
            }
        }
    }

    /// The arguments are perhaps a user, then an object of this `kind` or a database, and privileges.
    fn may(&self, given: &[Value], kind: Option<Type>) -> Result<Value> {
        let [user @ .., object, privileges] = given else { return Ok(Value::Null) };
        if user.iter().any(|it| it.as_str() != Some(&self.settings.user)) {
            return Err(Error::unsupported("asking for another user's privileges"));
        }
        if let Some(kind) = kind
            && self.name_of(self.oid_of(object, kind)?, kind).is_none()
        {
            return Ok(Value::Null);
        }
        let mut has_any = false;
        for privilege in privileges.to_string().to_ascii_lowercase().split(',') {
            has_any |= match (kind, privilege.trim()) {
                (Some(RegClass), "select") | (Some(RegNamespace), "usage") | (None, "connect") => {
                    true
                }
                (Some(RegClass), "insert" | "update" | "delete") => {
                    let (oid, all) =
                        (self.oid_of(object, RegClass)?, &self.inspect().objects().relations);
                    all.iter().any(|it| it.oid == oid && self.caller.may_write(&it.name))
                }
                (Some(RegNamespace), "create") => self.caller.role() >= Role::Admin,
                (Some(RegClass), "truncate" | "references" | "trigger")
                | (None, "create" | "temp" | "temporary") => false,
                (_, other) if other.ends_with(" with grant option") => false,
                (_, other) => fail!(BAD_SETTING, "unrecognized privilege type: \"{other:.80}\""),
            };
        }
        Ok(has_any.into())
    }

    /// The arguments are an index, and perhaps one of its terms, and whether to leave out the schema.
    fn index_definition(&self, given: &[Value]) -> Option<String> {
        let relation = self.inspect().objects().relation(number(given, 0))?;
        let RelationKind::Index(index) = &relation.kind else { return None };
        if number(given, 1) != 0 {
            let term =
                usize::try_from(number(given, 1) - 1).ok().and_then(|at| index.terms.get(at));
            return Some(term.map_or(String::new(), |it| it.sql.clone()));
        }
        let terms = index
            .terms
            .iter()
            .map(|it| format!("{}{}", it.sql, if it.descends { " DESC" } else { "" }));
        Some(format!(
            "CREATE {}INDEX {} ON {}{} USING btree ({}){}",
            if index.is_unique { "UNIQUE " } else { "" },
            quote_if_needed(&relation.name),
            if is_true(given, 2) && self.sees_public() { "" } else { "public." },
            quote_if_needed(&self.inspect().objects().relation(index.table)?.name),
            Vec::from_iter(terms).join(", "),
            index.condition.as_ref().map_or(String::new(), |it| format!(" WHERE {it}")),
        ))
    }
}
