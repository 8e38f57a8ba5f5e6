# A reply's token covered less than the token that was passed

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** A client that always passed its last token read some rows in a write, made a simple `INSERT`, and then read on a third node. It saw an older value and a deleted row.

**Cause.** A simple insert's token names only itself. The insert depends on the write that `after` names, but not on what that write had read. Three other replies ignored `after` altogether: a repeated idempotency key and a repeated migration gave their first token, and DDL that changed nothing gave an old decree's. A strict insert also waited for copies of its narrow token only.

**Fix.** A request with `after` gets the node's whole position. The node has waited for the passed tokens, so that covers them. A keyed write's saved reply has a hash of its `after`, and only a repeat that passes other tokens gets a later one.

**A first attempt** widened every such token as [the reply was made](strict_undo_succeeds_without_copies.md). A true repeat then got another token than its first try, which the checker reported as a second run. So the writer now makes a transaction's token, and saves it.

**Considered.** Making the insert depend on all that the passed token found. That would put up to one dependency for each node into the log and the broadcast, and would do nothing for a repeat, which writes no transaction.

**Cost.** An insert with `after` gets a token as long as an update's: about 4 characters for each node that writes. A repeated schema change with `after` gets a later token than its first try, since the fleet keeps no such hash for it. Requests without `after` are unchanged.

**Tests.** `every_reply_has_a_token_that_covers_the_one_that_was_passed` and `an_inserts_token_covers_what_the_write_before_it_had_read`, in `crates/meshrow/tests/node/acknowledgements.rs`. Each fails on 0.4.0. `a_repeat_that_passes_the_same_token_gets_the_first_reply` guards against the first attempt.
