# A kill of every `meshrow` process left a lock's command running

**Found by** an independent test of the commands, run by a model.

**How it showed.** After `kill -9 $(pidof meshrow)`, the command ran on beside the next holder's.

**Cause.** The guard was this same program, and so was killed too.

**Fix.** A [shell above the guard](../command-guard.md) kills all below it if the guard dies.

**Test.** `commands::locks::no_descendant_outlives_a_kill_of_every_process_…`.
