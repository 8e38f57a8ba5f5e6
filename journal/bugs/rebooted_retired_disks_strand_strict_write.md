# A retired disk that had rebooted stranded a strict write

**Found by** an independent attempt to break the fix for [retired holders](retired_holders_strand_strict_write.md), run by a model.

**How it showed.** A region of three was cut off and confirmed a strict write. One node was lost. The other two rebooted while still cut off, and were retired without
force. After the heal both stranded the write. Without the reboot they rejoined with it.

**Cause.** The plan for a snapshot took every run of a retired member that the donor had not seen for the branch of a rolled-back disk, so the disk could not keep its tables.

**Fix.** Such a run is a branch only if the disk lacks the donor's last transaction of that member, if a seal has closed the member, or if the member's last run has not
reported that it holds every write up to the donor's prune point. A moved directory is already judged by that report when its peers pull from it.

**What is left.** A run reports as soon as it has started. If a retired member's last run ended in between, nothing shows that it knew of the pruned deletes, and
the disk still strands its writes rather than risk reviving a row.

**Tests.** `holders::a_strict_write_survives_on_a_retired_disk_that_rebooted_while_it_was_cut_off` fails without the fix.
`holders::a_retired_image_from_before_a_delete_does_not_rejoin_with_its_update` guards the other side. Both are in the simulator's suite.
