# A node could report a write that it had failed to apply

Found by a model's reading of the code.

**How it showed.** Only in the simulator, with a busy writer that fails on one transaction: its node reported having heard past it. Such reports let a seal pass, and peers prune
markers that this node has yet to learn of. On three real nodes, one had too little disk for an update and took steady writes of its own. No seal passed in one run of 70 s.

**Cause.** The engine drafts a report from all that it has handed to the writer. The writer signed the draft as it was, even after skipping one of those transactions.

**Fix.** The writer cuts each report down to what its own ledger bears out.

**Test.** `no_seal_passes_a_write_that_a_member_fails_to_apply` in the simulator's suite.
