# A stop exited with 0 while its peers ran on older images

**Found by** an independent test of the fixes to stops, run by a model.

**How it showed.** Two of three nodes booted from images that were older than 400,000 strict rows. The third was stopped while they caught up, and exited with 0. They lacked 40,000 of the rows.

**Cause.** A stopping node takes a seal for proof that each member which has spoken holds the sealed rows. A member on an older image speaks too.

**Fix.** A member whose summary is behind the seal counts as no copy if it is starting, or lacks a transaction of its own. The stop then waits for it to catch up.

**A failed attempt** doubted only members that were starting. In the simulator, those that booted cut off became ready, and counted again.

**Not chosen.** Doubting every summary that is behind the seal could fail the stop of a whole fleet, since a node may leave just before the last seal reaches it.

**Limits.** A stopping node cannot know of a rollback that it has not heard, as with [an emptied peer](idle_node_stops_with_0_though_peers_are_emptied.md).

**Test.** `stops::a_seal_is_no_proof_for_members_that_have_booted_from_older_images` in the simulator's suite fails without the fix.
