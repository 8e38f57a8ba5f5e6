# A schema change behind a large write delays other nodes' small writes

**Found by** reading, after [the same fault with seals](large_write_of_sealer_stalls_other_origins.md).

**How it showed.** In the simulator, a node wrote 16 MB and then changed the schema. Another node's next small write reached a node behind a link of 1 MB/s only with the large one.

**Cause.** A write depends on the latest schema change that its node has. That change comes after its origin's earlier writes, and waits only until most voters have them.

**Not fixed.** The delay ends when the large write arrives. A schema change could wait for every member, but then one thin link would hold up all schema changes. A write could depend only on the changes to its own tables, but the fleet state does not record those. Neither has been tried.

**Test.** `known_issue_a_schema_change_behind_a_large_write_delays_other_origins` in `testing/sim/tests/sim/spread/schema.rs` is expected to fail.
