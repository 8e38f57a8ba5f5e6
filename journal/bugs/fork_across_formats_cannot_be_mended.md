# A fork across formats could not be mended

**Found by** an independent test, run by a model.

**How it showed.** A fleet forked during its upgrade, and the side that used force switched to format 5. Once the sides met, the other side, which needed a voter of 0.4.0, often passed no decree. That included the one that mends a fork.

**Cause.** 0.4.0 believes any peer that says that it is retired, even from the other side of a fork. It then waits for that peer's snapshot, which is too new for it, and falls behind its own side.

**Still open.** Upgrading that voter frees it. We tried having the newer side keep quiet about the retirement to a forked peer, until an operator chooses that side. After a short cut the node still waited, probably because a summary from before the fork arrived late, and showed no fork.

**Test.** `known_issue_a_node_of_the_fourth_release_ignores_the_side_of_a_fork_that_has_a_newer_format` in `crates/meshrow/tests/upgrade.rs`.
