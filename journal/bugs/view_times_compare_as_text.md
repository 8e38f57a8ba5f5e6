# A view's computed time compared as text

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** `DELETE … WHERE latest < '2027-01-05T08:00:00Z'` through a view of `max(at)` removed live rows. Computed UUIDs missed their rows too.

**Cause.** Computed columns were typed by SQLite's affinities, which know no times.

**Fix.** The translator reads the view's query for its types, and passes over expressions that it cannot translate. A computed time, UUID, boolean or JSON value is then read as a stored one of unknown spelling is.

**Test.** `views_random_queries_and_search_paths_get_the_answer_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`, whose expected answers are checked against a real server.

**Cost.** Preparing a statement parses the views that it reads. A comparison in a view is now sent as a boolean, as in PostgreSQL.

**Later.** [Views that the translator cannot read](sqlite_view_times_compare_as_text.md) still had the bug.
