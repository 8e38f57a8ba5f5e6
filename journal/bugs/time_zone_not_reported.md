# Changed settings were not reported

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** After `SET TIME ZONE`, psycopg gave times in the old zone.

**Cause.** Settings were reported only at start-up.

**Fix.** Before each `ReadyForQuery` the session reports what has changed, which covers rollbacks. Zones and date styles get PostgreSQL's spelling, since drivers go by it.

**Test.** `a_change_of_a_reported_setting_is_reported_and_so_is_its_rollback` in `crates/meshrow/tests/postgres/options.rs`.
