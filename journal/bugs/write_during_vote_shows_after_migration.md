# Peers could show a migration before its node's earlier write

Found by a model's reading of the code, and then staged on real processes. Two of its three forms are fixed.

**Cause.** Any voter finishes and publishes a decree whose proposer is slow or silent. So its place in the proposer's log orders nothing. It follows only
the writes that it names, and those cannot change once a voter has accepted it.

| Form | How it showed | State |
|---|---|---|
| DDL alone, after an acknowledged write | On 4 Mbit/s links a node filled a new column, in a transaction of 12 MB, and then dropped the old one. After 3 s a peer had dropped it, with the new one still empty. It took no fault | Fixed. The decree names its node's last writes, unless they are sealed |
| A write during the vote on DDL with rows | The node was cut off during the vote, and took a write to another table. It showed only the write, and a peer only the migration | Fixed. The [fence](known_migration_lost_update.md) holds every write of that node, whatever its table |
| A write during the vote on DDL alone | Peers can show the new schema before the write. No row comes out of order, and the write merges like any that was made under an older schema | Open |

**Why something must wait.** A node that is cut off during its vote cannot know whether the decree has passed. If it shows a write, the voters must not show the decree without
that write. So either the node takes no write, or the voters wait for the node.

**Why the last is open.** The fence would close it. But every schema change would then stop its node's writes for a round of votes, or for a whole partition, to order two requests
that overlap in time.

**Cost.** While a transaction of DDL and rows commits, all writes on its node wait. A node that is cut off during that vote takes none until it reaches the voters. The checker's
promise of local answers now allows that refusal, until the node has taken a write again. A schema change waits until most voters hold its node's earlier writes: 30 s in the case above, where it took 0.2 s.
If they do not get those in time, or lack the room for them, it ends with `unknown_outcome`. Another node can still make the change.

**Tests.** `no_peer_shows_a_schema_change_before_its_nodes_earlier_write` in the node's suite, and `a_node_that_is_killed_during_its_vote_refuses_writes_until_it_knows` in the
PostgreSQL suite. `known_issue_that_a_write_during_a_vote_on_ddl_alone_may_show_after_it` in the disk's is expected to fail.
