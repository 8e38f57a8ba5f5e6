# Images of all of a fleet's first voters decide beside the fleet that has outgrown them

It was found by an independent test on real processes, run by a model. **It is open.**

**How it shows.** A fleet of three is imaged, and grows to seven. The first three boot from those images while they are cut off. They confirm strict writes and a schema change, and the fleet has forked.

**Cause.** Each goes by the voters in its own ledger, and all of those answer. Their disks are those of a fleet of three that returns from a power cut, byte for byte, and that fleet must go on by itself.
So nothing on these machines can tell the two apart, as with [the only voter's image](rolled_back_sole_voter_forks.md). No fix has been tried.

**Test.** `known_issue_images_of_all_the_first_voters_decide_beside_a_fleet_that_has_outgrown_them` is expected to fail. So is `known_issue_images_of_all_the_first_voters_bring_a_deleted_row_back`, in which the images still show a deleted row after the heal, and then fork.
