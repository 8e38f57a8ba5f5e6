# An inserted row did not work as a lock

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** Two `READ COMMITTED` transactions on one node each inserted the same key into a table of locks, read a balance, wrote it back with 10 added, and deleted the key. Both committed, and one deposit was lost. In PostgreSQL the second insert waits.

**Cause.** The reads that follow a write are checked at the commit if another transaction has written one of the same rows. The session began to keep those reads only after a write that could meet a stored row. A plain `INSERT` or a `COPY` was thought to need none, since a rival's row would make it fail. That is false once the rival has deleted its row again.

**Fix.** Every write starts the lock.

**A wrong guess.** That a `REPLACE` shows as an insert, and so escapes another's `FOR UPDATE`. It shows as an update if its row was there.

**Cost.** A transaction keeps the reads that follow an insert until it ends, as it does after an update, and runs them again only under contention. With DDL they are always checked. So it cannot alter or drop a table that it has read since its first insert.

**Tests.** `commits::a_row_that_is_inserted_and_deleted_again_works_as_a_lock`, in the PostgreSQL suite.
