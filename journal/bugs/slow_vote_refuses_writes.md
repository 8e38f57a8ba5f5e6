# With no fault, a slow vote made its node refuse plain writes

**Found by** an independent test of the [fence around schema changes](write_during_vote_shows_after_migration.md), run by a model.

**How it showed.** About one write in 500 got `no_majority` while several nodes changed the schema at once, or while the node's own large writes filled its links.
And a node that was cut off during its vote refused every write, while `/v1/health` gave 200.

**Cause.** A write was refused once it had waited 2 s, whatever the reason. Health did not look at the fence.

**Fix.** While a vote holds writes, the node calls the voters three times a second. The 2 s run from when all of them had last answered. So a vote that is only slow refuses nothing.
Once a voter has been silent for that long, the node has restarted, or a try to learn an unknown outcome has failed, answers no longer count. The outcome may then be far off, and a quick refusal serves clients better.

Health says that a node answers and takes writes, and a node with failed storage fails it although it still reads. So it now fails after 10 s of such a stall, and status warns. A node that is merely cut off stays healthy.

**A mistake on the way.** The first fix ignored a write's own `timeout`, so one that asked for 1 s waited 17. An independent attempt to break it, run by a model, saw that.
Such a write is refused after 2 s again, as `a_write_with_a_short_timeout_does_not_sit_out_a_slow_vote` shows.

**What was set aside.** Letting writes to other tables pass, or all writes during DDL without rows, as the second release did. That brings back the wrong order, and no variant avoids it.
A node that is cut off after its offer cannot tell whether the change has passed, and the voters cannot tell whether it has applied the change.
So either its writes wait for the voters, or every later decree waits for that node. Raising the fence only for the vote's last round would about halve the wait, but widens the gap in which others outbid the offer.

**Cost.** Writes wait for as long as a sound vote takes, up to their own `timeout`. A proxy that goes by health stops reading from a node whose vote has stalled.

**What is left.** The wait: 1.2 s at the 99th percentile while four nodes change the schema. A link that is so jammed that a voter's answer takes 2 s looks like a fault.
The checker's `local` now allows a refusal only after some fault. It cannot go back to allowing it only for changes with rows.

**Tests.** In the node's suite, `no_write_is_refused_for_a_vote_that_is_only_slow` and `a_node_that_is_cut_off_during_its_vote_refuses_writes_and_then_fails_health`.
`known_issue_that_a_write_to_another_table_waits_for_its_nodes_schema_change` is expected to fail.
