# A write made during its node's vote may show after that migration (open)

Found by a model's reading of the code.

**How it shows.** A node proposes a migration, and during the vote acknowledges a write to another table. If the node then falls silent, a voter finishes
and publishes the decree. Peers can show the migration before the write, though the node applied them the other way round. Nothing is lost, and the copies converge.

**Cause.** A decree depends only on the writes that its node held when it was proposed, and its value cannot change once a voter has accepted it.

**Why it is open.** The only fix in sight is to hold every write of that node during every vote, to any table. A node that was cut off then would take no
write at all until it reached the voters. The two requests overlap in time, so no client has been told that the write came first.

**Test.** `known_issue_that_a_write_during_its_nodes_vote_may_show_after_the_migration` in the disk's suite, which is expected to fail.
