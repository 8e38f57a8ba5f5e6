# `compact` failed if the node took a snapshot meanwhile

**Found by** an independent test, run by a model.

**How it showed.** `POST /v1/compact` gave 500, with "the node took rows from a peer's file meanwhile".

**Cause.** The packed copy follows the log, which lacks the rows of a snapshot or of the audit's repairs. The node rightly dropped that copy, but made no other.

**Fix.** It starts again, up to eight times.

**Test.** `a_snapshot_that_is_installed_meanwhile_fails_no_compaction_and_keeps_its_rows`.
