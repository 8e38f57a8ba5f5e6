# Voters never served after a power cut during an upgrade

**Found by** an independent test, run by a model.

**How it showed.** In a fleet of format 4, seven voters lost power while two other members ran on. Four returned, and the slower ones gave 503 for good.

**Cause.** Before format 5, a peer counted as booted only until it was proven. The running members proved the first voters at once.

**Fix.** A node says whether it has booted in every format, in two bytes at the end of its reply to a starting node. Version 0.4.0 ignores them.

**A second fix.** A proven peer of 0.4.0 still did not count. We had thought that it says nothing of a boot. But each of its answers as a voter says whether its run followed a power cut, and whether it has since recovered its votes. A starting node now asks for such an answer, with a question that changes no vote. Those two flags [were not enough](image_counts_an_earlier_power_cut.md) to rule out an earlier power cut.

**The last fix.** After a clean stop, a voter of 0.4.0 answers alike whether or not its machine has booted. So if a bare majority rebooted cleanly, an upgraded voter waited for one more, or for `--trust-disk`. Counting such a peer [let an image show deleted rows](image_in_upgrade_shows_deleted_row.md). Meshrow now [no longer runs beside 0.4.0](../old-releases.md), so every peer says whether it has booted, and the second fix is deleted.

**Test.** `a_fleet_of_the_previous_release_serves_after_boots_and_power_cuts_throughout_its_upgrade`, in `crates/meshrow/tests/upgrade/rolling.rs`.
