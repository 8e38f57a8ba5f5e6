# A newcomer with `leave_on_stop` exited with 0, and stayed a member

**Found by** an independent test, run by a model.

**How it showed.** A node was stopped while it fetched its first snapshot. It exited with 0, but the fleet went on waiting for it.

**Cause.** It took "my fleet state does not list me" for "I am no member". An empty directory learns of its admission only with its snapshot.

**Fix.** A node counts as out only if it knows of its retirement, or if its id is new in this run and it has not asked to join. It then never asks. Any other goes on starting and leaves, or exits with 1 after 20 s.

**Cost.** Such a stop takes up to 20 s. A node that has restarted without ever joining exits with 1 if it reaches no peer.

**Test.** `with_leave_on_stop_a_newcomer_that_is_stopped_during_its_snapshot_does_not_pass_for_gone` in `crates/meshrow/tests/node/retiring.rs`.
