# A booted voter takes a stale clone for another voter

**Found by** the simulator, in seed 5091000245.

**How it showed.** One voter of three was cut off and missed a write. It then booted together with an old clone of another voter, and answered without that write, which most voters held.

**Cause.** Most voters may go on after a power cut, and a voter's disk counts at any address.

**Open.** We have tried no fix. The two see just what they would if the fleet had lost power, and one voter had come back at a new address. If such a disk did not count, that fleet would wait for an operator. It is [the limit for images](known_rolled_back_disk.md), with a clone in the image's place.

**Test.** `known_issue_a_voter_that_boots_cut_off_takes_a_stale_clone_for_another_voter` in the simulator's suite is expected to fail.
