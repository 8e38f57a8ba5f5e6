# A steadily slow reader was told again and again that it was current

**Found by** an independent test, run by a model.

**How it showed.** A reader took 50 ms for each boundary. At 780 transactions a second, a third of the boundaries without `behind` had rows over 2 s old.

**Cause.** Keeping up with merged steps for 500 ms counted as recovery. The node then sent every boundary until it noticed again, which was seconds of work.

**Fix.** A reader that was ever slow has a ration of boundaries from one look to the next. It starts at one, and doubles only when the reader has used it up and kept up. It starts again when a line has waited for 100 ms.

**Cost.** After a pause, a fast reader gets some merged steps until its ration has grown. Such a step's boundary comes up to 50 ms late.

**Tests.** `a_steadily_slow_client_is_not_flooded_again` and `a_client_that_has_recovered_gets_every_boundary_again` in `crates/live/src/unread.rs`.

**Still open.** The first flood, before the node has seen that the reader is slow, remains. At 1,700 transactions a second, its last rows were 9.5 s old when they were read.
A ration from the start would shorten it, and would merge the first steps of fast readers too. We have not tried that. `known_issue_that_a_slow_reader_is_told_that_it_is_current` shows such first lines.
