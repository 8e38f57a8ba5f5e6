# An empty node never joined after one failed sync

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One write-back failed during a new node's snapshot. It then fetched the snapshot again and again, until it was restarted.

**Cause.** An empty node writes the pages straight into `data.db`, and after a failure that file refuses every sync until it has been repaired. The error was taken for the
snapshot's alone, so the directory was never opened again.

**Fix.** The next snapshot does not begin on such a file. That is a failure of storage, on which the node opens its directory again.

**Cost.** One more offer of a snapshot.

**Test.** `after_a_failed_sync_no_graft_begins_until_the_file_is_opened_again`. The fault was also injected into a real node, with `strace`.
