# A fleet's first lock failed on strict nodes with one down

**Found by** an independent test, run by a model.

**How it showed.** On three nodes with `--strict` and one down, the first `meshrow lock` exited with 75 after 12 s. The next one worked.

**Cause.** The command's writes turn strict mode off, but it created `meshrow_locks` with its node's default.

**Fix.** It creates the table with the same options as it writes.

**Test.** `a_lock_needs_only_most_voters_on_strict_nodes_too`, whose first lock now comes after the fault.
