# A booted voter took a stale clone for another voter

**Found by** the simulator, in seed 5091000245. Seeds 2092000004, 6094000184, 2094001091, 5092000045, 5093000036 and 5094002102 had the same cause.

**How it showed.** One voter of three was cut off and missed a write. It then booted together with an old clone of another voter, and answered without that write, which most voters held.
A disk whose mark showed a rollback counted a clone too, and so showed a row that it had strictly deleted.

**Cause.** Most voters may go on after a power cut, and a voter's disk counted at any address. A clone's word that it had booted even counted for an original that ran on.

**Fix.** A disk that is starting at a new address counts only if every voter has answered, as its vote already did. Any majority then includes a voter that has answered from a current disk.

**A wrong guess.** We had taken this for [the limit for images](known_rolled_back_disk.md), since a fleet with a moved voter must serve after a power cut. But while a voter is missing, the moved one needs an operator anyway.

**Cost.** If a voter is missing, and the rest make a majority only with one that has moved, they all wait until that one is started with `--trust-disk`. Before, only the moved one waited.
That happened in 5 of 400 seeds with moves, each of which had lost a voter for good. The simulator's operator now vouches for a disk in that case, as the node's health advises.

**Tests.** In the simulator's `doubles::stale_peers`: `a_voter_that_boots_cut_off_takes_no_stale_clone_for_another_voter` and `a_rolled_back_disk_does_not_give_up_what_it_lost_on_a_clones_word`.
`just_enough_voters_of_which_one_has_moved_serve_after_a_power_cut_once_that_one_is_trusted` shows the remedy.

**Changed tests.** A test of the simulator demanded that three voters of seven serve beside one at a new address, with the rest gone. To those three, that is the very history of this bug. The rest now move too, its assertions are the same, and its name is `moved_voters_count_once_every_voter_has_answered`.
[A test beside 0.4.0](moved_old_voter_strands_upgraded_one.md) demanded the like of three voters. It now demands the wait, and then the remedy.
