# During the upgrade, 0.5.0 on a new disk runs a key again

**Found by** reading, and then staged with processes.

**How it shows.** Some nodes are upgraded. Another loses its disk, starts with 0.5.0, and takes a snapshot from an upgraded peer. A retry of a write from its old disk runs again.

**Cause.** 0.5.0 learns its old keys from a list in the snapshot, which [this release no longer keeps](../key-memory.md). The snapshot says that the list is incomplete, but 0.5.0 ignores that on an empty disk.

**Options.** Nothing in a snapshot makes 0.5.0 refuse keys on an empty disk: it heeds the marks of an incomplete list only if it has replies of its own, and it drops the donor's. Upgraded nodes could keep both lists until format 6, and merge them in every snapshot and fork, which is the whole old mechanism.

**Fix.** An upgraded node refuses a whole snapshot to 0.5.0, and logs why, unless the asker has been admitted under a name that the fleet has never had. Before its admission a new disk looks like an expelled member, so that is refused too. Either takes its snapshot from a node of 0.5.0, pulls the logs, or waits until it is started with this release.

**What no later release can fix.** If donor and taker both run 0.5.0, the donor's list may be incomplete: it may have caught up from an upgraded node, or gone back, or dropped keys for their number. It says so, and the taker ignores that. No upgraded node has a part in that exchange or can prevent it, since voters of 0.5.0 can admit the taker alone. So the changelog still says to start a new disk with this release.

**Test.** `the_previous_release_gets_no_snapshot_for_a_new_disk_on_which_it_would_run_a_key_again`.
