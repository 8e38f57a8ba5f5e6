# After an eviction, sides that had retired each other gave no warning

**Found by** an independent test, run by a model.

**How it showed.** A fleet evicted a machine, and later forked. Each side retired the other. After the heal no node warned, and `meshrow verify` passed on both sides, which had different rows.

**Cause.** Only a listener's refusal [told a node of a fork](fork_after_eviction_majority_gives_way.md). Here every dialler distrusted the listener, and stopped before the listener could refuse it.

**Fix.** Either end that sees a fork in the other's credentials tells its own engine. The dialler shows its own credentials before it hangs up, and still sends no frame.

**A failed attempt.** At first only the dialler told its engine. A node that never dialled the other side then stayed silent.

**Second fix.** With or without an eviction, only the nodes that met the other side knew of the fork, and `meshrow verify` could pass on the rest. From format 5, nodes tell their neighbours. A node believes that only of a sender whose decrees it shares, and uses it only to warn. The word lapses 30 s after the last sighting, or once the node that it names has come over.

**Cost.** While a fork lasts, each node sends each neighbour one more message a second.

**Third fix.** During an upgrade the word was not passed on, since 0.4.0 could not read it. Meshrow [no longer runs beside 0.4.0](../old-releases.md), so it is now passed on in every format.

**Tests.** `images::after_an_eviction_sides_that_have_retired_each_other_both_warn` and `images::a_node_that_has_not_met_the_other_side_of_a_fork_warns_too`. In the simulator, `forks::the_word_of_a_fork_reaches_nodes_that_cannot_meet_the_other_side_and_ends_with_it`.
