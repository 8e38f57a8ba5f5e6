# Peers could show a migration before its node's earlier write

Found by a model's reading of the code, and then staged on real processes.

**Cause.** Any voter finishes and publishes a decree whose proposer is slow or silent. So its place in the proposer's log orders nothing. It follows only
the writes that it names, and those cannot change once a voter has accepted it.

| Form | How it showed | Fix |
|---|---|---|
| DDL alone, after an acknowledged write | On 4 Mbit/s links a node filled a new column, in a transaction of 12 MB, and then dropped the old one. After 3 s a peer had dropped it, with the new one still empty. It took no fault | The decree names its node's last writes, unless they are sealed |
| A write during the vote on DDL with rows | The node was cut off during the vote, and took a write to another table. It showed only the write, and a peer only the migration | The [fence](known_migration_lost_update.md) holds every write of that node, whatever its table |
| A write during the vote on DDL alone | The same | Every schema change raises the fence |

**Why something must wait.** A node that is cut off during its vote cannot know whether the decree has passed. If it shows a write, the voters must not show the decree without
that write. So either the node takes no write, or the voters wait for the node. We left the last form open at first, since the fence costs every schema change something. Three rules keep that small:

- The fence goes up only once a majority of the voters has answered, and holds the writes that the change follows.
- If the change has not been offered 1.25 s later, the fence comes down and the change begins again, with twice that time.
- A fence holds nothing once the writer has applied its change. Otherwise writes that had queued while an index was built would be refused.

**A regression of the first fix.** A change that waited for a large write was already accepted by its own node's voter. With one voter of three down, no other decree could pass
until that write had spread. The first rule ends this: such a change is never offered, and is refused for certain.

**Cost.** A schema change takes one or two more round trips to the voters and a synced file, and waits for a slow write that is running on its node. That node's writes wait for the vote.
They are refused [if a voter is silent for 2 s](slow_vote_refuses_writes.md), and until it reaches the voters if it is cut off between the offer and the answers. The checker's promise of local answers allows
that refusal, until the node has taken a write again. After a large write, a change waits until most voters hold it: 30 s in the first case above, where it took 0.2 s.

An independent test, run by a model, measured that cost on real processes. With five nodes in three regions, a write on the changing node waited up to 0.5 s. With five of them in four regions changing the schema at once, the 99th percentile
was 1.2 s, where it had been 0.03 s. With no fault, one write in 521 was refused while four nodes changed the schema, and one in 407 on links that the node's own large writes kept full. Those refusals have [since been ended](slow_vote_refuses_writes.md).

**Tests.** In the node's suite, `no_peer_shows_a_schema_change_before_its_nodes_earlier_write`, `no_peer_shows_a_schema_change_before_a_write_that_its_node_took_during_the_vote`
and `a_schema_change_that_waits_for_a_large_write_holds_up_no_write_and_no_other_change`. `a_node_that_is_killed_during_its_vote_refuses_writes_until_it_knows` in the
PostgreSQL suite, and `a_fence_holds_no_write_once_its_migration_is_applied` in the disk's.
