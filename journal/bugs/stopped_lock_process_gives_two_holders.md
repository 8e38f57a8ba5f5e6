# A stopped `meshrow lock` gave two holders

**Found by** an independent test, run by a model, on real processes.

**How it showed.** With SIGSTOP to that process alone, its command ran on beside the next holder.

**Cause.** The process that renewed was also the only one that kept the deadline.

**Fix.** The [guard](../command-guard.md) keeps the deadline, and each renewal moves it.

**Test.** `commands::locks::no_descendant_outlives_its_lock_under_any_signal_with_a_terminal_or_without`.
