# A sole member that was killed at the wrong moment answered nothing on a full disk

**Found by** `a_node_that_starts_on_a_full_disk_answers_reads_and_takes_writes_once_there_is_room`, now and then. The test was then given an empty write
before its kill, which hid the fault.

**Cause.** On a full disk a node cannot replay its log, so it answers only if `data.db` has all of that. A kill between the record of one of the node's own
reports and its commit leaves the log ahead, though no row is missing.

**Fix.** The node reads the rest of the log, and answers if that has only starts, reports and seals. The empty write is gone from the test.

**Test.** `a_node_that_was_killed_before_a_commit_answers_on_a_full_disk_unless_that_was_of_rows`.
