# A write that was waiting ran after its access token was removed

**Found by** an independent test of linearizable tables, run by a model. The case of plain tables came from looking for the same mistake elsewhere.

**How it showed.** A `DELETE` on a linearizable table waited for a large write to spread. Its token was removed meanwhile, and over ten seconds later it deleted the rows. A plain write over HTTP did the same behind a slow write.

**Cause.** The token was checked once, before the waits that can be long.

**Fix.** A removal withdraws a request that has not left for the leader. On the node's own writer, every run ends by paying for its rows, and that now fails for a removed token.

**Test.** `a_write_that_waits_does_not_run_once_its_token_is_removed` in `crates/meshrow/tests/node/write_options.rs`.
