# Queries of the catalog differed from PostgreSQL's in silence

**Found by** an independent test of the clients and connectors, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `attnotnull = 't'` found no row | The column holds 0 or 1 | A string after such a column or function and `=` or `<>` is read as a boolean |
| `pg_is_in_recovery()::text` gave `0`, and `CAST(to_regclass('m') AS text)` an OID | Only `to_regclass(…)::text` was known | Any cast of such a column or call to text gives PostgreSQL's text |
| `format('DROP TABLE %I', …)` lost the name | SQLite has a `format` of its own | Anything but a constant with only `%s` is refused |
| `current_setting` of the token or a transaction's modes was NULL beside other results | It knew only stored settings | It gets the session's values |

`catalog::a_query_of_the_catalog_gets_postgresqls_answer_or_a_refusal`, in the PostgreSQL suite, shows them.

**Open.** These queries are not translated, so their values have no types. A comparison, or a boolean under an alias, gives `0` or `1` when it is cast to text, as does any boolean in `format`.
`'t' = attnotnull` and `attnotnull IN ('t')` find no row. `character_maximum_length` is NULL, since
every text column is described as `text`. `known_issues::known_issue_that_a_comparison_in_the_catalog_is_cast_to_a_digit` is expected to fail.
