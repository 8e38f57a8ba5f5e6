# After an eviction, a fork's majority still gave way unasked

**Found by** an independent test of [an earlier fix](fork_majority_gives_way_unasked.md), run by a model. 0.4.0 has the bug too.

**How it showed.** A fleet had once evicted a machine. One node was cut off, and forced the other two out. At the heal those two stopped answering. Given the ticket that they asked for, they dropped their own tables and stranded their writes.

**Cause.** After an eviction, a node refuses retired members in the handshake. One such refusal expels the node that gets it, before the two can compare their decrees.

**Fix.** A member shows the digests of its decrees in every handshake. A peer that has retired it on the other side of a fork still refuses it, but gives the fork as its reason. The member then warns, and goes on. The digests admit nobody, and an evicted machine is refused as before.

**A second fix, which we undid.** A node of 0.4.0 neither shows nor reads the digests, so its refusal says only "retired". In b227fb2a an upgraded node that got one asked its own voters, and went on if a majority knew of no later decree. An independent test, run by a model, showed that members which had passed no decree then stayed healthy, and served deleted rows. That is worse than the bug.

**A third fix.** The loss came after the stop. A node that a refusal had stopped took any snapshot, so it gave way once it reloaded a ticket. It could also give up its member for a snapshot from its own side.
It now takes a snapshot only on an order, or if a running node would give way to it too. Once the peer that refused it proves to be across a fork, it starts a new run as the same member, answers and warns.

**The last fix.** Meshrow [no longer runs beside 0.4.0](../old-releases.md), so every refusal says whether it comes from across a fork. The third fix is deleted. Beside 0.4.0, an upgraded node had still stopped answering until it had a ticket.

No other fix could avoid that stop. Let the majority pass a decree just as a node of 0.4.0 is cut off, and let that node force them out. If the decree reached it, there is no fork, and the majority must stop. If it did not, there is one, and they should go on. The majority has heard the same in both histories, since the handshake of 0.4.0 says nothing of decrees.

**Cost.** About 40 bytes in each handshake. To mend such a fork, each side needs a ticket from the other.

**Tests.** In `crates/meshrow/tests/node/images.rs`: `after_an_eviction_a_majority_that_was_forced_out_gives_way_only_to_an_order`, `after_an_eviction_the_side_that_was_forced_out_can_be_kept` and `an_eviction_on_one_side_of_a_fork_shuts_out_only_the_evicted`.
Beside 0.5.0, `after_an_eviction_a_majority_that_the_previous_release_forced_out_keeps_its_side` in `crates/meshrow/tests/upgrade/forks.rs`.
