# After a power cut from which one voter does not return, no decree passes

**This is open.** It was found by independent tests of membership and of recorded histories, each run by a model, and the manual lists it.

**How it shows.** Six of seven voters return. They serve reads and writes, but joins and schema changes wait for the seventh, for an empty directory in its place, or for force.

**Cause.** A voter that has yet to recover its votes counts for another only once every voter has answered.

**Why it stays.** Six voters that have booted look like three intact ones and three old images. Those three may have agreed on a decree with the seventh, which is only cut off.
[The mark](known_rolled_back_disk.md) could cover votes too, but a power cut removes it. Assuming that at most one disk is rolled back would end the wait, and [two at once have forked a fleet](../doubles.md#copies-of-two-voters).

**Test.** `doubles::images::known_issue_a_fleet_that_returns_from_a_power_cut_without_one_voter_cannot_decide` is expected to fail.
