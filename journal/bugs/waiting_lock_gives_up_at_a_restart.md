# A waiting lock gave up when its node restarted

**Found by** an independent test, run by a model, on real processes.

**How it showed.** `meshrow lock --wait 60` exited with 1, which looks like a failure of its command.

**Cause.** It had its own list of errors that may pass, which lacked a refused connection. So had `lease run`, which never started its service if the node was not yet listening.

**Fix.** All loops that try again now ask the client's `Retry`.

**Test.** `commands::locks::a_waiter_outlasts_a_restart_of_its_node`.
