# A mended row lost to an older write

**Found by** an independent test, run by a model.

**How it showed.** A node lost a row, and the audit brought it back. A member that had been cut off then returned with an older write, which replaced the newer value on that node alone.

**Cause.** An update that misses its row resets the row's versions. The audit restored only the values.

**Fix.** A peer now shows a row's whole versions, at the end of its answer, where earlier releases do not look. A node that has lost some of its own takes those with the row.

**Considered.** Rebuilding them from the stamps that answers already had. Those lack a delete's era, and the values of updates that an insert hides.

**Cost.** Peers of 0.4.0 show no versions, so beside only those such a row is not mended until the fleet has pruned.

**Test.** `a_chosen_row_still_wins_over_an_older_write`, in the node's suite. Only [an operator's choice](../audit.md) now replaces rows.
