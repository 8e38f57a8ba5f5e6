# A fork across formats could not be mended

**Found by** an independent test, run by a model.

**How it showed.** A fleet forked during its upgrade, and the side that used force switched to format 5. Once the sides met, the other side, which needed a voter of 0.4.0, often passed no decree. That included the one that mends a fork.

**Cause.** 0.4.0 believes any peer that says that it is retired, even from the other side of a fork. It then waits for that peer's snapshot, which is too new for it, and falls behind its own side.

**A failed attempt.** The newer side kept quiet about the retirement to a forked peer. After a short cut the node still waited, probably because a summary from before the fork arrived late, and showed no fork.

**Fix.** The newer side first asks a retired peer for a fresh summary, in a form that 0.4.0 reads. It tells of the retirement only if the answer shows no fork, or an operator has ordered that peer to give way.

**A limit.** To join the newer side, a node of 0.4.0 must be upgraded first.

**Test.** `a_node_of_the_previous_release_ignores_the_side_of_a_fork_that_has_a_newer_format` in `crates/meshrow/tests/upgrade/`.

## An order from 0.4.0 did nothing

**Found by** writing upgrade tests. A node of 0.4.0 ordered a side with format 5 to give way. It answered 200, and that side carried on.

**Cause.** The ordered node asked for a snapshot only once the other answered its summary. 0.4.0 drops a summary of format 5.

**Fix.** The order alone makes it ask.

**Test.** `upgrade_midway::an_order_from_the_previous_release_moves_a_side_with_a_newer_format`.
