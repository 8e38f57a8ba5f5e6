# A job under two locks got each signal twice

**Found by** an independent test of the commands, run by a model.

**How it showed.** One SIGTERM counted as two, which some jobs take for an order to abort.

**Cause.** The outer guard signalled every descendant, and the inner one passed the signal on too.

**Fix.** A guard signals nothing below another guard. It still kills all.

A second test found a hole in that. The command of `lease run` shares a process group with it, and the lock's guard signalled whole groups. So a service under both got SIGTERM while its rows were still there. In a group that has another guard, each process is now signalled by itself.

**What remains.** A wrapper of another kind that passes signals on, such as `timeout`, still doubles them. [The guard cannot know that it will](../limits-of-the-design.md#a-wrapper-that-passes-signals-on).

**Test.** `commands::locks::a_signal_reaches_…`, and `known_issue_a_job_gets_a_signal_again_…` for other wrappers.
