# A view's computed boolean gave a statement SQLite's meaning

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** `WHERE NOT has_cert` met an integer, so the statement was taken for SQLite's, and its `LIKE` deleted a row in another case.

**Cause and fix.** Those of [a related bug](view_times_compare_as_text.md).

**Test.** `views_random_queries_and_search_paths_get_the_answer_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`.
