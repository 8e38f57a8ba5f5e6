# After an eviction, a fork's majority still gives way unasked

**Found by** an independent test of [an earlier fix](fork_majority_gives_way_unasked.md), run by a model. 0.4.0 has the bug too.

**How it showed.** A fleet had once evicted a machine. One node was cut off, and forced the other two out. At the heal those two stopped answering. Given the ticket that they asked for, they dropped their own tables and stranded their writes.

**Cause.** After an eviction, a node refuses retired members in the handshake. One such refusal expels the node that gets it, before the two can compare their decrees.

**Open.** We have tried no fix. The refusal would have to say which line of decrees retired the node.

**Test.** `known_issue_that_after_an_eviction_a_majority_that_was_forced_out_gives_way_unasked` is expected to fail.
