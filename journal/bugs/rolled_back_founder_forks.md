# A founder's early image forked the schema, with no partition

**Found by** an independent test of membership, run by a model.

**How it showed.** The founder's disk went back to before others joined. It answered after 2 ms, showed a deleted row, and confirmed a schema change as the only voter.

**Cause.** A disk that knew of no other member and had no seed waited for nobody.

**Fix.** If it is behind [its mark](known_rolled_back_disk.md), it waits for the decrees that it lost. With no mark, a sole voter listens for 4 s, in which the later members' probes reach it.
Founding writes a mark, so a first start is as quick as before.

**Cost.** A fleet of one answers 4 s later after a boot. If the image boots and is cut off as well, [it still forks](rolled_back_sole_voter_forks.md).

**Test.** `doubles::images::a_founders_early_image_catches_up_with_the_members_that_it_does_not_know`, in the simulator.
