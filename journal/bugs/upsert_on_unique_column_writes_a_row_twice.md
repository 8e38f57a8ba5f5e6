# An upsert on a unique column wrote one row twice

**Found by** an independent test, run by a model.

**How it showed.** Two rows with one address under `ON CONFLICT (ip) DO UPDATE` gave `INSERT 0 2` and one row. PostgreSQL gives `21000`.

**Cause.** The test for repeats looked at the primary key, whatever the target was.

**Fix.** It looks at the key that the target names. That cannot see a key which `DO UPDATE` changes, or a generated one, so an upsert of several rows with either is refused. The first of those was wrong for primary keys too.

**Cost.** `ON CONFLICT (id) DO UPDATE SET id = id + 100` must be sent a row at a time.

**Test.** `an_upsert_on_a_unique_column_gets_the_answers_of_one_on_a_key` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
