# A node that restarted while cut off was taken for a fork

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** A node was cut off, restarted, wrote, and was retired. On its return it copied its whole database to `set-aside/`, and its
status warned of lost writes for good, though all of them were stranded. No release did this.

**Cause.** The check for writes that were pruned apart asked whether the fleet held each origin up to the node's prune point. The fleet had
never heard of the restarted node's origin, so it held nothing of it, even at a time before that origin began.

**Fix.** An origin that started after the prune point has had nothing pruned, and is left out of the check.

**Test.** `stranded::a_node_that_restarted_while_cut_off_is_not_taken_for_a_fork` fails without the fix.
