# A strict schema change was acknowledged without its copies

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** With one of three nodes dead, `CREATE TABLE` succeeded in strict mode. `other_region`, `after` and cancel requests were dropped too, and `/v1/migrations` ignored a node's `--strict`.

**Cause.** The node had two ways to migrate, and only the one with rows took a write's options.

**Fix.** There is one, with those options, and `/v1/migrations` takes them. Only a decree's rows can depend on other writes, so DDL with `after` carries an empty set of rows, which released nodes already understand. A transaction also stays strict if the session resets the setting between its write and its commit.

Refusing all DDL on a `--strict` node in a fleet of under three would have stopped such a fleet's set-up, where every row write is refused anyway. So there the node's default is waived, with a note. A request that itself asks for strict mode is refused.

**Test.** The tests of strict mode and of tokens in `crates/meshrow/tests/postgres/options.rs`.

**Cost.** DDL on the PostgreSQL port takes one more round trip to the voters, during which it can be cancelled.
