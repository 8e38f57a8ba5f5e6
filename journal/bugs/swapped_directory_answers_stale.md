# A node's mark was missed after a boot or a swap, and taken for a neighbour's

**Found by** an independent test of [an earlier fix](old_directory_returns_and_answers_stale.md), run by a model. One account covers three finds.

**How it showed.**

- A node deleted a row, and was started cut off on the directory of a neighbour that had stopped earlier. It answered alone, with the row.
- After a boot, a node ran on an empty mount point and deleted a row. With its disk mounted, it caught up with two peers that had missed the delete, and showed the row.
- Two of three nodes swapped directories, and started one after the other. The second took itself for a clone, nobody could admit it, and decrees stopped. The earlier fix had brought this.

**Cause.** A start looked its node up by the name and address in the directory, which are those of whoever ran there last. What it found was merged into the member's own mark. So it was dropped
when a boot had taken that mark, and otherwise made an intact disk look like a clone.

**Fix.** The node is looked up by its settings. What it showed as another member is kept apart from the disk's own mark, and only makes the start wait. The node's names are now symbolic links,
so a start can tell another member's mark from its own.

**A failed attempt.** Looking up the settings too, and still merging, cured the first case. It also made the third happen when both nodes started together.

**Cost.** After a boot, a directory that is put back needs a majority of the voters if its nearer peers lack what the node showed.

**Tests.** The three in the node's `marks`, which all fail without the fix, and `doubles::marks` in the simulator.
