# A region that booted from images never answered again

**Found by** an independent check of recorded histories, run by a model, and by the simulator once it rolled several disks back together.

**How it showed.** Nine or more nodes booted from images while cut off. After the heal they were cast out, and stayed in `catching_up` for good.

**Cause.** An outcast took its snapshot from a neighbour, which held the same refused runs or passed on an image that did. So the branch went round the region for ever.

**Fix.** An outcast asks only the donors that its engine names, and a booted node that a peer refuses is not among those. The wait before a node yields now counts from its first refusal by any peer.
An outcast no longer waits for donors to get a run that has no rows and that they have never seen.

**Cost.** The outcasts of one region may each fetch an image from abroad.

**Afterwards.** A region of nine still took just over 30 s to answer again, since each node gave the fleet 16 s to take its run. Under [the rule for starting](../starting.md), such a region starts no run while it is cut off.

**Test.** `a_large_region_that_is_cast_out_takes_its_snapshots_from_the_fleet` in the simulator.
