# A discard also covered a write that had been replayed

**Found by** an independent test, run by a model.

**How it showed.** Two nodes listed three writes. One replayed the second, and discarded the others. The author then told the second's keyed retry that the fleet lacked it.

**Cause.** The decree covered each origin's writes from the first to the last. So the author dropped all three as discarded.

**Fix.** The decree's spans leave out what the node has replayed.

**A later fix** covers [a discard of over 256 spans](long_discard_still_covers_replayed_writes.md).

**Test.** `a_discard_leaves_out_a_replayed_write_between_two_skipped_ones`.
