# A stop exited with 0 before it had read its unsent writes

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A node that was stopped while it opened or rebuilt its directory exited with 0, though no peer had its last write.

**Cause.** The hand-over took a ledger that was not yet loaded for that of a fleet of one.

**Fix.** It waits for the directory to open, and then hands over as usual. While files are set aside for a rebuild, or the directory cannot be read, it exits with 1.

**Test.** `stopping::a_node_that_has_yet_to_read_its_writes_does_not_take_them_for_shared`. It fails on the release before.
