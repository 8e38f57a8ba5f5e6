# One malformed token froze every node

**Found by** an independent test of membership, run by a model.

**How it showed.** A token of 1.4 KB, given to `/v1/wait`, stopped one node's engine for 12 s. The node then passed it on, and every other
engine stopped too.

**Cause.** A position names origins by shortened ids, and a node tries each way to match them. Decoding accepted a thousand equal ids, and
each entry then copied up to 4,096 readings.

**Fix.** Decoding refuses repeated ids, which no node writes, so each origin is looked at once. Matching gives up as soon as there are over
4,096 readings.

**Test.** `a_position_that_no_node_would_write_costs_little` in `ledger/position.rs`.
