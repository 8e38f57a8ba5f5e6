//! Refuses each clause that the parser takes and the translator does not read.
//!
//! The parser also knows other databases' SQL. Every pattern here names all the fields of its node,
//! with no `..`, so a field that a new version of the parser adds does not compile until it is judged.
//! A `_` marks one that the translator reads, or that only says how something was spelt.

use sqlparser::ast::{
    Cte, Delete, Function, Insert, Join, LimitClause, OrderBy, OrderByExpr, Query, Select,
    SelectFlavor, SetExpr, TableAlias, TableAliasColumnDef, TableFactor, TableFunctionArgs, Update,
    UpdateTableFromKind, Values,
};

use super::{Result, refuse_any, unsupported};

pub(super) fn check_query(query: &Query) -> Result<()> {
    let Query {
        with: _,
        body,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    let interpolates = matches!(order_by, Some(OrderBy { kind: _, interpolate: Some(_) }));
    let (has_limit, has_limit_by) = match limit_clause {
        Some(LimitClause::LimitOffset { limit, offset: _, limit_by }) => {
            (limit.is_some(), !limit_by.is_empty())
        }
        Some(LimitClause::OffsetCommaLimit { offset: _, limit: _ }) | None => (false, false),
    };
    let has_tail =
        order_by.is_some() || limit_clause.is_some() || fetch.is_some() || !locks.is_empty();
    let is_write = matches!(**body, SetExpr::Insert(_) | SetExpr::Update(_) | SetExpr::Delete(_));
    let locks_table = |lock: &sqlparser::ast::LockClause| match **body {
        SetExpr::Select(_) => true,
        SetExpr::Query(_) => lock.of.is_none(),
        _ => false,
    };
    refuse_any(&[
        (is_write && has_tail, "ORDER BY, LIMIT or FETCH after a write"),
        (!locks.iter().all(locks_table), "FOR UPDATE or FOR SHARE on this kind of query"),
        (locks.iter().any(|it| it.nonblock.is_some()), "SKIP LOCKED or NOWAIT"),
        (has_limit && fetch.is_some(), "LIMIT beside FETCH"),
        (has_limit_by, "LIMIT … BY"),
        (interpolates, "INTERPOLATE"),
        (for_clause.is_some(), "FOR XML, FOR JSON or FOR BROWSE"),
        (settings.is_some() || format_clause.is_some(), "SETTINGS or FORMAT"),
        (!pipe_operators.is_empty(), "the operator |>"),
    ])?;
    if let SetExpr::Values(values) = &**body { check_values(values) } else { Ok(()) }
}

pub(super) fn check_values(values: &Values) -> Result<()> {
    let Values { explicit_row, value_keyword, rows: _ } = *values;
    refuse_any(&[(explicit_row, "VALUES ROW"), (value_keyword, "VALUE in place of VALUES")])
}

pub(super) fn check_select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from: _,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: _,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window: _,
        qualify,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    refuse_any(&[
        (into.is_some(), "SELECT INTO"),
        (*flavor != SelectFlavor::Standard, "FROM before SELECT"),
        (projection.is_empty(), "a SELECT of no columns"),
        (select_modifiers.is_some() || value_table_mode.is_some(), "this word after SELECT"),
        (top.is_some() || qualify.is_some(), "TOP or QUALIFY"),
        (exclude.is_some(), "EXCLUDE"),
        (prewhere.is_some() || !connect_by.is_empty(), "PREWHERE or CONNECT BY"),
        (!sort_by.is_empty() || !lateral_views.is_empty(), "SORT BY or VIEW"),
        (!cluster_by.is_empty() || !distribute_by.is_empty(), "CLUSTER BY or DISTRIBUTE BY"),
    ])
}

/// `MATERIALIZED` changes no answer.
pub(super) fn check_with_query(cte: &Cte) -> Result<()> {
    let Cte { alias: _, query, from, materialized: _, closing_paren_token: _ } = cte;
    refuse_any(&[(from.is_some(), "FROM after a query of WITH")]).and(check_query(query))
}

pub(super) fn check_key(key: &OrderByExpr) -> Result<()> {
    let OrderByExpr { expr: _, options: _, with_fill } = key;
    refuse_any(&[(with_fill.is_some(), "WITH FILL")])
}

pub(super) fn check_alias(alias: &TableAlias) -> Result<()> {
    let TableAlias { explicit: _, name: _, columns, at } = alias;
    let has_type = |TableAliasColumnDef { name: _, data_type }: &_| data_type.is_some();
    refuse_any(&[
        (columns.iter().any(has_type), "a type in an alias"),
        (at.is_some(), "AT after an alias"),
    ])
}

pub(super) fn check_join(join: &Join) -> Result<()> {
    let Join { relation: _, global, join_operator: _ } = *join;
    refuse_any(&[(global, "GLOBAL JOIN")])
}

