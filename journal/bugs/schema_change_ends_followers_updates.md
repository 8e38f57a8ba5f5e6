# Any schema change ends a follower's streams of updates

**Found by** an independent test, run by a model.

**How it showed.** `/v1/updates` on a follower ended with "too many rows changed" when another table gained a column.

**Cause.** A draft with another catalog replaces the whole file, and that commit does not say which rows it changed.

**Fix.** None yet, and none was tried. The draft would have to keep its list of changes, and hand it to that commit.

**Test.** `known_issue_a_change_to_another_tables_schema_ends_a_stream_of_updates`.
