# SET TIME ZONE INTERVAL '9' HOUR set UTC

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Times without a zone were stored nine hours off.

**Cause.** The unit was dropped, and nine seconds were then cut to no minutes.

**Fix.** `HOUR` and `HOUR TO MINUTE` are read. Other units, days, and offsets that are not whole minutes are refused.

**Test.** `a_change_of_a_reported_setting_is_reported_and_so_is_its_rollback` in `crates/meshrow/tests/postgres/options.rs`.
