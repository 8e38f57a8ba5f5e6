# A node that joined early had deleted values in its file

**Found by** restoring a test that had been eased.

**How it showed.** A node joined before the fleet's first seal. Its `data.db` had the values of 200 rows that were deleted before it came.

**Cause.** It replayed the whole log, and SQLite leaves deleted values in the unused parts of pages. After the first seal a joiner takes a snapshot, in which those parts are blank.

**Fix.** Once a fleet has written a row, its nodes tell an empty node that their logs do not reach back that far. So it takes a snapshot. No message is new.

**Cost.** Such a join waits up to a second for other peers' answers. A fleet that has written no row forms as before.

**What remains.** A peer on 0.4.0 still serves its whole log. Every snapshot brings the last 4 MiB of log along, and may be a minute old. So a joiner can still get values that were deleted lately, as [the manual](../../docs/using/undo.md) says of every node.
We have not tried leaving that log out. A joiner serves lagging peers from it, a rebuilt node judges its stranded writes by it, and a change feed resumes from it.

**Tests.** `a_node_that_joins_before_the_first_seal_gets_no_deleted_values_in_its_file`, and `a_node_that_joins_after_a_write_and_before_the_first_seal_takes_a_snapshot` in the simulator. `backups_and_joiners_get_no_deleted_or_overwritten_values` no longer waits for a seal. `known_issue_that_a_joiners_log_has_values_that_were_deleted_before_it_came` shows what remains.
