# A power cut between a start and its report stranded a strict write

**Found by** reading [an earlier fix](retired_before_first_report.md), and then staged in the simulator.

**How it showed.** The last holder of a strict write restarted while cut off, and wrote a row. At its next start the power failed, and the log kept the start without the report beside it.
That holder and the author were retired without force. The disk returned and took a peer's tables, and no node had the strict write.

**Cause.** A start voids its member's reports, which alone show that the rows of a run that the fleet never knew can revive nothing. One sync is not atomic.

**Fix.** If the log ends with such a start, and the tables do not have it, its sync never ended and nobody has seen it. Recovery drops it. Writing the report at recovery instead
could give two transactions one id, if the disk were an image.

**A wrong guess.** The first history made the unknown run the strict write's own, and passed without the fix: the third holder's reports vouch for that run.
The earlier fix's own test passes for that reason even with no report beside the start.

**Cost.** None at an ordinary start.

**Tests.** `a_start_is_dropped_if_a_power_cut_took_the_report_that_was_written_with_it` on real files, and `doubles::marks::a_power_cut_between_a_start_and_its_report_strands_no_strict_write`
in the simulator, whose model of a power cut drops the same start.
