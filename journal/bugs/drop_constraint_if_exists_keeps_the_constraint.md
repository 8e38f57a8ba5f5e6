# DROP CONSTRAINT IF EXISTS left a UNIQUE in force

**Found by** an independent test, run by a model.

**How it showed.** `ALTER TABLE t DROP CONSTRAINT IF EXISTS t_ip_key` succeeded, and the next duplicate was still refused.

**Cause.** A `UNIQUE` is stored as an index, so the planner took its name for absent.

**Fix.** It is refused, with the `DROP INDEX` that does the job. We do not drop it, since the schema cannot tell a constraint from a bare index, which PostgreSQL would keep.

**Test.** `dropping_a_unique_constraint_does_not_pass_in_silence` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
