# Peers that were waiting for a snapshot slowed a node's heavy clients

**Found by** the simulator, after [writes had waited up to 2 s](../catch-up-timelines.md#old-against-new) while two halves merged.

**How it showed.** Both sides of a partition wrote 1 MB a second. After the heal, in five seeds of eight, a writing node took its peers for overloaded, for up to 4.4 s.

**Cause.** A peer pulls a little of the other side's writes before it turns to a snapshot. That progress defeated [the earlier fix](merging_side_throttles_the_other.md), so the peer counted as very late for 5 s. Writes of its own side also wait for the snapshot, once they build on the other's. Slowing clients helps with neither.

**Fix.** A node does not call itself behind an origin whose writes wait for its snapshot. One that live writes have overrun still does.

**Cost.** More writes can pile up during a merge.

**What stays.** A merging node gives its own heavy clients only the time that peers' writes leave, so those can wait for up to 2 s.

**Test.** `peers_that_leave_a_nodes_writes_to_a_snapshot_do_not_slow_its_clients`, in the simulator.
