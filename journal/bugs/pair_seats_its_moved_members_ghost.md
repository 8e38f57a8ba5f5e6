# A fleet of two made a voter of a member whose disk had moved

**Found by** an independent attempt to break the fix, run by a model. The fix was [that for clones](clone_evicts_original.md).

**How it showed.** The node of a pair that is no voter restarted at once, in a new container at a new address. The fleet then had three voters, one of them its former member. After the next restart of either process, no decree passed without force.

**Cause.** The former member still seemed to be up when the new one was admitted, so all three were seated. The new member unseated it only if three voters would be left.

**Fix.** If only one other voter would be left, the new member hands both seats back, and the pair has the voter that it had before.

**Still open.** When two voters of five swapped addresses at a boot, both former members kept their seats until they were retired. No test shows that yet.

**Test.** `doubles::images::a_pair_keeps_its_one_voter_when_the_other_disk_moves`, in the simulator.
