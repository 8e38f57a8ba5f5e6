# A second SET meshrow.after dropped the first

**Found by** an independent test that followed up other tests' leads, run by a model.

**How it showed.** A node showed a session's write before the write whose token the session had set first.

**Cause.** Setting it replaced the list.

**Fix.** Earlier tokens are kept until a write has followed them. Past 16, the node's own position stands for them, so a session that only reads does not grow.

**Test.** `every_token_that_was_set_holds_back_the_next_write_or_ddl` in `crates/meshrow/tests/postgres/options.rs`.
