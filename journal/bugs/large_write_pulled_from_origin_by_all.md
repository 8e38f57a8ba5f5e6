# Every region pulls a large transaction from its origin

**Found by** an independent test of large fleets, run by a model.

**How it showed.** With no fault, one transaction of 24 MB took 40 to 43 s to reach 60 regions, and its origin sent 1,400 MB. The same rows
in two transactions took 3.6 s.

**Cause, by reading.** A transaction over 15 MiB is not pushed, but its origin's next report is. Every node then asks whoever pushed that
report for the gap, and stays with that peer while it has more. The origin serves all of them at once, so none finishes early enough to
serve its neighbours.

**Open.** No fix has been tried. The plan is to prefer a near peer whose summary has the range, and to let a source serve only a few long
pulls at a time. `known-issues/large_write_pulled_from_origin_by_all.py` shows it, and is expected to fail.
