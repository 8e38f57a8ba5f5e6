# A new follower trusted a disk that had never caught up

**Found by** an independent test, run by a model.

**How it showed.** With `--trust-disk`, a follower that had copied a cut-off member's old rows, and was waiting, served them after a restart.

**Cause.** A copy with no mark was taken for one that had booted. One that has never answered has no mark either.

**Fix.** An empty copy gets the file `unproven`, which goes before the first answer. A copy that has it is not trusted.

**Test.** `a_trusted_disk_that_has_never_caught_up_still_waits_after_a_restart`.
