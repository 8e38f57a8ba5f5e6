# A newcomer brought the fleet a restored node's write, and a deleted key came back on some nodes

**Found by** an independent check of recorded histories, run by a model. Most of the rules below have since given way to [one rule for starting](../starting.md), which also closed the last way.

**How it showed.** A cut-off region was rebuilt: two nodes from images, and one empty. A restored node inserted a key that the fleet had deleted and pruned. The empty node got its link
back first, and joined with that write. The row then existed on six nodes of nine, for good.

**Cause.** A newcomer needed two peers to take all that it held, since one might be an image. Here both were.

**Fix.** A majority of the voters must take it too, and no voter that keeps up may be refusing it. A peer's word no longer counts if the newcomer has since taken a restart which that peer lacks.

The simulator now rolls several disks back together, in seeds from 4,000,000,000. They showed more ways for a branch to pass, which led to these rules:

- An [unproven](restored_region_strands_strict_write.md) node that is running takes none of its other copy's transactions. Two images used to clear each other for that, and a restart then passed for the other copy.
- An unproven node that a peer refuses does not vote, and is no donor.
- A node that was shown to be an image remembers that until it is proven.
- A running node asks no starting one for a snapshot because of a gap in that one's log.

After those, 12 of 700 seeds still ended with a deleted row. We traced seven of them, and the seeds that failed after each further rule:

| How the branch passed | Rule |
|---|---|
| An image that was still starting took a neighbour's branch, and then caught up with its own past through a newcomer. Its start was in line, and its reports brought the branch along | A known image starts only once a proven member, or every other voter, holds all that it could bring in late |
| A running branch got its own past in a snapshot, and restarted in line | An unproven node that gains its other copy's transactions in any way is a known image |
| A snapshot held a branch beside the rest of that member's line, so the branch looked like a restart | A start or a report must follow the last transaction of the line. Holding it is not enough |
| The branch's own reports followed that transaction, once a snapshot had brought it | A branch merges its member's line only from a donor that has written since the branch began |
| The donor was an image that had yet to start, and counted as a running member | A donor vouches only for branches that began before its last transaction |
| The operator trusted an image, since most voters were gone, while a running peer refused what it held | `--trust-disk` ends the wait for silent peers only |

No message is new: an image finds a proven member with an empty `Hold`. In the first 1,400 of those seeds no deleted row then came back. In 600 new ones one did, as below. Five of the 2,000 failed in other ways, and failed before too:

- In three, both disks that had accepted a decree were rolled back, so [it was forgotten](confirmed_schema_change_forgotten.md).
- An image that held a branch pruned by the fleet's seals, and had a wrong row. It was not answering, and nor was the newcomer that took its snapshot.
- The one sound node of three restarted, and answered without the branch that both its peers held. That is the right choice, but the check of stale answers does not know it.

A later sweep of 1,000 seeds from 4,020,000,000, at dde01ee, had eight failures, and we traced none of them. Three had a deleted row (4020000788, 4020000800, 4020000941), and one a wrong row (4020000980).
One used a decree's number twice (4020000671), one gave a stale answer (4020000226), and two did not converge (4020000095, 4020000592).

**Mistakes on the way.** At first every refused node lost its voice. A voter then started without waiting for a refused peer's write, which an older test caught.
We also made a known image wait for a majority of the voters. That left 2 of 9 deleted rows, since most voters may be images too, and it held up images that a running peer could vouch for.
The rule on snapshots first left newcomers waiting for ever, for peers to take a snapshot that they now refused. A newcomer now judges its own ledger by the same rule, and starts again.

**The last way.** Two images both run, and get the fleet's history through a newcomer. Each takes the rest of the other's line, and its reports follow that. A ledger does not record what a start
itself followed, so both branches then look like restarts. A second newcomer takes their snapshot without the log, and a member takes that newcomer's. In seed 4077000400 a member took the snapshot of a copied image, which held one branch. Both have been seen only in the simulator.

An exact fix records that point in the ledger, which format 4 does. We weighed two narrower rules, and built neither. If an unproven node took nothing more of an ended run, one rollback and a power cut with a voter missing
could keep copies apart. If an empty newcomer gave no snapshot, it could wait for ever with the only copy of a restarted member's writes.

**Cost.** A newcomer that holds a restarted member's runs waits for most voters to hold them, where two peers did. A known image waits while it reaches no proven member and some voter is silent: in a cut-off
region whose machines have all booted, or after a power cut from which a voter does not return. `--trust-disk` ends that. An image that holds a neighbour's branch now joins again as a new member, which
[took force if most voters did so](restored_majority_is_cast_out_for_good.md). An ordinary restart or boot waits no longer than before.

**Tests.** In the simulator's `doubles::branches`, `a_newcomer_does_not_bring_the_fleet_a_write_that_only_restored_nodes_take` and those that call `catch_up_beside_a_branch`. Among the ledger's, those whose names start with `a_branch_`.
We staged the first of the table's histories on real processes, and no row came back even without the rules: the image stepped down first.
No test fails without the second rule alone, since the fourth covers its histories.
