# Sending a large transaction before its commit

**In short.** An update of a million rows was applied on its origin, then sent, and then applied on each peer, one step after another. The origin now sends the rows before it commits, so peers work while it does. The update reached every node in 7.5 s in place of 11.

## The problem

An update of a million rows went through four steps in a row. On three nodes with two cores and 4M rows, they took:

| Step | Seconds |
|---|---|
| The statement, as a query | 2.1 |
| The origin's fork: merging; following the log and writing ahead | 3.1; 0.8 |
| 33 MB over the links | 1.9 to 2.3 |
| A peer's fork | 3.4 |

The origin's later writes wait behind the last two. We traced other origins' lag to that backlog too. When a peer shows it, its own writes soon depend on rows from it, and on the next peer
they wait until all of it is applied. With 5.6 s of backlog, that took 200 to 400 ms.

## Options

| Option | Verdict |
|---|---|
| Commit to the log first, and merge on the origin as a peer does | By reasoning: the origin's later writes must show after it there too, so they would wait |
| Give large writes an origin of their own | By reasoning: seals, tokens and the promise of order all count on one origin for each run |
| Make the merge quicker | Its profile is flat: no function but `memmove` has 4%. It would help this design as much |
| Send the effects early, and the whole transaction again | By reasoning: twice the bytes, and the link's time after the commit |
| **Send the effects early, and then only how the transaction differs** | Chosen |
| Also hold the commit until peers are ready | Not built. It would end the backlog, but a write would wait for other nodes |

## The design

The *preview* is a transaction with a version that no real one has, so fragments, staging and [swarms](swarm.md) carry it unchanged. It is compressed, which took about 0.5 s off its way.
The *recipe* lists stretches of the preview's bytes, with the new ones between them, and a hash. Neither is logged, and a node that lacks either fetches the transaction a second later.

A peer merges the preview on a fork under the [placeholder stamp](large-work.md#the-stamp), which beats every other. On the origin that is right, since the real stamp comes last. On a peer it is not: a
concurrent write may be later. We first meant to find and redo the rows of such writes. It is simpler to let the fork follow nothing until it has its stamp, and to drop it if it began with a later write.

Peers do not take the origin's word for which rows differ. They read both runs of effects side by side, restore each row on which those disagree from the live file, and merge its real effects. So a wrong
guess costs only time. One guess is that inserts and deletes knew of no tombstone, which the origin finds out only in its own merge. A transaction that deletes rows and inserts them again gets no preview for that reason.

## Results

93108e8 and 83e0586 ran alternately on three new seeds, without link-time optimisation and with their files in memory. They had twelve cores at a high priority, on a machine whose load was about 100.
The later commit also has other work on merging.

```sh
meshrow bench bad-hour --nodes 3 --regions 3 --rows 4M --node-cores 2,3,2 --load-sorted --keep keep --binary PROGRAM --digests --settle 100 --phase-secs 3 \
  --phases calm,burst,backfill,delete --peak-rate 150k --observe fra,iad,sin --read-nodes 1 --read-rate 20k --seed 8811   # and 8812, 8813
```

| A million rows | Update: before | After | Delete: before | After | Target |
|---|---|---|---|---|---|
| Acknowledged, s | 5.5, 5.2, 5.4 | 5.3, 4.9, 5.3 | 7.0, 5.6, 6.2 | 6.0, 6.5, 5.3 | |
| Readable everywhere, s | 12.0, 10.4, 11.5 | **7.6, 7.2, 7.6** | 15.2, 12.2, 14.6 | 8.2, **8.4, 9.1** | 3.5; 8.2 |
| Its origin's later writes, p99 lag, s | 6.6, 5.2, 6.1 | 2.3, 2.3, 2.3 | 8.3, 6.7, 8.3 | 2.3, 1.9, 3.8 | |
| Other small writes' p99 lag, ms | 216, 157, 203 | 180, 126, 139 | 338, 257, 403 | 124, 121, 128 | 250 |
| Their longest, of which the network takes up to 112 | 526, 424, 373 | **325, 269, 271** | 533, 515, 653 | 195, 170, 244 | 150 beyond the network |
| Longest acknowledgement, ms | 93, 54, 43 | **157**, 126, 95 | 46, 69, 66 | 68, 43, 63 | 150 |
| Reads' p99, ms | 5.2, 2.0, 4.2 | **3.8, 2.5, 51** | 5.8, 5.2, 46 | **3.8, 2.9, 18** | 2 |

Bare SQLite took 1.3 and 3.7 s. Two things got worse. Memory rose from 187–211 to 205–220 MB. And the longest acknowledgement beside the update doubled, which we have not traced. Only the update
has rows to do again, we thought, so we suspected its last round. [That was wrong](short-of-cores.md#the-longest-acknowledgement-beside-a-backfill).

Previews alone, uncompressed and in one run each, took the update from 11.7 to 8.5 s and the delete from 13.2 to 10.0.

### At 40M rows

The workload's 40M rows took three nodes 413 s to load, and we did not get to run the bad hour on them. In its place, three nodes in one region had one table of 40M short rows, and small writes on two of them.
This is one run, at ordinary priority on that busy machine.

| Beside | Acknowledged; everywhere, s | Longest wait on its node; on a peer, ms |
|---|---|---|
| An update of a million rows | 3.2; 5.2 | 113; 22 |
| A delete of as many | 3.9; 9.8 | **201**; 22 |
| An index on all of them | 70; 70 | 109; **165** |

## What is left

1. The origin's own time is now most of the whole. Its query and its merge could overlap, given a third core, and the preview could leave as the query makes it. Both need effects that come in the order of their keys.
2. A merge takes 3 µs for a row that bare SQLite updates in 1.6. It finds, decodes and balances for each row, where sorted rows could rebuild a leaf at a time.
3. A peer merges one preview at a time, and is not told of one that its origin has given up. It keeps that for 45 s.
4. The traffic simulator has no previews, so nothing here is measured beyond three nodes.
