# The logs prove no insert that lies near their start

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** After 100 MB of writes, an insert and a pruning, two nodes got the same wrong value in that row. They overruled the third, though all three logs had the insert. `mended.sql` keeps the right row.

**Cause.** The insert knew only of deletes up to a time before the log's start, and its versions were pruned.

**Fix.** The log could not be trusted here: the insert may have lost to a delete and another insert that have left it. So [the audit now overwrites nothing](../audit.md), and reads no log.

**Test.** `most_nodes_with_one_wrong_row_overwrite_nothing_and_the_right_node_can_be_chosen`.
