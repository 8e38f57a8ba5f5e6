# A forked node that had booted could not be ordered to give way

**Found by** an independent test of [an earlier fix](fork_majority_gives_way_unasked.md), run by a model. No release has the bug.

**How it showed.** A voter was retired by force, and booted with one decree that the survivor had missed. It never became ready, and the survivor said that no member had its name.

**Cause.** Such a node now needs an order. But only peers that were ready counted as a fork's other side, so nobody could name it.

**Fix.** A forked peer that is still starting counts too, if it is retired here.

**Cost.** It needs one command, where 0.4.0 rejoined by itself.

**Test.** `a_forked_node_that_waits_after_a_boot_can_be_ordered_to_give_way`. The simulator's operator can name any running node, so it cannot show this.
