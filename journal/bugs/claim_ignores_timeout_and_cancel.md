# A write to a linearizable table ignored its timeout and a cancel

**Found by** two independent tests, run by models.

**How it showed.** Behind a large write on a thin link, an `INSERT` with `statement_timeout = 500` was answered after 30 s. Another committed 10 s after `pg_cancel_backend`.

**Cause.** The leader's path was a copy of the plain one, and awaited its answer with neither. Nothing could take a request back from the engine, which holds one for up to 30 s while its node's large writes spread.

**Fix.** There is [one write path](../one-write-path.md). A request that has not left its node is withdrawn, and never runs. One that has left gets `unknown_outcome`, and goes to no later term. The wait of a linearizable read has the timeout too.

**Test.** `a_write_that_waits_ends_at_its_timeout_or_a_cancel_and_never_runs` in `crates/meshrow/tests/node/write_options.rs`.
