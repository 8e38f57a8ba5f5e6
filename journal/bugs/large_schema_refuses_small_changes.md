# A large schema could not be changed

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** With about 700 tables of 20 columns, every short schema change got `too_large`, even `DROP TABLE`. Padding the statement with a long comment made it pass.

**Cause.** Compiling may take 32 MiB, and 128 bytes for each byte of text. The planner first builds the whole schema in a scratch database, and that was charged to the client's few bytes.

**Fix.** The schema's own text counts towards the allowance, in the planner and where the PostgreSQL port binds a view. The node's memory budget still applies.

**Cost.** On a large schema, a view that inlines without end takes more memory before it is refused. Planning still takes time in proportion to the schema, for each statement.

**Test.** `a_short_change_passes_however_large_the_schema_is` in `crates/meshrow/tests/node/schema_changes.rs`, which fails on 0.4.0.
