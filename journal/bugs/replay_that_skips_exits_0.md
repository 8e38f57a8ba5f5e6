# `stranded replay` exited with 0 though it skipped writes

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A replay left a write in the list, said so, and exited with 0. A script would go on as if the fleet had it.

**Cause.** The command only printed the count.

**Fix.** It prints its report, as JSON too, and then exits with 1.

**Cost.** A script that replays and then forces must expect the first to fail.

**Test.** `a_replay_that_leaves_writes_behind_fails` fails without the fix.
