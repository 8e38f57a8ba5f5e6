# Sending a large transaction before its commit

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

In single runs on a busy machine, the update was everywhere in 8.2 s against 11.7, and a delete of a million rows in 9.2 s against 13.2.

## What is left

1. The origin's own time is now most of the whole. Its query and its merge could overlap, given a third core, and the preview could leave as the query makes it. Both need effects that come in the order of their keys.
2. A merge takes 3 µs for a row that bare SQLite updates in 1.6. It finds, decodes and balances for each row, where sorted rows could rebuild a leaf at a time.
3. A peer merges one preview at a time, and is not told of one that its origin has given up. It keeps that for 45 s.
4. The traffic simulator has no previews, so nothing here is measured beyond three nodes.
