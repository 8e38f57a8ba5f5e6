# The catalog gave false as the text 0

**Found by** an independent test of the clients, run by a model.

**How it showed.** asyncpg got the string `'0'`, which is true in Python, from `SELECT pg_is_in_recovery()`. `EXISTS` over the catalog was a `bigint`. `to_regclass('other.t')` found `public.t`.

**Cause.** A catalog query was typed like one in SQLite's dialect, where a test gives an integer and these functions are unknown. `to_regclass` looked only at the last part of a name.

**Fix.** In a catalog query a test is a `boolean`, and so are `pg_is_in_recovery` and the functions for privileges and visibility. `pg_backend_pid` is an `integer`. A name in another schema finds nothing. `to_regclass` also gave an OID where PostgreSQL shows the name, and now gives the name as a result or when it is cast to `text`.

**Cost.** A program that compared such an answer with `1` or `'0'` must take a boolean.

**Test.** `the_catalog_gives_booleans_and_heeds_the_schema_in_a_name` in `crates/meshrow/tests/postgres/exact.rs`.
