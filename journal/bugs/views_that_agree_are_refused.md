# Views that both dialects read alike were refused

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** A view with `coalesce(price, 0)` in one column and `weight / 2` in another got `0A000`. With the empty `search_path` of a dump, a view got `42P01` if one of its columns was named like a table. The last release took both.

**Cause.** The audit paired any choice between an integer and a float with any quotient of the view. The check of the path took every name for a table's.

**Fix.** A quotient is safe if one side is a float that involves no choice and no subquery. A name counts for the path only where SQLite expects a table. Writing the test showed that a `UNION` of a float and an integer could be divided unnoticed, and that is refused now.

**Tests.** `ddl_is_refused_only_where_sqlite_would_read_it_otherwise` and `views_random_queries_and_search_paths_get_the_answer_of_postgresql` in `crates/meshrow/tests/postgres/meanings.rs`.
