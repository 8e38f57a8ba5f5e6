# One query kept the node from accepting connections

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** A query of 1,800 JSON paths that had been quick on `{}` was sent with a document of 10 MB. For 20 s the node accepted no connection.

**Cause.** A statement whose text had been quick ran on the client's thread whatever its parameters, and the first such thread also accepts.

**Fix.** A request of over 64 KiB never runs there. On a shared thread, a query that calls any function, and a write that calls one with JSON paths, may handle values only up to 128 MiB divided by the length of its text. Otherwise it starts again on a thread of its own.

**Test.** `a_query_that_was_quick_with_small_values_does_not_keep_the_accepting_thread_with_large_ones` in `crates/meshrow/tests/node/stalls.rs`.
