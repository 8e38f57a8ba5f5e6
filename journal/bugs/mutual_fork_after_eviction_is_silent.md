# After an eviction, sides that had retired each other gave no warning

**Found by** an independent test, run by a model.

**How it showed.** A fleet evicted a machine, and later forked. Each side retired the other. After the heal no node warned, and `meshrow verify` passed on both sides, which had different rows.

**Cause.** Only a listener's refusal [told a node of a fork](fork_after_eviction_majority_gives_way.md). Here every dialler distrusted the listener, and stopped before the listener could refuse it.

**Fix.** A dialler that sees a fork in the listener's credentials tells its own engine. It still sends that listener nothing.

**Test.** `images::after_an_eviction_sides_that_have_retired_each_other_both_warn`.
