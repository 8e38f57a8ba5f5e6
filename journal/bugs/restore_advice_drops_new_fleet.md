# The advice after an interrupted restore left out `--new-fleet`

**Found by** an independent test, run by a model.

**How it showed.** An operator who followed it founded no fleet, and the node never became healthy.

**Cause.** The early stages do not record the flag, and their advice named the plain command.

**Fix.** The advice asks for the same command, and names the flag.

**Test.** `restores::the_advice_after_a_restore_that_stopped_while_copying_keeps_its_flag`, in the node suite.
