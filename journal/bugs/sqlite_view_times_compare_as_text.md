# A computed time still compared as text in a view that only SQLite can read

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** As in [the first case](view_times_compare_as_text.md), a `DELETE` on the PostgreSQL port removed live rows through a view of `max(at)`. One `NATURAL JOIN`, named window, backquote, `iif` or `IS NOT 'x'` anywhere in the view was enough.

**Cause.** The view's types came from the translator alone, which gives none for a query that it cannot read.

**Fix.** Where the translator gives no type, the column takes the one that the normaliser has traced to it. That reads all of SQLite's dialect.

**Test.** `a_computed_time_has_its_type_in_a_view_that_only_sqlite_can_read` in `crates/meshrow/tests/postgres/meanings.rs`.

**Times among other text.** We first left out a column such as `ifnull(at, 'never')`, so on the port noon was before `2027-01-05T06:00:00Z` there, though not over HTTP. Such a column now keeps the type of its times, through subqueries too. A comparison reads as a time whatever is spelt like one, on both sides. `times_among_other_text_in_a_view_compare_as_times` shows it.

**Through choices.** `CASE`, `coalesce`, `greatest` or a `UNION` around such a column gave plain text. We first passed the type to every branch. An independent test, run by a model, then showed a real `TEXT` column in another branch being compared as UUIDs, so that a `DELETE` took three rows for one. That was undone, though the first branch still gave its type to the others.

A choice now keeps the type only if each other branch is a constant, a parameter or such a column too. Beside plain text, nothing tells which value came from where. So a comparison with anything that may be spelt like a time gets `0A000`, until a cast says what is meant. `greatest`, `least` and `IN` follow the same rule.

An independent test, run by a model, then found that such a constant kept its own spelling. So it sorted wrongly beside the view's times, and `EXCEPT` missed it. It now gets their spelling as it joins the choice, and prints in that form. `a_constant_that_joins_a_views_times_sorts_and_matches_as_one` shows it.

**Cost.** Such a mix cannot be joined to a text column without `::text`.

**Tests.** `greatest_compares_a_views_times_among_text_as_times` and `a_views_times_are_not_compared_once_they_are_mixed_with_a_text_column`.

**Still open.** A time in `VALUES`, in a subquery or a `UNION` of constants, or in a view that was made on the port stays text beside them. A third independent test found that, and no fix has been tried. `known_issue_a_time_in_a_list_of_values_is_text_beside_a_views_times` shows it.

**Limit.** Booleans are left out, since the normaliser takes any number for one.
