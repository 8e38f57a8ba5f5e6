# An interrupted founding rejoined its old fleet without versions

**Found by** an independent test, run by a model.

**How it showed.** `init --from-existing` was killed, and the node was started beside its old peers. Its newer writes lost to older ones, and a deleted row returned.

**Cause.** Versions and tombstones were forgotten before the new fleet's state was saved.

**Fix.** The founding first writes the file of [an unfinished restore](interrupted_restore_cannot_be_repeated.md), so no node starts until the command has been run again.

**Test.** `an_interrupted_founding_does_not_rejoin_its_old_fleet`.
