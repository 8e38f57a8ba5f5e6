# After an eviction, a fork's majority still gave way unasked

**Found by** an independent test of [an earlier fix](fork_majority_gives_way_unasked.md), run by a model. 0.4.0 has the bug too.

**How it showed.** A fleet had once evicted a machine. One node was cut off, and forced the other two out. At the heal those two stopped answering. Given the ticket that they asked for, they dropped their own tables and stranded their writes.

**Cause.** After an eviction, a node refuses retired members in the handshake. One such refusal expels the node that gets it, before the two can compare their decrees.

**Fix.** A member shows the digests of its decrees in every handshake. A peer that has retired it on the other side of a fork still refuses it, but gives the fork as its reason. The member then warns, and goes on. The digests admit nobody, and an evicted machine is refused as before.

**Second fix.** A node of 0.4.0 neither shows nor reads the digests, so its refusal says only "retired". An upgraded node that gets one now asks its own voters. If a majority knows of no later decree, only force can have retired it, so it warns and goes on. A node that really is retired answers for up to 3 s longer. The tests are `after_an_eviction_…` in `crates/meshrow/tests/upgrade_midway/`.

**What remains.** A node of 0.4.0 stops answering at such a refusal, and no upgraded node takes part in that. If it was a voter, the upgraded nodes may be left without a majority, and stop too. They cannot do better: all that they see is one refusal and silent voters, as a node does that was rightly retired just before those voters failed. That node must stop. `known_issue_after_an_eviction_a_node_that_the_fourth_release_forced_out_gives_way_unasked` shows this, and is expected to fail.

**Cost.** About 40 bytes in each handshake. To mend such a fork, each side needs a ticket from the other.

**Tests.** In `crates/meshrow/tests/node/images.rs`: `after_an_eviction_a_majority_that_was_forced_out_gives_way_only_to_an_order`, `after_an_eviction_the_side_that_was_forced_out_can_be_kept` and `an_eviction_on_one_side_of_a_fork_shuts_out_only_the_evicted`.
