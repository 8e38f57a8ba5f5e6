# Voters never served after a power cut during an upgrade

**Found by** an independent test, run by a model.

**How it showed.** In a fleet of format 4, seven voters lost power while two other members ran on. Four returned, and the slower ones gave 503 for good.

**Cause.** Before format 5, a peer counted as booted only until it was proven. The running members proved the first voters at once.

**Fix.** A node says whether it has booted in every format, in two bytes at the end of its reply to a starting node. Version 0.4.0 ignores them.

**A second fix.** A proven peer of 0.4.0 still did not count. We had thought that it says nothing of a boot. But each of its answers as a voter says whether its run followed a power cut, and whether it has since recovered its votes. A starting node now asks for such an answer, with a question that changes no vote. Those two flags [were not enough](image_counts_an_earlier_power_cut.md) to rule out an earlier power cut.

**Still open.** After a clean stop, a voter of 0.4.0 answers alike whether or not its machine has booted. So if a bare majority reboots cleanly, an upgraded voter waits for one more, or for `--trust-disk`. Counting such a peer [let an image show deleted rows](image_in_upgrade_shows_deleted_row.md).

**Tests.** In `booting::mixed`: `a_bare_majority_of_upgraded_voters_serves_after_a_power_cut` and `a_booted_voter_serves_if_the_rest_of_a_bare_majority_is_proven_and_not_upgraded`. `known_issue_a_booted_voter_waits_beside_one_that_rebooted_cleanly_and_is_not_upgraded` shows what is open.
