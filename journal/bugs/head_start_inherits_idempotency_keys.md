# A node that started from a backup answered with another node's replies

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The new node's first keyed write got the reply that the backup's node had saved under that key, and did not run.

**Cause.** A backup holds its node's replies, and `restore` kept them.

**Fix.** `restore` drops them, unless the directory's own log continues the backup. A damaged directory's own keys come back from what it set aside.

**Test.** `a_node_that_starts_from_anothers_backup_knows_none_of_its_keys`.

**The fix broke** the restore of a backup of 0.1.0, which lacks one of the tables that it empties. The test of released backups caught that.
