# A follower stayed on the losing side of a fork

**Found by** an independent test, run by a model.

**How it showed.** After a fork was mended, a follower of the retired side served that side's discarded rows for good.

**Cause.** An upstream that lacked one of the follower's decrees always counted as behind.

**Fix.** A follower also names the last transaction of each open origin. An upstream that has closed one of those earlier has a decree that the follower lacks, so it is not behind, and has given that side up. The follower then goes back, and says so. Our first idea was to look at the writes that it already names. Those leave out what is sealed, so the list was empty.

An independent test, run by a model, then showed a follower of the majority jump to the side that had used force, since that side has always retired the other. So a side that has ever used force no longer draws followers.

That left the followers stranded when such a side was the one to be kept. Its fleet state is the same before and after the operator's choice, so no rule over outlines can tell. The nodes that give way do know. Each now notes which lineage it left for which, in the file `crossed`, and then serves followers of the old one. A follower that crosses in that way notes it for its own.

| Other option | Why not |
|---|---|
| Trust the upstream that the rows came from | One URL may lead to both sides, through a proxy |
| Look for successors of its own side's voters in `meshrow_members` | That table is not saved with the rows, and can change before them |
| Record the choice in the fleet state | A new message and a new field of outlines, and nothing for a fleet at format 6 |

**What remains.** A follower needs `meshrow follow rewind` if none of its upstreams has given way, as when those were destroyed or emptied. For a destroyed side no fix is possible: the kept side cannot tell it from one that is cut off.

**Tests.** `a_follower_of_one_side_of_a_fork_goes_back_once_the_other_has_retired_that_side` and `a_chain_leaves_its_side_for_one_that_has_used_force_once_its_upstream_is_ordered_to`.
