# Every region pulled a returning region's backlog from one node

**Found by** an independent test of large fleets, run by a model.

**How it showed.** A region returned with 27 MB of writes. 59 of 60 nodes took 40 s to get them, and the returning node sent 1,500 MB.

**Cause and fix.** They are those of [a large transaction](large_write_pulled_from_origin_by_all.md). The same case now takes 13 s, and the
busiest node sends 102 MB. That was a debug build on 32 cores, at a load average of 78.

**Cost.** Small transactions are passed on only once they are committed, so nodes far down the tree take a backlog some seconds after the first.

**Test.** `a_returning_regions_backlog_is_passed_on_by_those_who_have_pulled_it` in `testing/sim/tests/sim/relays.rs`.
