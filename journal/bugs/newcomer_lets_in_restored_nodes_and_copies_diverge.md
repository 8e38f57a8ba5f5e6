# A newcomer brought the fleet a restored node's write, and a deleted key came back on some nodes

**Found by** an independent check of recorded histories, run by a model. That history is fixed. **Others of its kind are open.**

**How it showed.** A cut-off region was rebuilt: two nodes from images, and one empty. A restored node inserted a key that the fleet had deleted and pruned. The empty node got its link
back first, and joined with that write. The row then existed on six nodes of nine, for good.

**Cause.** A newcomer needed two peers to take all that it held, since one might be an image. Here both were.

**Fix.** A majority of the voters must take it too, and no voter that keeps up may be refusing it. A peer's word no longer counts if the newcomer has since taken a restart which that peer lacks.

The simulator now rolls several disks back together, in seeds from 4,000,000,000. They showed more ways for a branch to pass, which led to these rules:

- An [unproven](restored_region_strands_strict_write.md) node that is running takes none of its other copy's transactions. Two images used to clear each other for that, and a restart then passed for the other copy.
- An unproven node that a peer refuses does not vote, and is no donor.
- A node that was shown to be an image remembers that until it is proven.
- A running node asks no starting one for a snapshot because of a gap in that one's log.

**A mistake on the way.** At first every refused node lost its voice. A voter then started without waiting for a refused peer's write, which an older test caught.

**Still open.** About 2% of those seeds end with a deleted row on some node. In the one that we traced, an image that is still starting takes a neighbour's branch, and then catches up with its own past.
The fleet takes its start, and its reports bring the branch along. Several others have most voters restored, and have not been traced. None has been staged on real processes.

**An attempt that we left out.** We made a known image wait for a majority of the voters. In 400 seeds that cut the deleted rows from 9 to 2, but 12 then did not converge, most with a node still waiting.
So did one plain seed of 600. Those waits may only need `--trust-disk`, which the simulator's operator did not give. That is the next thing to check.

**Cost.** A newcomer that holds a restarted member's runs waits for most voters to hold them, where two peers did.

**Tests.** In the simulator's `doubles::branches`, `a_newcomer_does_not_bring_the_fleet_a_write_that_only_restored_nodes_take`.
`known_issue_an_image_that_catches_up_late_brings_the_fleet_its_neighbours_branch` is expected to fail.
