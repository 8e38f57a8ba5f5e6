# An upsert stored JSON as a quoted string

**Found by** an independent test, run by a model.

**How it showed.** An upsert that appended `excluded.last` to a JSON list stored an object on its first run, and a string from then on.

**Cause.** SQLite marks what a JSON function gives, so that the next one embeds it. From its second run on the statement ran by key, where each
expression is a query of its own and passes its result on as a parameter. A parameter has no mark. `RETURNING` lost it in the same way.

Comparing with plain SQLite then showed a second cause. The triggers that capture a write make SQLite read all but a single row of `VALUES` into a
temporary table, which drops the mark too. So an upsert of several rows, or of a query, stored strings on every run.

**Fix.** A statement does not run by key if one expression reads another's result. Nor does it if `RETURNING` computes with a `REAL` column, where
SQLite gives a whole real as an integer, or if it has a quoted `"changes"()`.

For several rows, `excluded.c` becomes `json(excluded.c)` if every row has the mark and SQLite would keep it. If only some have it, or SQLite's plan
decides, a marked value fails the statement with advice. We considered carrying the mark past the table in a side list, but equal texts with and
without it could not be told apart.

**Cost.** Those statements go through SQLite's engine. An upsert that builds JSON is parsed once for each text.

**Tests.** `keyed::an_upsert_embeds_fresh_json_wherever_sqlite_does_or_is_refused` in the store suite. The random test beside it now has a twin of plain
SQLite on the original text.
