# Force timed out on a node that was cut off during a vote

**Found by** a test that failed now and then, `an_order_to_give_way_reaches_a_node_of_the_fourth_release`. 0.4.0 has the bug too.

**How it showed.** `member retire --force` waited for 25 s, and then said that no majority had answered. On real processes, with the other two voters killed during a vote, 3 of 27 tries failed so.

**Cause.** Force first finishes a value that the node has accepted. It then makes an ordinary attempt if a majority has answered in the last 4 s. The survey takes only 3 s, so answers from before the cut still counted. An ordinary attempt waits for promises with no time limit.

**Fix.** Force drops that attempt once those answers are too old, and surveys again.

**Test.** `force_ends_though_the_lost_voters_answered_just_before_it_began`, and `force_ends_on_a_node_that_was_cut_off_during_a_vote` in the simulator. The upgrade tests that use force on a node of 0.4.0 repeat the command once after that error.
