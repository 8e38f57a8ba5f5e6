# Large writes kept a new follower from starting

**Found by** an independent test, run by a model.

**How it showed.** With a write of 5 MB every 5 s, a distant follower began its first copy again and again.

**Cause.** Each such write ends an epoch, and the upstream dropped that epoch's moments.

**Fix.** It keeps those that a follower has yet to finish, unless a table has been refused or mended since.

**Test.** `a_moment_that_is_in_use_outlasts_a_write_that_is_too_large_for_a_batch`.
