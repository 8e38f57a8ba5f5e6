# A process's restart made a booted voter wait for an operator

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** Of five voters, two lost their disks and a third its power. A fourth's process restarted before the third was back. The third then asked for `--trust-disk`, and the empty nodes could not join.

**Cause.** A booted voter that makes a majority with lost disks may have [forgotten a decree](confirmed_schema_change_forgotten.md) with them. It waited if any peer had been stopped meanwhile, since that peer would have missed the decree. But the fifth voter had run throughout.

**Fix.** It waits only if there was a moment at which none of the remaining voters ran. The fleet state has the times of their runs, so restarts in turn count too.

**What is left.** If all the remaining voters were down at once, it still waits. With three voters, that takes one lost disk, one power cut and one restart. Take a second history: the third voter is killed, the other two pass a decree, and one of those is then wiped and the other rolled back. Every disk and memory is the same in both. Going on would use the decree's number again, and fork the fleet from any member that holds it. We weighed dropping the wait, since the second history is beyond the fault model, and kept it because a fork is worse than a pause. Status names the command.

**Test.** `doubles::images::two_lost_disks_and_a_power_cut_need_no_operator_though_the_other_voters_restart_in_turn`, in the simulator. `a_rolled_back_voter_does_not_help_to_use_a_lost_decrees_number_again` has the second history.
