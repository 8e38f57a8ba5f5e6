# A computed time still compared as text in a view that only SQLite can read

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** As in [the first case](view_times_compare_as_text.md), a `DELETE` on the PostgreSQL port removed live rows through a view of `max(at)`. One `NATURAL JOIN`, named window, backquote, `iif` or `IS NOT 'x'` anywhere in the view was enough.

**Cause.** The view's types came from the translator alone, which gives none for a query that it cannot read.

**Fix.** Where the translator gives no type, the column takes the one that the normaliser has traced to it. That reads all of SQLite's dialect.

**Still open.** An independent test, run by a model, then found that `greatest` and `least` still compare such times as text. And `unify` gives the view's type to every branch, so a real text column beside it is compared as times or UUIDs.

**Test.** `a_computed_time_has_its_type_in_a_view_that_only_sqlite_can_read` in `crates/meshrow/tests/postgres/meanings.rs`.

**Times among other text.** We first left out a column such as `ifnull(at, 'never')`, so on the port noon was before `2027-01-05T06:00:00Z` there, though not over HTTP. Such a column now keeps the type of its times, through subqueries too. A comparison reads as a time whatever is spelt like one, on both sides. `times_among_other_text_in_a_view_compare_as_times` shows it.

**Limit.** Booleans are left out, since the normaliser takes any number for one. `CASE`, `coalesce`, `greatest` or a `UNION` around a mixed column gives plain text, so that is still open. We passed the type through those for a while. An independent test, run by a model, then showed a real `TEXT` column in another branch being compared as UUIDs, so that a `DELETE` took three rows for one. That was undone.
