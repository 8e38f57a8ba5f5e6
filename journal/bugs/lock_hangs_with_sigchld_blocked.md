# `meshrow lock` never ended if SIGCHLD was blocked

**Found by** an independent test of the commands, run by a model.

**How it showed.** `meshrow lock -- true` renewed its lock for good.

**Cause.** The guard learns of an end by SIGCHLD, and had inherited it blocked.

**Fix.** It unblocks the signal once the command has started.

**Test.** `commands::locks::a_commands_end_is_noticed_…`.
