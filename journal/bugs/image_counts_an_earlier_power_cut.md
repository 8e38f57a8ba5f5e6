# An image took an earlier power cut for its own

**Found by** an independent test, run by a model.

**How it showed.** During an upgrade, two voters of 0.4.0 lost power, returned, served, and were then cut off. An upgraded voter deleted a row, booted from an old image beside those two, and showed the row.

**Cause.** [A fix](power_cut_in_upgrade_strands_voters.md) took a voter that had yet to recover its votes for one that had just lost power. But a voter can stay so for as long as another is missing.

**Fix.** Such a voter counts only if its run has never been fresh, which is what an upgraded peer goes by. It shows that by answering while it starts, or by the staleness that it reports. The question about the power cut comes afterwards, so that its answer cannot be from an earlier run.

**Cost.** A voter of 0.4.0 that already serves but is not proven reports no staleness, and so does not count. An upgraded voter that boots beside it waits for one more voter, or for `--trust-disk`.

**Test.** `booting::mixed::an_image_waits_beside_voters_that_are_not_upgraded_and_have_been_fresh_since_their_power_cut`.
