# A snapshot made a node forget its latest keys

**Found by** an independent test, run by a model.

**How it showed.** A node took over a million keyed writes while it was cut off, and then merged a snapshot. The retry of its very last key ran again.

**Cause.** Any key of its own in the donor's list and not in its own passed for one that the disk had lost. These had only aged out. Taking them back pushed the real replies out.

**Fix.** A node takes keys back only if the snapshot may hold writes of its own that it lacks, and skips those that it has.

**Test.** `retries::a_snapshot_gives_an_intact_node_back_no_key_that_it_has_dropped`.
