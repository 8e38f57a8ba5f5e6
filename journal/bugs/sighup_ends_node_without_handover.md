# SIGHUP and SIGUSR1 ended a node with no hand-over

**Found by** an independent test that followed other tests' leads, run by a model.

**How it showed.** The node died of either signal and said nothing, although no peer had its last write.

**Cause.** It caught only SIGTERM, SIGINT and SIGXFSZ.

**Fix.** It ignores SIGHUP, SIGUSR1 and SIGUSR2. Stopping on SIGHUP would end a node under `nohup` at a logout, and any node when its logs are rotated.

**Test.** `stopping::signals_that_ask_for_a_reload_leave_the_node_running`. It fails on the release before.
