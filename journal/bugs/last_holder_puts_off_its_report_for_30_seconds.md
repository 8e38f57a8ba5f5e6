# The last holder of a retired member's writes put off its report for 30 s

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** A member that was cut off and retired wrote 8 MB, restarted, wrote again and was destroyed. One peer had it all, and returned. The copies
matched after 33 s, against 3 s without the restart.

**Cause.** A report waits while neighbours lack a large write of an ended run, unless nothing has claimed that run yet. The first run counted as claimed by the
start of the second. But peers take that start only through the very report that was waiting.

**Fix.** A claim counts only if no later transaction is unclaimed, since the claim may be among those.

**Cost.** A report that is needed to claim one ended run may now go out while an older run's large write is still spreading. Its author's next writes then wait for that one.

**Test.** The simulator's `holders::the_last_holder_of_a_retired_members_large_write_and_later_run_reports_at_once`.
