# A long discard still covers replayed writes

**Found by** an independent test, run by a model.

**How it showed.** Two nodes listed 600 keyed increments. One replayed every other, and discarded the rest. The author then told 299 retries that the fleet lacked their writes, which were in effect.

**Cause.** [A discard leaves out replayed writes](discard_covers_replayed_write_between.md) only while that takes at most 256 spans. The author believes the wider span before it looks for replays.

**Fix.** A discard never widens its spans. It passes one decree for each 256.

**Cost.** The fleet keeps every span for good, at 24 bytes each. So a discard of over 8,192 spans is refused. In format 4 the fleet remembers only 1,024, and a discard of over 256 is refused until the upgrade is complete. Neither refusal has a test.

**Not chosen.** The author could first look for replays in its log. That helps only while the log has them.

**Test.** `a_discard_of_over_256_spans_leaves_out_the_replayed_writes_between_them`.
