# During the upgrade, 0.5.0 on a new disk runs a key again

**Found by** reading, and then staged with processes. It is **open**.

**How it shows.** Some nodes are upgraded. Another loses its disk, starts with 0.5.0, and takes a snapshot from an upgraded peer. A retry of a write from its old disk runs again.

**Cause.** 0.5.0 learns its old keys from a list in the snapshot, which [this release no longer keeps](../key-memory.md). The snapshot says that the list is incomplete, but 0.5.0 ignores that on an empty disk.

**Options.** Upgraded nodes could keep the lists until format 6, which keeps the whole old mechanism. Or they could refuse such a node its snapshot. Neither is built, and the changelog says to start a new disk with this release.

**Test.** `known_issue_a_new_disk_that_the_previous_release_fills_from_this_one_runs_a_key_again`.
