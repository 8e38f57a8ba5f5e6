# Every region pulls a returning region's backlog from one node

**Found by** an independent test of large fleets, run by a model.

**How it showed.** A region returned with 27 MB of writes. 59 of 60 nodes took 40 s to get them, and the returning node sent 1,500 MB.

**Cause, by reading.** It is that of [a large transaction](large_write_pulled_from_origin_by_all.md). The forecast never turns to a
snapshot, because it prices one at the speed of the same crowded link.

**Open.** No fix has been tried. `known-issues/backlog_pulled_from_one_node_by_all.py` shows it, and is expected to fail.
