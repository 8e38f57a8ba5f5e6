# DELETE … USING used no index of its table

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Deleting 1,000 of 500,000 rows by key held the writer for 14 to 23 s.

**Cause.** It became `WHERE EXISTS (…)`, which SQLite runs for each row of the table.

**Fix.** It becomes `WHERE key IN (SELECT key FROM others, table WHERE …)`, so SQLite chooses the order of the join.

**Test.** `delete_using_finds_its_rows_by_an_index` in `crates/meshrow/tests/postgres/meanings.rs`.
