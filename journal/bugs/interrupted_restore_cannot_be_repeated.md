# An interrupted `restore` could not be run again

**Found by** an independent test, run by a model.

**How it showed.** After a kill, a second `restore` called the directory used. A node started there all the same: it founded an empty fleet if the copy had been cut short.

**Cause.** Nothing said that a restore was under way. With `--new-fleet`, placing the file and founding the fleet were two steps with nothing between them.

**Fix.** The file `restoring` names the stage, from before the copy until after the founding. No node starts beside it, and the same command goes on from that stage. `init --from-existing` uses its last stage too.

**Not chosen.** Starting afresh each time would lose writes: a damaged directory's log may by then have been moved back, or applied.

**Test.** `a_restore_that_is_cut_short_starts_no_node_and_can_be_run_again`. We also had `strace` kill a restore, or fail it with a full disk, at over 500 system calls, in empty and damaged directories and with a linked log. Each ended with every row.
