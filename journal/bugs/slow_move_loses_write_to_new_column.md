# A slow move lost a write to a new column

**Found by** an independent test, run by a model.

**How it showed.** A peer added a column to both tables during `INSERT INTO archive SELECT * FROM orders; DELETE FROM orders`. A small write to that column passed, and its value ended in neither table.

**Cause.** The slow write kept the plan of its first view, in which `*` lacked the column. Only a round looked at the schema.

**Fix.** Each passer's schema is compared with the slow write's. If a table or view that this may use has changed, the write passes and the slow one starts again. Once it can no longer start again, the write waits.

**Test.** `a_passer_brings_in_a_peers_schema_change` in `crates/store/tests/store/passing.rs`, and the crowded episodes of `crates/disk/tests/serial`.
