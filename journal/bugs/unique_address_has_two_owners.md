# A unique address had two owners

**Found by** an independent test, run by a model.

**How it showed.** With `ip INET UNIQUE`, one client claimed `2001:db8::1` on the PostgreSQL port, and another `2001:DB8:0::1` over HTTP. Both won. So it was with `MACADDR`, `TIME` and `REAL`.

**Cause.** These types have no single stored form, and the index compares what is stored. Only the primary key was checked for them.

**Fix.** The port holds `UNIQUE` to the rule for keys, and the planner refuses these types on every interface. Tables that exist stay, and status names them. [Unique keys](../unique-keys.md) has the choices.

**Test.** `what_postgresql_would_compare_otherwise_cannot_be_unique` in `crates/meshrow/tests/postgres/indexes/unique.rs`, `status_names_an_old_unique_index_that_can_hold_a_value_twice` there, and `crates/schema/tests/schema/unique.rs`.