/// No table has descendants, so `ONLY` changes nothing.
pub(super) fn check_source(source: &TableFactor) -> Result<()> {
    let is_plain = match source {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version: None,
            with_ordinality,
            partitions,
            json_path: None,
            sample: None,
            index_directives,
            inheritance,
        } => {
            alias.iter().try_for_each(check_alias)?;
            let fits = match args {
                Some(TableFunctionArgs { args: _, settings }) => {
                    settings.is_none() && inheritance.is_none()
                }
                None => !with_ordinality,
            };
            fits && with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty()
        }
        TableFactor::Derived { lateral: _, subquery: _, alias: _, sample: None }
        | TableFactor::Function { lateral: _, name: _, args: _, with_ordinality: _, alias: _ }
        | TableFactor::NestedJoin { table_with_joins: _, alias: None }
        | TableFactor::UNNEST {
            alias: _,
            array_exprs: _,
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: _,
        } => true,
        _ => false,
    };
    match is_plain {
        true => Ok(()),
        false => unsupported(format_args!("the source {:.80}", source.to_string())),
    }
}

pub(super) fn check_call(call: &Function) -> Result<()> {
    let Function {
        name: _,
        uses_odbc_syntax,
        parameters,
        args: _,
        within_group,
        filter: _,
        null_treatment,
        over: _,
    } = call;
    refuse_any(&[
        (!within_group.is_empty(), "WITHIN GROUP"),
        (null_treatment.is_some(), "IGNORE NULLS"),
        (*parameters != sqlparser::ast::FunctionArguments::None, "a second list of arguments"),
        (*uses_odbc_syntax, "{fn …}"),
    ])
}

pub(super) fn check_insert(insert: &Insert) -> Result<()> {
    let Insert {
        insert_token: _,
        optimizer_hints: _,
        or,
        ignore,
        into,
        table: _,
        table_alias,
        columns,
        by_name,
        overwrite,
        source,
        assignments,
        partitioned,
        after_columns,
        overriding,
        has_table_keyword,
        on: _,
        returning: _,
        output,
        replace_into,
        priority,
        insert_alias,
        settings,
        format_clause,
        multi_table_insert_type,
        multi_table_into_clauses,
        multi_table_when_clauses,
        multi_table_else_clause,
    } = insert;
    let has_word = or.is_some() || priority.is_some() || *ignore || *overwrite || *replace_into;
    let has_several = multi_table_insert_type.is_some()
        || !multi_table_into_clauses.is_empty()
        || !multi_table_when_clauses.is_empty()
        || multi_table_else_clause.is_some();
    refuse_any(&[
        (overriding.is_some(), "OVERRIDING"),
        (has_word || *has_table_keyword, "this word after INSERT"),
        (!into, "INSERT without INTO"),
        (has_several, "a write to anything but one table"),
        (table_alias.iter().any(|it| !it.explicit), "an alias without AS in an INSERT"),
        (*by_name || insert_alias.is_some(), "BY NAME, or an alias after VALUES,"),
        (!assignments.is_empty(), "INSERT … SET"),
        (source.is_none() && !columns.is_empty(), "DEFAULT VALUES after a list of columns"),
        (partitioned.is_some() || !after_columns.is_empty(), "PARTITION"),
        (output.is_some(), "OUTPUT"),
        (settings.is_some() || format_clause.is_some(), "SETTINGS or FORMAT"),
    ])?;
    source.as_deref().map_or(Ok(()), check_query)
}

pub(super) fn check_update(update: &Update) -> Result<()> {
    let Update {
        update_token: _,
        optimizer_hints: _,
        table: _,
        on_cluster,
        assignments: _,
        from,
        selection: _,
        returning: _,
        output,
        or,
        order_by,
        limit,
        settings,
    } = update;
    refuse_any(&[
        (limit.is_some() || !order_by.is_empty(), "UPDATE … LIMIT"),
        (or.is_some(), "UPDATE OR"),
        (matches!(from, Some(UpdateTableFromKind::BeforeSet(_))), "FROM before SET"),
        (output.is_some(), "OUTPUT"),
        (on_cluster.is_some() || settings.is_some(), "ON CLUSTER or SETTINGS"),
    ])
}

pub(super) fn check_delete(delete: &Delete) -> Result<()> {
    let Delete {
        delete_token: _,
        optimizer_hints: _,
        tables,
        from: _,
        on_cluster,
        using: _,
        selection: _,
        returning: _,
        output,
        order_by,
        limit,
        settings,
    } = delete;
    refuse_any(&[
        (limit.is_some() || !order_by.is_empty(), "DELETE … LIMIT"),
        (!tables.is_empty(), "a write to anything but one table"),
        (output.is_some(), "OUTPUT"),
        (on_cluster.is_some() || settings.is_some(), "ON CLUSTER or SETTINGS"),
    ])
}
