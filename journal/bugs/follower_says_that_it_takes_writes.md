# A follower told PostgreSQL clients that it takes writes

**Found by** an independent test, run by a model.

**How it showed.** With `target_session_attrs=read-write`, psycopg chose a follower over a member, and its insert got `25006`.

**Cause.** `in_hot_standby`, `transaction_read_only` and `pg_is_in_recovery()` did not ask what kind of node it was.

**Fix.** A follower answers all three as a standby does.

**Test.** `the_postgres_port_reads_and_says_that_it_is_read_only` in `crates/meshrow/tests/node/followers.rs`.
