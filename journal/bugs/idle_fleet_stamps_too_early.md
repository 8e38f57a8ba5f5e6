# After idle days, a node that started cut off stamped too early

Found by a model's reading of the code, and then staged on three nodes by stepping all clocks on by 60 hours.

**How it showed.** The fleet wrote nothing in that time. One node then restarted cut off, with a right clock. Its edit lost to one that a peer had made 3 s earlier.

**Cause.** A node with no peer in reach distrusts a clock that is over 48 hours past its newest stamp, and an idle fleet made no stamps.

**Fix.** A member reports once its newest stamp is an hour old. The first such report serves for all.

**What remains.** A node that was switched off for over 48 hours, and starts cut off, has nothing by which to tell that from a wrong clock. It still counts on from its newest stamp, and warns.
Its edits then lose to concurrent ones that were made earlier. Both histories leave the same disk and the same clock, so any rule is wrong for one. Trusting the clock would let one that is a year ahead
[move every node's stamps](../clocks.md). `clocks::known_issue_a_right_clock_that_starts_cut_off_after_days_switched_off_stamps_too_early` is expected to fail.

**Cost.** An idle fleet writes about one small transaction an hour.

**Test.** `a_right_clock_that_reboots_cut_off_after_idle_days_keeps_edits_in_order` in the simulator's suite.
