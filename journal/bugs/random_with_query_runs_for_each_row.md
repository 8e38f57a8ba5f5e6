# A random WITH query was drawn again for each row

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A `DELETE … USING` of one random shard took rows of nearly all ten.

**Cause.** SQLite runs a `WITH` query again inside each run of a correlated subquery, and `USING` was translated to such a subquery.

**Fix.** A `WITH` query that draws a random value is `MATERIALIZED`, and [`USING` is a join](delete_using_ignores_indexes.md).

**Test.** `views_random_queries_and_search_paths_get_the_answer_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`, whose expected answers are checked against a real server.
