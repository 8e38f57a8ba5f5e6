# Any schema change ended a follower's streams of updates

**Found by** an independent test, run by a model.

**How it showed.** `/v1/updates` on a follower ended with "too many rows changed" when another table gained a column.

**Cause.** A draft with another catalog replaces the whole file, and that commit did not say which rows it changed.

**Fix.** The draft keeps its list of changes, and hands it to that commit. The stream still ends if those take over 8 MB, if the follower's grant has changed, or if a rebuilt table has lost rows to a new constraint.

**Test.** `schema_changes_end_no_stream_of_updates_and_hide_no_row_from_it`.
