# A long discard still covers replayed writes

**Found by** an independent test, run by a model.

**How it showed.** Two nodes listed 600 keyed increments. One replayed every other, and discarded the rest. The author then told 299 retries that the fleet lacked their writes, which were in effect.

**Cause.** [A discard leaves out replayed writes](discard_covers_replayed_write_between.md) only while that takes at most 256 spans. The author believes the wider span before it looks for replays.

**Still open.** We weighed two fixes, and tried neither.

| Fix | What it needs |
|---|---|
| Lift the limit | Another bound, since the fleet's state keeps every span for good |
| The author first looks for replays in its log | That waits for the writer, but the list is also opened at start-up and by the salvage. It helps only while the log has the replays |

**Test.** `known_issue_that_a_discard_of_over_256_spans_covers_the_replayed_writes_between_them`.
