# An old directory that is put back passes for intact

**Open.** Found by an independent test of recorded histories, run by a model. No fix has been tried.

**How it shows.** A node runs for a while on an empty mount point or a copy, and deletes a row. Its process is restarted on the old directory while it is cut off. It answers alone, with the row.

**Cause, by reading.** [The mark](known_rolled_back_disk.md) is kept for each member. The second directory ran as another member, so the first mark still agrees with the old disk, though the node has since shown more.

**Test.** `known-issues/old_directory_returns_and_answers_stale.py` is expected to fail.
