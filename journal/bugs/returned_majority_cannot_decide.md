# A majority that goes back to its side of a fork cannot decide

**Found by** an independent test of [the third fix for a fork after an eviction](fork_after_eviction_majority_gives_way.md), run by a model. It is open.

**How it showed.** A half-upgraded fleet had once evicted a machine. Its node on 0.4.0 forced the other two out. Those stopped at the heal, and answered again once they had its ticket. Their tickets and schema changes then failed with `no_majority`, in 5 runs of 5. Nothing was lost. With the old node upgraded before the heal, both of 2 runs passed.

**Cause,** by reading the code. Each node goes back by starting a new run. Both then count as voters that have restarted, and wait to recover their votes from the third, which is across the fork.

**Fix.** None was tried. The new run would have to inherit the old one's votes, and we had no time to prove such a change to consensus.

**Remedy.** Retire the other side with `--force`, then make the ticket, and upgrade the other side. That worked in 4 runs of 4.

**Test.** The simulator's `eviction::known_issue_a_majority_that_goes_back_to_its_side_of_a_fork_cannot_decide` is expected to fail.
