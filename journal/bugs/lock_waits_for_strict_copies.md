# A lock waits for a strict node's copies

**Found by** an independent test, run by a model. 0.6.0 has it too.

**How it showed.** Three nodes ran with `--strict`, and one was killed. Every lock's command was killed, and no free lock could be taken, though most voters were up.

**Cause.** `meshrow lock` wrote with its node's default, so each reply waited for two peers. Only the voters' decision matters to a lock.

**Fix.** All its writes go through one function, which turns strict mode off.

**Test.** `a_lock_needs_only_most_voters_on_strict_nodes_too`.
