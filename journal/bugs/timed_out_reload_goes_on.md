# A reload that had timed out went on

**Found by** an independent test, run by a model, on real processes.

**How it showed.** It later installed old rows over new ones.

**Cause.** Only its shell was killed. The same held for the check of `lease run`.

**Fix.** Both run below a [guard](../command-guard.md), which kills every descendant before the next run starts.

**Test.** `commands::renderings::a_reload_that_takes_too_long_is_gone_before_the_next_and_one_that_ends_may_leave_a_daemon`.
