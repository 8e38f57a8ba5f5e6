# Reads that opened an implicit transaction were left out of it

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** In a pipeline, `SELECT … FOR UPDATE` and then `UPDATE` lost another client's update. Two serializable reads in one query string saw two moments. A `SET` outlived the failure of its query string.

**Cause.** Each kind of statement decided for itself whether to begin a transaction and note its locks, and only writes and `BEGIN` did.

**Fix.** Every statement passes `Session::enter`, which begins the transaction and notes locks. Only a statement that is alone in its exchange and changes no table does without one.

**Test.** `a_locking_read_that_opens_a_pipeline_is_checked`, `a_serializable_pipeline_sees_one_moment` and `a_setting_is_rolled_back_with_its_query_string` in `crates/meshrow/tests/postgres/shortcuts.rs`.

**Cost.** A lone write allocates a transaction. As in PostgreSQL, `SET default_transaction_isolation` no longer reaches a transaction in the same query string.
