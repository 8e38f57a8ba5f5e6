# The logs prove no insert that lies near their start

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** After 100 MB of writes, an insert and a pruning, two nodes got the same wrong value in that row. They overruled the third, though all three logs had the insert. `mended.sql` keeps the right row.

**Cause.** The insert knew only of deletes up to a time before the log's start, and its versions were pruned.

**Still open.** No fix was tried. The insert may have lost to a delete and another insert that have left the log. The log would look the same then, so trusting it could replace a right row with one that had lost.

**Test.** `known_issue_that_an_insert_near_the_logs_start_counts_for_nothing_once_it_is_pruned` shows the cause, without processes.
