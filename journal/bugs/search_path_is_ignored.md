# search_path was ignored

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** After `SET search_path TO staging`, `DELETE FROM routes` emptied the real table.

**Cause.** The setting was kept and shown, and nothing read it.

**Fix.** While the path lacks `public`, a table's bare name gets `42P01`, and `CREATE` with one `3F000`. The `SET` itself passes, since drivers and dumps send it unasked. The translator knows which names are tables. In SQLite's dialect any bare word that names a table is refused.

**Test.** `views_random_queries_and_search_paths_get_the_answer_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`, whose expected answers are checked against a real server.
