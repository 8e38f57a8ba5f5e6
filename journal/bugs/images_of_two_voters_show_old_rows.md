# Images of two voters showed old rows

**Found by** a model that compared the start-up rule with the fault model.

**How it showed.** Two of seven voters went back to images from before a strict delete, and booted beside three that had missed it. All five showed the row, though most voters' disks were sound.

**Cause.** A booted node [allowed for one image](../one-more-voter.md) among the voters that were starting. The fault model allows any minority. Only the option `wait_for_voters` covered that.

**Fix.** The silent voters, together with as many starting ones as could be images, must be a minority. A disk whose mark shows that it was rolled back goes by the same count. The option [still makes restarts wait](restart_no_longer_waits_for_voters.md).

**Cost.** One voter that is down keeps booted nodes waiting in more cases. They go on when it returns, when an empty node takes its place, or when the operator trusts enough disks.

| Voters | Needed after a power cut, before | Now | With one down, so many others may boot together: before; now |
|---|---|---|---|
| 3 | 3 | 3 | 0; 0 |
| 4 | 3 | 3 | 3; 3 |
| 5 | 4 | 5 | 4; 1 |
| 6 | 4 | 5 | 5; 5 |
| 7 | 5 | 7 | 6; 2 |

**What lost.** We could wait for all only if no running voter answers. But two images beside two running voters that are stale, of five, show the deleted row just the same. Nor does it help that those two were fresh a moment ago, since the delete can come after that.

**The same in a new member.** It counted voters that were starting among its majority. So three images and three stale voters, of seven, let it show a deleted row. It now goes by the same count, and asks such voters again until they run. `an_empty_node_does_not_take_images_that_are_starting_for_most_voters` shows that.

**Tests.** In the simulator's `doubles::stale_peers`: `images_of_a_minority_of_the_voters_wait_beside_others_that_are_as_old` and `two_images_wait_beside_running_voters_that_are_as_old`.
