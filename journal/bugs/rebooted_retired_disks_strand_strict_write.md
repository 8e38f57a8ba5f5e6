# A retired disk that had rebooted stranded a strict write

**Found by** an independent attempt to break the fix for [retired holders](retired_holders_strand_strict_write.md), run by a model.

**How it showed.** A region of three was cut off and confirmed a strict write. One node was lost. The other two rebooted while still cut off, and were retired without
force. After the heal both stranded the write. Without the reboot they rejoined with it.

**Cause.** The plan for a snapshot took every run of a retired member that the donor had not seen for the branch of a rolled-back disk, so the disk could not keep its tables.

**Fix.** Such a run is a branch only if the disk lacks the donor's last transaction of that member, if a seal has closed the member, or if the member's last run has not
reported that it holds every write up to the donor's prune point. A moved directory is already judged by that report when its peers pull from it.

**A start without its report.** A start voids its member's reports, so [it is synced with a new one](retired_before_first_report.md). That covers the disk's own member only. A peer can lose power between the two, and then
holds that member's earlier run with no proof. If the peer was the last holder of a strict write, it stranded that. Six earlier tries did not show this. Both transactions travel in one frame, so a cut does not part them.

From format 4 each run also records what it had heard before its first row, which no later start voids. That now counts as proof too.

**A wrong guess.** It seemed enough that a run follows its member's last known transaction, and so the report on which the seal rests. But an image can fetch its own lost transactions without the deletes.

**Tests.** `holders::a_strict_write_survives_on_a_retired_disk_that_rebooted_while_it_was_cut_off` fails without the fix.
`holders::a_retired_image_from_before_a_delete_does_not_rejoin_with_its_update` guards the other side. Both are in the simulator's suite.
`holders::a_strict_write_survives_on_a_retired_disk_that_got_only_the_start_of_a_peers_last_run` fails without the second fix.
