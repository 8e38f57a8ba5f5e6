# One node makes every region's copy of medium transactions

**Found by** an independent test of large fleets, run by a model.

**How it showed.** With no fault, 140 transactions of 200 KB took 35 s to reach 60 regions. Over links of 40 Mbit/s, 4 MB in transactions of
100 KB took 47 s.

**Cause, by reading.** An exit never hands the pieces of a transaction of 64 to 256 KiB to other nodes for copying, however long its queue
is. What it drops is [pulled from it too](large_write_pulled_from_origin_by_all.md).

**Open.** No fix has been tried. `known-issues/small_burst_on_thinner_links_takes_45_seconds.py` shows it, and is expected to fail.
