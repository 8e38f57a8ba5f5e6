# A lone client's block got 40001 at every try

**Found by** an independent test, run by a model.

**How it showed.** `BEGIN; SELECT DISTINCT slug, team …; UPDATE …; COMMIT` never committed if `slug` was `UNIQUE`.

**Cause.** The read ran where the index is plain, and again on the leader, where it is unique. SQLite chose two plans, and the rows came in two orders.

**Fix.** The edit `plan-beside-unique` gives both kinds one plan. [Unique keys](../unique-keys.md) has the other options.

**Test.** `a_lone_client_gets_no_conflict_beside_a_unique_column` in `crates/meshrow/tests/postgres/indexes/unique.rs`.
