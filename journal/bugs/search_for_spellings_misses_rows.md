# The search for spellings of a UUID missed rows, and made long inserts fail

**Found by** an independent test of the PostgreSQL port's fixes, run by a model. No release had these bugs. They came with
[the search](old_columns_miss_rare_spellings.md) on typed columns of 0.1.0.

| How it showed | Cause | Fix |
|---|---|---|
| `DO UPDATE … WHERE excluded.ref = '…'` updated nothing | The comparison also asked the index for the value, which was not stored yet | Only a condition that picks stored rows searches the index |
| `RETURNING id = '…'` was refused | The search was taken for another table | The same |
| `HAVING id = CASE WHEN count(*) > 1 THEN id END` matched no group | The search is a subquery, which took the `count` for its own | The same. No value with `count` or `sum` is searched for either |
| An `INSERT` of 2,000 rows was "over 8 MiB", and one of 10,000 had "too many CTEs" | Each row had its own copy of the search | All rows share one |

**Tests.** `typed::an_index_finds_every_spelling_…` in the PostgreSQL suite, and `upgrade_typed`.
