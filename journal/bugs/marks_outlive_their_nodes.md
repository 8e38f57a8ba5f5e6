# The marks of removed nodes stay in `/dev/shm`

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A machine that had run test fleets for hours had 30,000 entries there, of 55 MB in all. Each member leaves one page and two links.

**Cause.** A [mark](known_rolled_back_disk.md) must outlive both its process and its directory, since it is what shows that a directory [came back old](old_directory_returns_and_answers_stale.md). Once a node is removed, nothing runs on its machine to delete it.

**Fix.** A starting node deletes its user's marks that are unlocked and 30 days old, and the links that lead nowhere. Losing a mark has the effect of a boot, which is safe.
Deleting those whose directories are gone would take its guard from an unmounted disk. A node that waits because of another member's mark keeps that one fresh, so that its own never outlives it.

**The opposite fault.** logind removes a user's files there at their last logout, and a running node went on writing to the nameless file. Its next restart then counted as a boot.
It now looks twice a second and as it stops, and puts back the file and the links. Looking at each write would cost a system call a commit, and miss an idle node.

**Tests.** In `marks`: `a_starting_node_removes_month_old_marks_unless_their_nodes_run` and `a_running_node_puts_back_a_mark_that_a_cleaner_has_removed`. Both fail without their fix.
