# An image overlooked a voter that had just started

**Found by** the simulator, in seed 5700001099 of 87f87ec2. 0.5.0 has the same line of code.

**How it showed.** One of three voters lost its disk, and an empty one took its seat. A second voter was cut off between that admission and the newcomer's start. The third was imaged at the same moment, ran on beside the newcomer for 20 s, and then booted from the image. It answered on the word of the voter that was cut off, without a write that two of the three had held.

**Cause.** A booted node waited only for voters that had started, since the others hold nothing. But it judged that by its own disk, the very one in doubt. With the newcomer left out, one stale peer was "every other voter". That also made the image count as proven.

**Fix.** It waits for every voter. One that really has not started answers as an outsider, which already made a place vacant. So a power cut in the middle of a replacement still needs no operator.

**A wrong guess.** The image had also lost a retirement that its node had published, and we first blamed that. It played no part.

**Cost.** A newcomer that dies between its admission and its start now counts as a missing voter after a boot, as any other does.

**Tests.** In the simulator's `doubles::stale_peers`: `an_image_waits_for_a_voter_whose_start_neither_it_nor_its_peer_has_seen`, and `a_power_cut_before_a_voter_has_started_costs_no_operator_if_its_machine_returns`. The simulator's check of vouchers made the same excuse, and no longer does.
