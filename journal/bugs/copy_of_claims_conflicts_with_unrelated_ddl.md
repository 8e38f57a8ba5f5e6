# `COPY` into a linearizable table got `40001` when another table changed

**Found by** an independent test, run by a model.

**How it showed.** While one client created and dropped a table, some percent of lone `COPY`s failed. So did blocks.

**Cause.** The leader runs a script only on the exact schema that it was sent for. The session repeated a lone statement then, but could repeat neither a `COPY` nor a block.

**Fix.** The node judges whether the script fits the new schema, as it does for a plain write, and sends it again.

**Test.** `a_change_to_another_table_fails_no_copy_and_no_block` in `crates/meshrow/tests/postgres/routes.rs`.
