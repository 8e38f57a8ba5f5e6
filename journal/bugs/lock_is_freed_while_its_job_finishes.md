# A lock was freed while its job was still finishing

**Found by** an independent test, run by a model, on real processes.

**How it showed.** After SIGTERM a script died at once, and the next holder began while its job drained.

**Cause.** Only the direct child was waited for.

**Fix.** The [guard](../command-guard.md) reports the end only once no descendant is left, and the lock is renewed until then.

**Test.** `commands::locks::no_descendant_outlives_its_lock_under_any_signal_with_a_terminal_or_without`.
