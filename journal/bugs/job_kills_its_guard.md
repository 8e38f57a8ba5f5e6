# A job that signalled its own group killed its lock's guard

**Found by** an independent test, run by a model. It came with [the guard](../command-guard.md), and was in no release.

**How it showed.** After `kill -s ALRM 0` in the job, `meshrow lock` exited with 1, and not with the job's status.

**Cause.** The job began in the guard's process group.

**Fix.** A lock's job leads a group of its own, as it did in 0.6.0.

**Test.** `commands::locks::a_job_that_signals_its_own_group_gives_its_own_status`.
