# A majority that went back to its side of a fork could not decide

**Found by** an independent test of [the third fix for a fork after an eviction](fork_after_eviction_majority_gives_way.md), run by a model.

**How it showed.** A half-upgraded fleet had once evicted a machine. Its node on 0.4.0 forced the other two out. Those stopped at the heal, and answered again once they had its ticket. Their tickets and schema changes then failed with `no_majority`, in 5 runs of 5. Nothing was lost. With the old node upgraded before the heal, both of 2 runs passed.

**Cause,** by reading the code. Each node goes back by starting a new run. Both then count as voters that have restarted, and wait to recover their votes from the third, which is across the fork.

**Fix.** Meshrow [no longer runs beside 0.4.0](../old-releases.md). A refusal from across a fork says so, and the majority never stops. Letting the new run inherit the old one's votes would have been a change to consensus.

**Test.** `after_an_eviction_a_majority_that_the_previous_release_forced_out_keeps_its_side`, in `crates/meshrow/tests/upgrade/forks.rs`.
