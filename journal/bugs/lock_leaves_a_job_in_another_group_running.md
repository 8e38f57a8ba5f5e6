# A lost lock left a job in another process group running

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Under `meshrow lock -- timeout 60 JOB`, the holder said that it had killed its command, and the job went on beside the next holder.

**Cause.** Only one process group was killed, and `timeout` makes a group of its own.

**Fix.** A [guard](../command-guard.md) is the subreaper of all descendants, and kills until the kernel says that it has no child.

**Test.** `commands::locks::no_descendant_outlives_a_lock_that_is_lost_or_whose_guard_is_killed_or_stopped`.
