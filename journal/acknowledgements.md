# A reply must speak for what its statement found

## Problem
Directed histories on real processes showed replies that were true only of the node that gave them.

- A strict `DELETE` timed out on one node, which was then lost. Its retry on the only other holder changed nothing, got 200 with no copies,
  and the row came back. The retry's token named that node's last transaction, so it passed on nodes without the delete.
- A write made with `after=TOKEN` waited on its own node and nowhere else. At 2% loss, 27 of 80 children showed before their parents.
- `BEGIN; CREATE TABLE; INSERT; COMMIT` was two commits. Readers saw the empty table 7 times in 10.
- A cut-off node answered 200 to `DROP TABLE IF EXISTS x`, and had `x` after the heal.
- A replay of stranded transfers showed a sum of -10, since it rebuilt transactions from the cells that had survived.

## The token
It must cover all that a node had applied, outlive that node, and later serve reads as well, at thousands a second.

| Option | Size at 900 nodes | Outcome |
|---|---|---|
| An empty transaction that depends on everything, and its stamp | 30 characters | Rejected on reasoning. It costs a sync and 10 KB to every node for each token, and dies with a node that was cut off |
| One time, met by having heard from every member past it | 13 | Rejected on reasoning. One dead member blocks every token |
| The plain version vector | About 14,000, computed | Too long for common header limits |
| Shortened ids with a checksum, and rounded times, in varints | 4,245 | Built first. It missed 4,096, the size of a cookie |
| **The same, packed bit by bit** | **3,634** | Chosen. Making and printing one went from 11 to 28 µs in a debug build; it is 16 µs in a release build |

Any time between an origin's last write and its transaction before means the same, so we send the one with the most trailing zeros. Reports
are left out: a cut-off node's own reports would otherwise make its token unanswerable once it died.

We first meant to widen only the tokens of writes that changed nothing. But `DELETE … WHERE owner = 5` can delete one row and find
three gone, and then its strict reply is as untrue. So only plain inserts keep the short token. Telling updates by key apart would need the
catalog, and most of the workload's statements have subqueries anyway.

A write after a token depends on that token's *write* alone, if it has one. Depending on the whole position would send 10 KB to the fleet
for each write of a client that always passes its last token.

**A wrong guess.** We used the rounded times as dependencies. Two of 1,500 simulated seeds then never converged. A transaction of an
ended origin is taken only if something depends on a time at least as late as its own, and a rounded time is earlier. Dependencies are whole stamps again.

## Rows with DDL
| Option | Outcome |
|---|---|
| The rows follow as an ordinary transaction, and nodes hold the decree back for them | Rejected on reasoning. If the proposer is lost after the vote, no later decree can apply |
| The rows go first and lie dormant | Rejected on reasoning. Their stamp would be held long before they show, and snapshots merge by what is held |
| **The rows are part of the decree** | Chosen. It limits them to 2 MiB, since every vote carries them |

Several nodes may publish one decree, so its rows cannot take the publisher's stamp. They get an origin of their own, which the ledger records as
closed when the decree applies. Snapshots, tokens and pruning then need no special case. The decree is stale if a seal has passed what its
author had settled, which is what the rule for deletes needs. It also waits for the writes that its author had applied, so the author first spreads those.

The price is that these rows are not in series with their own node's writes during the vote. Holding those back would make them wait on other nodes.

## Schema replies that change nothing
Sending an empty change through Paxos would have been the least code. But 900 programs that each run `CREATE TABLE IF NOT EXISTS` at their start
would pass 900 decrees. A read barrier asks the voters once, syncs nothing, and cannot duel. Only a change with an idempotency key is decreed even when
it is empty, since its retry might otherwise do something.

## Retiring and stopping
A seal needs every remaining member's report, so it proves that the fleet has whatever any of them held. A strict write has three holders, and is
therefore lost only if three members go between two seals. That is the rule for `--force`. Counting silent members instead would demand force
always in a fleet of 900. We first checked the count on the asking node; three nodes asked at once all passed. It is now checked for each slot.

## Replaying stranded writes
By the time that a retired node returns, the fleet has usually pruned the versions that would show a conflict. Skipping everything older than the prune
point is safe, and would replay nothing. A table of pruned keys would cost on every node, always. So the node reads its own log, which a
snapshot fills with the donor's last 4 MiB, and skips only what neither that nor the versions can vouch for. In a busy fleet that is still most of it.
