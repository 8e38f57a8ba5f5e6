# After an eviction, sides that had retired each other gave no warning

**Found by** an independent test, run by a model.

**How it showed.** A fleet evicted a machine, and later forked. Each side retired the other. After the heal no node warned, and `meshrow verify` passed on both sides, which had different rows.

**Cause.** Only a listener's refusal [told a node of a fork](fork_after_eviction_majority_gives_way.md). Here every dialler distrusted the listener, and stopped before the listener could refuse it.

**Fix.** Either end that sees a fork in the other's credentials tells its own engine. The dialler shows its own credentials before it hangs up, and still sends no frame.

**A failed attempt.** At first only the dialler told its engine. A node that never dialled the other side then stayed silent.

**Still open.** With or without an eviction, only the nodes that meet the other side know of the fork. The rest do not warn, and if their side has retired the other, `meshrow verify` can pass there. Nodes would have to pass the word on, which we have not tried. `images::known_issue_a_node_that_has_not_met_the_other_side_of_a_fork_does_not_warn` shows it.

**Test.** `images::after_an_eviction_sides_that_have_retired_each_other_both_warn`.
