# What we take from Corrosion and cr-sqlite, and what we reject

Read: Corrosion at `0d0dd7a6` (August 2026) and cr-sqlite at `891fe9e0` (June 2024). Corrosion ships its own fork of
cr-sqlite as a binary, which we did not read. Paths are inside those projects. No code is borrowed.

## The problem

Corrosion does our job in production: SQLite on every host, writes anywhere, gossip between them. The question was
whether to rebuild its design faster or to change it. Three of our promises decide that: no reader sees part of a
transaction, each origin's writes apply in order, and a deleted row stays deleted after its marker is pruned. Its design
gives none of the three, and each for a reason that tuning cannot reach. Its costs on our workload are in
[baseline.md](baseline.md), and beside today's node in [the figures](past-runs.md).

## Taken

| From | What | Why |
|---|---|---|
| Both | One SQLite file on each node, which users query with ordinary SQL and may open themselves | Reads stay local, and the query engine is not ours to build |
| Both | Ship effects, never statements | `random()`, clocks and subqueries then need no rewriting |
| cr-sqlite | A version for each column, kept beside the user's table | Edits to different columns of a row both survive, and stock SQLite reads the table as declared |
| cr-sqlite | A delete leaves a marker; a changed key is a delete and an insert (`local_writes/after_update.rs`) | Nothing else orders a delete against a late write |
| Corrosion | Refuse at schema time what a merge cannot keep: unique indexes, foreign keys (`corro-types/src/schema.rs`) | A peer's row must never fail to apply |
| Corrosion | Versions that count up for each origin, compared as summaries (`corro-types/src/sync.rs`) | What a peer lacks is arithmetic, with no scan of the data |
| Corrosion | Push for speed, pull for completeness; pass a change on before applying it (`handle_changes`) | A lost push costs time only, and a slow disk delays nobody downstream |
| Corrosion | One writer that applies peers' changes in batches | A commit's cost is shared by all that were waiting |
| Corrosion | The JSON of `/v1/transactions` and `/v1/queries` | Its clients move over unchanged, and one driver measures both |

## Rejected

**The cell as the unit.** A `Change` (`corro-types/src/change.rs`) carries one cell, with its table's name, its key, its
column's name, a 16-byte site id and four counters. To apply a winning cell, `merge_insert` (`changes_vtab_write.rs`)
looks up the key, the causal length and the column's version, writes the value between two statements that toggle a
flag, and writes the clock: at least seven statements, so 21 for a three-column health report. A row also exists between
its cells, which is why `NOT NULL` needs a default. We ship a transaction of row effects, name tables and columns by
permanent ids, stamp it once, and apply a row in one statement.

**A clock row for every cell, for ever.** `create_clock_table` (`bootstrap.rs`) adds four B-trees to each table, and the
clock has a row for each cell whether or not anyone ever edits it. Our side table has at most one entry for a row, and a
missing entry means "older than everything". So entries go at the prune point, live rows' too, and the metadata follows
the recent writes and not the size of the data. This is open to us only because stamps are times that all nodes can
pass; an edit count can never be forgotten.

**Edit counts and causal length.** `did_cid_win` prefers the higher edit count, then the larger value. Five edits on a
node that was cut off beat one later edit elsewhere, and two concurrent updates of the same columns can mix into a row
that nobody wrote. `after_update` also skips a column whose value did not change, so a transaction's columns can lose
separately. We give every column that a transaction assigns that transaction's stamp, so the result is what one SQLite
would hold after running the effects in stamp order. The price: the winner depends on clocks, so a node with a fast clock
wins conflicts that it should lose. [merge-rule.md](merge-rule.md) has the rule.

**Repair from current state.** Corrosion has no log. It serves a version by querying `crsql_changes`
(`corro-agent/src/api/peer/mod.rs`), which lacks the cells overwritten since; cr-sqlite's own comment on the clock table
says that overlapping transactions clobber each other's record. A node that catches up therefore shows parts of
transactions. We keep a log of whole transactions and serve them as written. We lose what their way gives for free, that
a hot cell is sent once however long the gap. Snapshots cover long gaps instead.

**Applying in any order.** Versions apply as they come, so `SyncStateV1` needs, besides each origin's head, its gaps and
the gaps inside partial versions. We hold a transaction back until its origin's previous one is in. A summary is then one
number for each origin, and there is no gap bookkeeping to go wrong. The price is that one lost push delays that origin's
later writes until it is pulled, so repair has to start within milliseconds and not on a timer of seconds.

**Acknowledging before a sync.** Corrosion runs with `synchronous = NORMAL` (`corro-types/src/sqlite.rs`). After a power
cut a node can lose a version that it has already spread, and issue the number again. We sync the log before a write is
acknowledged, sent or readable, and take a fresh origin at each start.

**Pruning by age.** Markers stay for ever, unless the optional reaper (`corro-agent/src/agent/reaper.rs`) removes those
older than a set time. A node away for longer then brings rows back. We prune only what every member has reported to be
past ([sealing.md](sealing.md)). An absent member costs disk until it returns or is retired.

**Broadcast on a tick, to random peers.** Only peers in the nearest ring get a write at once. For the rest, every hop waits
for a 500 ms tick or 64 KiB, and repeats the send for several rounds, within 10 MiB/s
(`corro-agent/src/broadcast/mod.rs`). One tick is ten times our whole allowance above the network's delay. We forward at
once.

**Joining by replay.** There is no snapshot between peers, and a node serves three syncs at a time
(`corro-types/src/agent.rs`). We send pages.

**A schema file on each node.** A peer with the older file cannot apply the newer rows, and nothing can be dropped safely.
Our schema changes are agreed by a majority and spread like any transaction. The price is that a minority cannot change
the schema.

**QUIC with certificates.** We have one fleet secret and two ordered lanes to each peer, which TCP
with Noise gives with nothing to issue or renew. We give up QUIC's independent streams: a lost packet stalls its lane.
[transport.md](transport.md) has the measurements.

## Where they are ahead

Corrosion has years in production and is tested under Antithesis. It needs no agreement between nodes for anything, so it
has no voters to lose, and no member whose absence holds anything back. Each of our prices above is a way to fail that it
does not have, and the simulator has to cover them.
