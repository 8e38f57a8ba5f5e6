# Behind pgbouncer, one client's time zone passed to others

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** Times were stored eight hours off, since the pooler never learnt that a connection had another zone.

**Cause and fix.** Those of [a related bug](time_zone_not_reported.md).

**Test.** `a_change_of_a_reported_setting_is_reported_and_so_is_its_rollback` in `crates/meshrow/tests/postgres/options.rs`.
