# A discard also covered a write that had been replayed

**Found by** an independent test, run by a model.

**How it showed.** Two nodes listed three writes. One replayed the second, and discarded the others. The author then told the second's keyed retry that the fleet lacked it.

**Cause.** The decree covered each origin's writes from the first to the last. So the author dropped all three as discarded.

**Fix.** The decree's spans leave out what the node has replayed.

**Limit.** The fleet keeps the spans for good, so a discard that would need over 256 still takes one for each origin.

**Test.** `a_discard_leaves_out_a_replayed_write_between_two_skipped_ones`. `known_issue_that_a_discard_of_over_256_spans_covers_the_replayed_writes_between_them` shows the limit.
