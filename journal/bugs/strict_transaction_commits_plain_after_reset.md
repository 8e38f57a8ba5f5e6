# A strict transaction committed as a plain one after a reset

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A write that was made in strict mode was confirmed with no copies, after `SET LOCAL meshrow.strict TO DEFAULT`, or after `SET
meshrow.strict = off` on a `--strict` node.

**Cause.** The transaction noted its options only before a change that was not local, and kept only an explicit `on`.

**Fix.** It notes them before every change, and commits with the stricter of those and the last. The node's default counts as stricter than `off`.

**Test.** `options::strict_mode_covers_ddl_…` and `options::a_node_that_is_strict_by_default_…`, in the PostgreSQL suite.
