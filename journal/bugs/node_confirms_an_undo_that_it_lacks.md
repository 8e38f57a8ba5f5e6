# A node confirmed an undo that it did not show

**Found by** an independent test of undo, run by a model.

**How it showed.** A node replied that 200,000 rows were restored, and then counted none. A `DELETE` of one of them changed nothing.

**Cause.** The node passed on the reply of the transaction's own node, and waited for the result only if it was strict.

**Fix.** It always waits until it shows the undo. If that takes over 30 s, the outcome is unknown.

**Test.** `a_node_shows_an_undo_as_soon_as_it_has_confirmed_it` in `crates/meshrow/tests/node/history/keeping.rs`.
