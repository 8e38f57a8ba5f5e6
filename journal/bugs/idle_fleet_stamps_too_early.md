# After idle days, a node that started cut off stamped too early

Found by a model's reading of the code, and then staged on three nodes by stepping all clocks on by 60 hours.

**How it showed.** The fleet wrote nothing in that time. One node then restarted cut off, with a right clock. Its edit lost to one that a peer had made 3 s earlier.

**Cause.** A node with no peer in reach distrusts a clock that is over 48 hours past its newest stamp, and an idle fleet made no stamps.

**Fix.** A member reports once its newest stamp is an hour old. The first such report serves for all.

**A second fix.** A process that was down for over 48 hours did the same. Its mark now has the machine's uptime, which nobody can set, and a start adds the difference to its newest stamp.
That also gives the right time under a wrong clock. The uptime follows the mark, under a checksum, so both releases read each other's marks.

**A third fix.** After a boot there is no uptime, and a node waits for peers, who bring the time. With `trust_disk` it does not wait, and it stamped days early. A node that boots and starts alone now believes a clock that is up to 360 days past its newest stamp.

**A limit.** Time without power and a clock that is as far ahead leave the same disk and the same clock, so any rule is wrong for one. A wrong clock within the 360 days now [moves every node's stamps ahead](../clocks.md), which keeps edits in order. Beyond them we take a wrong year to be likelier.
`known_issue_a_trusted_disk_that_boots_cut_off_after_a_year_switched_off_stamps_too_early` shows that, and is expected to fail.

**Cost.** An idle fleet writes about one small transaction an hour.

**Test.** `a_right_clock_that_reboots_cut_off_after_idle_days_keeps_edits_in_order` and `a_trusted_disk_that_boots_cut_off_after_days_switched_off_keeps_edits_in_order`, in the simulator's suite.
`a_process_that_starts_cut_off_after_days_keeps_edits_in_order_whatever_its_clock_says` catches the planted bug `no-time-passes-while-down`.
