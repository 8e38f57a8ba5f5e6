# A lone locking write with binary results recorded no lock

**Found by** an independent test of the PostgreSQL port, run by a model.

**How it showed.** A customer was closed while another client gave it a seat with `INSERT … SELECT … FOR UPDATE RETURNING`. Both committed.

**Cause.** Such a write takes a path of its own, to see first whether its rows fit their promised types, and that path did not note locks.

**Fix.** Locks are noted before any path is chosen. See [the account of the way in](implicit_transaction_forgets_first_reads.md).

**Test.** `a_lone_locking_write_with_binary_results_counts_as_a_lock` in `crates/meshrow/tests/postgres/shortcuts.rs`.
