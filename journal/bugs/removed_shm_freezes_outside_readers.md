# Readers of `data.db` saw a frozen state once its `-shm` file was removed

**Found by** an independent test of storage, run by a model.

**How it showed.** After `data.db-shm` was removed under a running node, every program that opened `data.db` went on reading a deleted
route, with no error.

**Cause.** The first new connection made a new index of the WAL, to which the node never wrote.

**Fix.** The node checks that name once a second. If it is gone, the node spoils the old index, so that its readers get errors, and starts
again in the same process. Opening the directory again would not do: SQLite keeps the old index while any connection of the process is open.
Clients' connections break, as in any restart.

**Test.** `outside::removals::programs_read_no_frozen_state_after_the_index_of_the_wal_is_removed`. It fails on the release before.
