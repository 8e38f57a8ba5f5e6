# A job under two locks got each signal twice

**Found by** an independent test of the commands, run by a model.

**How it showed.** One SIGTERM counted as two, which some jobs take for an order to abort.

**Cause.** The outer guard signalled every descendant, and the inner one passed the signal on too.

**Fix.** A guard signals nothing below another guard. It still kills all. A wrapper of another kind that passes signals on, such as `timeout`, still doubles them.

**Test.** `commands::locks::a_signal_reaches_a_job_under_two_locks_…`, and `known_issue_a_job_gets_a_signal_again_…` for other wrappers.
