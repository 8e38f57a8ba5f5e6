# A request ran after its token had been removed

**Found by** an independent test of the clients' interfaces, run by a model.

**How it showed.** A client sent a request's head, a reload removed its token, and 15 seconds later it sent the body. The write was committed.

**Cause.** The token was checked only at the head. A reload closes a connection only if all tokens that it has carried are gone, and behind a proxy some remain.

**Fix.** The mark of removal is on the `Caller`. Queries, writes, schema changes and subscriptions check it once they have their statements and have waited for `after`. The change feed checks it after its body.

**Test.** `a_request_that_began_before_its_token_was_removed_does_not_run` in `crates/meshrow/tests/node/reloading.rs`.
