# A retired disk whose last run never reported stranded a strict write

**Found by** reading the code, and then staged on real processes.

**How it showed.** Three of seven nodes were cut off and confirmed a strict write. One holder rebooted on a slow disk, and was killed between its start and its
first report. It and the author were retired without force, and only that disk came back. It took a peer's tables, and no node had the row.

**Cause.** A retired disk may [bring in a run that the fleet never knew](copied_holders_strand_strict_write.md) only if its last report shows that it knew of
every pruned delete. A start voids the member's earlier reports, so this disk passed for a rolled-back one.

**Fix.** Only a run with rows needs that proof, since no other can revive a row. That leaves an earlier unknown run with rows, whose proof the last start has
voided. So when an ended run has rows, the writer puts a report in the same sync as the start. It says only how far the disk has heard.

Keeping the earlier report in the ledger would have changed the format, and made the ledger depend on the order in which a branch arrives.

**Cost.** One more small transaction at most restarts. A power cut between those two records [lost the proof too](power_cut_between_start_and_report.md).

**Test.** `holders::a_strict_write_survives_on_a_retired_disk_whose_last_run_never_reported`, in the simulator's suite. It fails without the fix.
