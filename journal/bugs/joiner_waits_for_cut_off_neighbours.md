# A joiner waits for neighbours that cannot hear of its admission

**Found by** a planted bug that its history no longer caught. It is **open**, and 0.5.0 does not have it.

**How it shows.** In the simulator, two nodes of a region are cut off from the fleet, and a joiner beside them reaches everyone. It is admitted within 2 s, and gets its snapshot after 30 s.

**Cause.** A joiner takes only an image that has its own admission. It asks its region first, and waits 10 s each time that a node says "not yet".

**Failed attempt.** Asking that node last from then on changed nothing. Next, let "not yet" say whether the node lacks the admission or is busy, and wait only briefly for the first.

**Its cost to the tests.** The histories of `catch_up_beside_a_branch` used to reach their guards within 15 s. The planted bug `trust-overrules-peers` is now caught only by a unit test. No wait from 0 to 120 s that we tried made its history catch it again.

**Test.** `known_issue_a_joiner_waits_for_neighbours_that_cannot_hear_of_its_admission`.
