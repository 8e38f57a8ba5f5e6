# A steadily slow reader was told again and again that it was current

**Found by** an independent test, run by a model.

**How it showed.** A reader took 50 ms for each boundary. At 780 transactions a second, a third of the boundaries without `behind` had rows over 2 s old.

**Cause.** Keeping up with merged steps for 500 ms counted as recovery. The node then sent every boundary until it noticed again, which was seconds of work.

**Fix.** A reader that was ever slow has a ration of boundaries from one look to the next. It starts at one, and doubles only when the reader has used it up and kept up. It starts again when a line has waited for 100 ms.

**Cost.** After a pause, a fast reader gets some merged steps until its ration has grown. Such a step's boundary comes up to 50 ms late.

**Tests.** `a_steadily_slow_client_is_not_flooded_again` and `a_client_that_has_recovered_gets_every_boundary_again` in `crates/live/src/unread.rs`.

**The first flood,** before the node had seen that the reader was slow, remained at first. At 1,700 transactions a second, its last rows were 9.5 s old when they were read. A new reader now has a ration of 8. In a model of these rules, with 1,000 transactions a second and 50 ms for each boundary, at most 22 boundaries then wait, against 147. A fast reader loses 94 of its first boundaries to merged steps. `a_client_that_is_slow_from_the_start_is_never_flooded` and `a_fast_client_soon_gets_every_boundary` show both.

On a real node, with a development build, a busy machine and 1,700 to 2,500 transactions a second, the gain was smaller. In three alternating runs, the oldest rows that were called current were 4.6, 3.3 and 3.3 s old before, and 2.1, 2.5 and 2.4 s old after.

**Still open.** A reader that has kept up, and then stops, has a ration to match. `known_issue_that_a_slow_reader_is_told_that_it_is_current` shows such lines.
