# The only copy of a write counts as a second one

**Found by** an independent test, run by a model, of [the rule for second copies](second_copy_loses_writes.md). No release had it.

**How it showed.** A stranded write was on one node only. Another node had replayed a damaged list, with a later write of its own. A forced replay of the first write then dropped a part of it in silence, or was refused for good.

**Cause.** The damaged replay claimed each origin's writes up to its latest time of any origin.

**Fix.** Each origin's span ends at the last write that the damaged node had of it. If the damaged file cannot tell that, the wider span stays, and so does this fault.

**Test.** `a_write_that_the_damaged_node_never_had_is_no_second_copy`.
