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

At first these rows were not in series with their own node's writes during the vote, since holding those back makes them wait on other nodes.
That lost acknowledged updates: a backfill overwrote whatever came between its draft and its stamp, and was overwritten by whatever came after.

| Option | Outcome |
|---|---|
| Let the write win, and draft again | Rejected on reasoning. A decree cannot be withdrawn once a voter has it |
| Hold every write of the node | Rejected on reasoning. `CREATE TABLE` with a first row would stop unrelated writes for a round of votes |
| Hold writes whose effects meet the migration's rows | Rejected on reasoning. It misses rows that the migration only read, and each held write must be undone |
| **Hold writes that name a table which its statements name** | Chosen. It needs only the lexer, and only while a fence is up. PostgreSQL's migrations lock as much |

That let a write to another table [show out of order](bugs/write_during_vote_shows_after_migration.md), so every write is now held.

The node first asks the voters for their latest decree, so one that is cut off raises no fence.

This wait is the one place where promise 10 gives way, so we looked for a way out once more, and found none. Once a voter has the decree, its rows can be
neither withdrawn nor made again. A write to the same rows that is acknowledged before the outcome is known then cannot be put in series with them, in either order.
So the node must lose an acknowledged update, wait, or refuse. The project's requirements put an acknowledged write before availability. Refusing would fail clients that never retry,
to spare them a wait of one round of votes. Making the decree count only once its author confirms it moves the problem: if the author is lost, another decree must cancel
it, and that can race a confirmation which some nodes have already shown.

## Schema replies that change nothing
Sending an empty change through Paxos would have been the least code. But 900 programs that each run `CREATE TABLE IF NOT EXISTS` at their start
would pass 900 decrees. A read barrier asks the voters once, syncs nothing, and cannot duel. Only a change with an idempotency key is decreed even when
it is empty, since its retry might otherwise do something.

## Retiring and stopping
A strict write has three holders, so it is stranded only if all three are retired before the fleet has it. Counting silent members would demand
force always in a fleet of 900. We first checked on the asking node; three nodes asked at once all passed. It is now checked for each slot.

The first rule allowed two retirements between seals. It had two faults. Retirements at the end of a grace skipped it, and stranded a strict write
whose three holders had started on empty mount points. And one absent member stops all seals, so a large fleet would have needed force for
nearly every retirement, which teaches operators to ignore it.

The rule now asks who could have been running together. A report after another member left proves that the fleet has any strict write which the
two shared (`ledger/retirement.rs` has the argument), and members report soon after each departure. That costs one report from each member. With a random delay of up to a second, a script that wiped
four nodes in turn outran the reports, so small fleets report at once.

Three disks that are wiped at once still need force before pruning goes on. No rule can avoid that. To the rest of the fleet they look exactly
like three nodes that were cut off, acknowledged a strict write, and came back on empty mount points. Markers cost disk space and the write cannot be
made again, so the write wins. The other way out, a majority for every strict write, would stop strict writes in a region that is cut off.

## Replaying stranded writes
By the time that a retired node returns, the fleet has usually pruned the versions that would show a conflict. Skipping everything older than the prune
point is safe, and would replay nothing. A table of pruned keys would cost on every node, always. So the node reads its own log, which a
snapshot fills with the donor's last 4 MiB, and skips only what neither that nor the versions can vouch for. In a busy fleet that is still most of it.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Tokens

A *token* lets a client read its own writes on another node. The reply to a write or a query has one. Pass it to any node as `?after=TOKEN`, and that node first waits until it holds all that the token covers.

| The token of a transaction that | Covers |
|---|---|
| Only inserted rows that it spelt out | That write |
| Changed rows in any other way | That write, and every row change that its node had applied, since it may have read any of them |
| Changed nothing | Every row change that its node had applied, and its schema |
| Changed only the schema | That schema |
| Was a query | Every row change that its node had applied when it ended, and its schema |

A write can be made with `after=TOKEN` too. No node then shows it before the token's write. If the token is not a write's, no node shows it before all that the token covers.

A token names writes, and not the node that gave it. So it still works once that node is gone, as long as those writes survive. It expires after 16,384 further restarts in the fleet, and is then refused with `token_expired`.
A node whose storage has failed still answers queries, but gives no token. HTTP has the sizes and costs.

### The size of a token

Treat a token as opaque text, safe in a URL. One for plain inserts has 30 characters. Any other also lists each node that has written
since the last seal, in about 4 characters each:

| Nodes that write | Characters | To make and print | To read and check |
|---|---|---|---|
| 3 | 51 | 0.3 µs | 0.2 µs |
| 50 | 215 | 1.2 µs | 1.7 µs |
| 900 | 3,635 | 16 µs | 31 µs |
| 2,000 | 7,671 | 35 µs | 75 µs |

While an absent member holds seals back, that includes the members that have left since, and a node's earlier runs if its disk was rolled back.
These are the least of 2,000 tries on a simulated fleet state, with 1,500 transactions a second spread over all nodes, from
`cargo test --release -p meshrow-core measure_positions -- --ignored --nocapture`. A write that changes nothing writes nothing to disk and
sends nothing, unless it is strict or has a key. A strict write sends the list, at three quarters of that size, to each peer that it asks.
A write made after a token that names no write carries about 11 bytes for each listed node to the whole fleet.

### Retries

Send an `Idempotency-Key` header to make a retry on the same node safe, across a restart too. A repeat of a committed write
does not run again: it gets the first reply's results and token, and if it is strict it waits for peers again. The same key
with other statements gets 409. A write that was refused does not use up its key. The repeat of a write that has since been
stranded gets 409 until that is replayed. One that was read from a damaged file gets 409 even then, since a part of it may be missing.

A node remembers its latest 200,000 keys, of 1 to 255 bytes each, through snapshots and rebuilds too. Other nodes do not know them, nor does one that starts from its backup. A
reply is in the same log record as its transaction, so the two survive or fail together. Of the replies over 512 bytes it keeps
only the latest 32 MiB. A repeat of an older one still does not run, and its token may cover more than the first. If the results
themselves were that large, it gets 409, which says that it was committed, with its `token`.

If a node's disk is rolled back and it stays the member, it learns its later keys with the writes that it fetches from peers. A repeat
then gets 409, which says that it was committed. If their logs no longer reach back to its image, it takes a snapshot, and learns those of its keys that are among the whole fleet's latest 1,000,000. A cloned directory knows the keys that it was cloned with.
