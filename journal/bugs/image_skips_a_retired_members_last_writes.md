# An image answered without a retired member's last writes

**Found by** a model that was asked whether a check of the simulator was too strict. The check after a boot leaves out ended origins, and so no seed could show this.

**How it showed.** Of five voters, four showed a member's delete. That member was lost, and the fifth voter retired it just before the fleet lost power. One of the four booted from an older image, heard of the retirement first, and showed the row again. Only one disk was unsound.

**Cause.** A node takes the rest of an ended origin only when a report depends on it. The holders had written none, and were starting. The gate skips such writes, because their holder may be waiting for this node's start.

**Fix.** The node still writes its start, and its report once enough peers hold that. But it answers only when it has what voters held of retired members' origins. Every holder reports without waiting for those writes, so no two wait for each other. If a holder never reports, the node needs to be level with enough proven voters to meet every majority.

| Option | Verdict |
|---|---|
| The retirement depends on what its publisher holds | The publisher may be the one voter that lacks the write |
| Wait for the rest of every ended origin | Built. An image then waited for the refused runs of other images, until those were cast out |
| **Wait for retired members' origins** | Chosen. A restart's first transaction already depends on its member's earlier runs |

**Holders that move.** One that starts at a new address reports only after a decree, which may need this node. At first it was not waited for. Now the node votes, but answers no client until it has those writes, as for [saved claims](booted_node_lacks_saved_claims.md). `an_image_waits_for_a_retired_members_last_writes_while_their_holders_move` shows that.

**Test.** `doubles::stale_peers::an_image_that_boots_with_the_fleet_has_the_last_writes_of_a_member_that_was_just_retired`, in the simulator.
