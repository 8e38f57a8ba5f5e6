# A thread that could not start closed the HTTP port

**Found by** an independent test that staged public bug reports, run by a model.

**How it showed.** Under a limit of 64 threads, forty clients left a node that ran on but refused every HTTP connection.

**Cause.** Tokio panics when it cannot start a runtime's worker, where the node expected an error. That happened inside the accept loop, which nothing watched.

**Fix.** A runtime is built on a thread of its own, so a failure is an error and the client shares a thread. Slow work that gets no thread is refused as `overloaded`. A panic in either listener or on the engine's thread ends the process, so that its supervisor starts it again.

**What remains.** If Tokio gets no thread when `block_in_place` hands a worker over, that runtime is lost, and it offers no way to get it back. The node then exits too. No test covers the exits.

**Test.** `clients_share_threads_when_no_more_can_be_started` in `crates/meshrow/tests/node/stalls.rs`.
