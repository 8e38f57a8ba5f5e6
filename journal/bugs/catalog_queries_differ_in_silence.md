# Queries of the catalog differed from PostgreSQL's in silence

**Found by** an independent test of the clients and connectors, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `attnotnull = 't'` found no row | The column holds 0 or 1 | A string after such a column or function and `=` or `<>` is read as a boolean |
| `pg_is_in_recovery()::text` gave `0`, and `CAST(to_regclass('m') AS text)` an OID | Only `to_regclass(…)::text` was known | Any cast of such a column or call to text gives PostgreSQL's text |
| `format('DROP TABLE %I', …)` lost the name | SQLite has a `format` of its own | Anything but a constant with only `%s` is refused |
| `current_setting` of the token or a transaction's modes was NULL beside other results | It knew only stored settings | It gets the session's values |

`catalog::a_query_of_the_catalog_gets_postgresqls_answer_or_a_refusal`, in the PostgreSQL suite, shows them.

Those fixes left the cause: these queries were not translated, so their values had no types. A comparison gave `0` or `1` as text, `'t' = attnotnull` found no row,
and `character_maximum_length` was NULL. They are [now translated](../one-translator.md#the-catalog), which replaces every fix above. `differential/schemas.rs` compares them with a real server's.
