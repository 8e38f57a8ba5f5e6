# Catching up by snapshot

## The problem

Three hours away are 65M row changes, and copies must match 30 s after healing. A node applies tens of thousands of changes a
second, so replay takes over ten minutes. Something has to move state and not history.

## Pages or rows

`experiments/row-transfer` brings a stale file up to a donor's both ways, over a paced link inside one process, and checks that the
results are equal. *Pages* copies and compresses the whole file, and copies it over the live one. *Rows* sends the cells and markers that the
stale node lacks, and applies them in one transaction, since no reader may see half of one. The files had 4M rows and the gaps were really written.
One run each, in memory, on a machine with a load of 70 to 110.

| Gap | Way | Sent, MB | At 800 Mbit/s | At 100 Mbit/s | The node's writers wait |
|---|---|---|---|---|---|
| 1 min (368,000 changes) | Pages | 415 | 9.5 s | 38 s | 2.6 to 2.7 s |
| | Rows | 4.8 | 2.8 s | 3.8 s | 1.9 to 2.8 s |
| 10 min (3.6M) | Pages | 422 | 10.6 s | 39 s | 2.9 to 3.1 s |
| | Rows | 31 | 19 s | 23 s | 14 to 18 s |
| 3 h (65M) | Pages | 588 | 14 s | 57 s | 4.8 to 5.8 s |
| | Rows | | Stopped after 100 s | Stopped after 60 s | Most of that |

Pages cost the same whatever the gap, and one image serves every asker, empty ones too. Rows win at a minute, but a minute is 17 MB of log, which is pulled
with no wait at all. They also win at ten minutes on a slow link, at the price of a stall five times as long. So rows never go straight into the live file.

Pages do nothing for the merge. When two halves have each made 32M changes, each must still apply millions of its own rows and markers to
the image, and that was 60 of the 92 s that such a reunion took. We had guessed 15 s for it, from 2M rows, and had not counted the 2.7M markers. So a running node with
much of its own now takes [changes](merging.md), which go into a view of its file and not into the live one.

## Who sends to whom

One donor cannot feed fifty nodes: an image of 4M rows is 400 MB, which is 4 s of its link for each, or 13 s across regions. So a receiver keeps
the compressed chunks and passes them on as they come, and a source feeds one node in each region and sends the others there. A
chain, unlike a tree, gives each link a single copy, and its depth costs a millisecond a hop. On a virtual network, 50 nodes in
four regions took one image from one donor, one WAN copy for each region, and under 18 s for the transfer (simulated, with 306 MB images).

The asker does the coordinating for its region, because different askers choose different donors, and no donor sees them all. It
asks its neighbours what they have, and waits behind one that is already fetching or has a lower address. The simulator found that two
askers could still wait for each other through redirections, so a node that has waited 2 s refuses to relay for a lower address.

With 50 empty nodes and six donors on one 32-core machine (1M rows), the byte budget made the last node 0.6 to 2.8 s later. Reads on the
healthy nodes had a p99 of 9 ms with it and 62 ms without, against 1.1 ms usually. Lag p99 was 254 and 1,293 ms with it and 262 ms without, against 144 to 183 ms. That is two runs
with and one without, and all 56 nodes shared the cores, so it mostly shows how fast the receivers took the CPU. It says little about links, and we did not find the cause of the 1,293 ms.
Three more runs were void: the benchmark compared digests of all tables while the promise checker still wrote to its own.

## What we got wrong

- **A snapshot could never be fresh enough.** The engine asked for one whenever a peer's prune point had passed what the node had
  heard. A fleet seals every few seconds and does not wait for a node that is not yet a member, so any image that took over about 10 s was
  out of date on arrival, and so was the next. Now a node that holds anything pulls first, and takes another snapshot only if 3 s bring it no nearer.
- **Low priority starved the donor.** At nice 10, an image that takes 2 s took 30 s on a machine with a load of 260. It is now made at nice 3.
- **The merge began too late.** It read the node's own changes only once the image was whole, on the thread that applied them. Reading now
  overlaps the transfer, on a thread of its own.
- **Memory added up across threads.** A merge has the live file, a read of it and the staged file open, each with up to 48 MiB of recent
  versions, and glibc keeps what each thread frees. It reached 341 MB. Versions that are read from a file now stay in a mapped spool, and
  the allocator is trimmed between the steps.
- **Pulls went ahead of live changes.** The writer's queue took 4 MiB of pulled transactions, about 85,000 rows, and live ones waited behind
  them. Long pulls now get 96 KiB of it. That does not free the live stream altogether. A live update waits for the insert of its row, so once one healthy
  node updates a row from the returning region's backlog, its later writes wait on each peer until that peer has come as far.
- **The line between pulling and a snapshot was too far out.** At 16 MiB plus a fourteenth of the file, a returning node pulled 1.9M changes, which took 36 s.
  It is now a twentieth, which still lets healthy nodes pull three hours of one region (1.1M changes, 28 s).
- **One transaction that could not be applied stopped them all.** The writer skipped it, and the engine waited for it to commit, until its 4 MiB
  allowance was full. The writer now says so, and the engine starts again from what is committed.

## Installing

Other programs hold `data.db` open, so it cannot be renamed away. SQLite's backup call copies the staged pages over it in one WAL
transaction, synced before it is visible. That writes the whole file twice and holds up the node's own writes for as long as the copy
takes, which grows with the data. Writing only the pages that differ would not help after a long gap, since few are equal.

## Finding silent divergence

Two busy nodes never hold the same transactions, so their hashes differ all the time. Comparing only at a common prune point stops
working when an absent member holds pruning back. Instead, a row counts as diverged only when both nodes remember the same stamps for it above
the same prune point, and still differ. That needs no quiet moment and no exchange of ledgers. A node mends only itself.

At first two agreeing peers were enough. But a snapshot copies its donor's faults, and both witnesses came from the node's own region,
which is where such copies are. Counting a donor and its copies as one vote does not work: every node descends from the founder, and
once versions are pruned nobody knows whether a row is older than a copy. So the panel is now wider and spread over regions, and since
no vote can tell two copies of a fault from the truth in a fleet of three, the overwritten row is synced to `mended.sql` first.
