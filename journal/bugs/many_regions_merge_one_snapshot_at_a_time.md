# Many regions merge one snapshot at a time

**Found by** an independent test of large fleets, run by a model.

**How it showed.** After 36 regions were cut from each other and each wrote 20 MB, copies took 34 to 40 s to match. Each node installed 5 to
9 snapshots.

**Cause, by reading.** A snapshot brings only what one donor holds, and a node takes one at a time. So the writes spread by merging in
pairs, in rounds of several seconds.

**Open.** No fix has been tried. `known-issues/many_regions_merge_one_snapshot_at_a_time.py` shows it, and is expected to fail.
