# A block with DDL committed though its locked linearizable row had changed

**Found by** an independent test, run by a model.

**How it showed.** A client locked a row, archived it and dropped its table. Another node's update of that row was acknowledged too, and the archive lacked it.

**Cause.** The voters decide a block with DDL, and the leader goes on meanwhile. Only changed rows of linearizable tables were refused there, so a lock passed, and so did a write that found no row.

**Fix.** Such a commit is refused with `42501`. The session goes by the schema in which the lock was taken, since the DDL may drop or rename the table. Any run outside the leader also refuses a script that locks such a table.

**Test.** `a_block_that_relies_on_claims_cannot_change_the_schema` in `crates/meshrow/tests/postgres/routes.rs`.
