# After idle days, a node that started cut off stamped too early

Found by a model's reading of the code, and then staged on three nodes by stepping all clocks on by 60 hours.

**How it showed.** The fleet wrote nothing in that time. One node then restarted cut off, with a right clock. Its edit lost to one that a peer had made 3 s earlier.

**Cause.** A node with no peer in reach distrusts a clock that is over 48 hours past its newest stamp, and an idle fleet made no stamps.

**Fix.** A member reports once its newest stamp is an hour old. The first such report serves for all.

**A second fix.** A process that was down for over 48 hours did the same. Its mark now has the machine's uptime, which nobody can set, and a start adds the difference to its newest stamp.
That also gives the right time under a wrong clock. The uptime follows the mark, under a checksum, so both releases read each other's marks.

**A third fix.** After a boot there is no uptime, and a node waits for peers, who bring the time. With `trust_disk` it does not wait. Days without power and a clock that is days ahead then leave the same disk and
the same clock, so any stamp is wrong for one. It used to count on from its newest stamp. It now [refuses writes](../sql-time.md) until a peer or an operator confirms the clock.

**A failed attempt.** We let a node that boots alone believe a clock up to 360 days ahead. That ordered its edits, but one wrong clock could then [lead the whole fleet's stamps](one_wrong_clock_wipes_all_history.md) for up to two years. We undid it.

**Cost.** An idle fleet writes about one small transaction an hour.

**Test.** `a_right_clock_that_reboots_cut_off_after_idle_days_keeps_edits_in_order` in the simulator's suite.
`a_process_that_starts_cut_off_after_days_keeps_edits_in_order_whatever_its_clock_says` catches the planted bug `no-time-passes-while-down`.
`a_trusted_disk_that_boots_cut_off_after_days_takes_no_write_until_a_peer_confirms_its_clock` catches `write-while-lost`.
