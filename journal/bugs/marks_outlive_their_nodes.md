# The marks of removed nodes stay in `/dev/shm`

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A machine that had run test fleets for hours had 30,000 entries there, of 55 MB in all. Each member leaves one page and two links.

**Cause.** A [mark](known_rolled_back_disk.md) must outlive both its process and its directory, since it is what shows that a directory [came back old](old_directory_returns_and_answers_stale.md). Once a node is removed, nothing runs on its machine to delete it.

**Not fixed.** Another node could delete marks by age, or those whose directories are gone. But an unmounted disk looks the same, and would lose its guard. A node that cannot write its mark only waits for peers at each start.

**Test.** `known_issue_that_the_mark_of_a_removed_node_stays_until_its_machine_boots` is expected to fail.
