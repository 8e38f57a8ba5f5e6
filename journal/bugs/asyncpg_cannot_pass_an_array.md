# asyncpg could not pass a list of numbers

**Found by** an independent attempt to break the round's fixes, run by a model.

**How it showed.** `id = ANY($1)` on a `bigint` column failed in asyncpg, on the last release too.

**Cause.** The driver first asks what the array's type holds. It turns `jit` off with a `set_config` beside another call, and sends a query that uses arrays and catalogs which are not here.

**Fix.** A catalog query may set `jit` to the value that it has. The driver's query is known by the name of its `WITH` clause, and a simpler one gives its rows. A later asyncpg that renames the clause would get an error again.

**Test.** `a_driver_can_ask_what_an_array_type_holds` in `crates/meshrow/tests/postgres/meanings.rs` asks in the driver's way. The driver itself was run once, and is not in CI.
