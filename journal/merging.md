# Merging after both sides wrote

## The problem

Two halves that each wrote 32.5M changes took 92 to 96 s to become identical, against a target of 30: 23 s to send a whole file, 60 s to merge
their own rows and 2.7M markers into it, and 5 s to install. A returning region took 37 s, and raised the healthy nodes' p99 lag from 27 to 632 ms.

Figures here are for 4M rows in memory and gaps that were really written. The machine had 32 cores and a load of 70 to 200 from other work, which moved
single runs by up to a half. Runs that say nothing else had 6 or 12 cores set apart.

## What to send

| Image | Compressed | At 240 Mbit/s | The merge begins |
|---|---|---|---|
| Pages, after 64M changes | 540 to 565 MB | 19 s | When all have come |
| Changes of one half, 32.5M | 138 to 148 MB | 5 s | With the first chunk |
| Changes of 64M | 230 MB | 8 s | With the first chunk |

Pages leave 11 s for everything else, so halves need *changes*: for each key with a version that the asker lacks, its stamps and the cells that they wrote.
Three hours touch 5M keys on a side, however many transactions there were.

The donor picks what to leave out, and leaves out a little less than the asker holds. Then one image serves the asker's whole side through the usual chain
of relays, and all of its nodes merge at once. Merging once for a side and handing out the result would add a second transfer and install, about 8 s
inside a region, to save CPU that the others have idle. A node that asks late gets that anyway, since the donor then holds its changes too.

Changes also work from a donor that has missed a seal, which pages do not. A majority often passes one more just after the cut, and would otherwise wait for
the minority to finish first. 14 of 2,000 simulated histories took that path.

Rows that were born and deleted within the gap still send their markers. The other side may hold an older insert of the same key, and a third node the
insert alone. They cost a few bytes and a lookup each.

## How to merge

`experiments/merging` merges one half's file into the other's, and checks that all ways give the same tables. One run each, after a copy of 3 s.

| Way | With versions in a B-tree, and indexes kept up | With versions in sorted runs |
|---|---|---|
| Each remembered effect as a transaction | 53 s | 39 s |
| Each key settled once, on one thread | 43 s | 15 s |
| One thread judges and another writes | 43 s | 9 s |
| **The same, into a fork and not a copy** | | 13 s, and no copy |

In the second column, all but the first way hide a busy table's indexes and build them again from a sort, which takes under 3 s. We take them out of
`sqlite_schema` and put the same rows back. Dropping and creating them would change their order, and with it the planner's choices and the order of
some results.

A *fork* is the private view that slow statements use, laid over a still of the file. It saves the copy of 1.2 GB, but its pages are read by system calls and not from a map, which
loses that time again. We keep it because it holds no read open. The donor's and the judge's reads had made the WAL so long that searching it was a tenth of the node's CPU.

Not built: tables in parallel. SQLite has one writer for a file, so each thread would need a file of its own, and their B-trees would have to be renumbered
into one. Writing SQLite's pages ourselves would also mean computing index expressions and generated columns. Halves met the target without either: 19 s for four nodes on 12 cores,
though about 40 s when cores were short.

## A region

The region lacks 64M changes and has 1.1M of its own.

| It takes | Caught up, s | Cost to a healthy donor |
|---|---|---|
| Changes | 31 and 43, of which 4 to 5 for an install that now takes under 2 | 13 to 25 s of one thread |
| **Pages** | 30 and 37 | Compressing, in idle time |

That is a tie within the noise. Pages win on a small machine, since changes need over 30 s of the receiver's CPU. So a donor sends pages when it is
ahead by over four times as many transactions as the asker is.

The healthy nodes cannot merge a snapshot, or coalesce the backlog into one transaction, without stopping for a second or more. They pull it. The trouble is that a live update waits for
the insert of its row. Hot services are deployed again and again, so a node that is ahead in the backlog builds on it within milliseconds, and its writes then wait on
each peer for as long as that peer is behind. Dropping the wait would show part of a transaction. So the nodes keep in step:

- All take the backlog in stamp order, at 50,000 rows a second. The writer needs about half a core for that.
- The pace starts at 2,000, because nodes hear of the backlog up to a second apart.
- A live write that waits for the backlog lifts the pace until it can go.
- One pull fetches all of the backlog's origins, ahead of need.

With the region's 64M-change snapshot going out beside it, the healthy nodes' p99 lag went from 80 to 285 ms and they had the backlog after 25 s. That is 3.6 times the usual where it
was 23, in another layout of regions, and the target is 1.5. We did not find what the rest comes from. A backlog transaction of 1,000 rows holds the writer for 10 ms, and it
is busiest in the first five seconds, while it builds the filters of its runs.

The pace is fixed, so a node that cannot keep it still falls behind the others, and sees their writes late. On cores that compilers shared, p99 was 3 to 7 s, and with six nodes on six cores 2.5 s. A
slower pace would miss the 30 s. What is left to try is a pace that the slowest node sets, and pushing the backlog through the relays.

## Stranded changes

Keeping 1M stranded changes searched an index for each and then inserted into it. They are now appended, and the index is built at the end. With that and the other changes to snapshots and versions, a retired node
returned in 5.8 and 6.6 s, against 40 and 23 s before (side by side on shared cores, at a load of 110).

## The extra services

One run of the halves ended with 1,452 rows too many in `services`, after two nodes had been added to a saved gap. Either the workload had made them, or the
merge revives deleted rows. A deploy inserts a new id and deletes the one that its node sees, so the count holds only while each service has one owner.

We repeated it with 200,000 rows, a gap of 2M and 2,000 row changes a second. We kept every node's whole log, and compared each node's `services` with
the ids that some transaction inserted and none deleted. In each run all four nodes merged an image of changes under traffic.

| Fleet | Extra rows | Ids deleted | Of those, in the table | Ids lost | Ids deleted by two nodes | `accounted` |
|---|---|---|---|---|---|---|
| 2 nodes wrote the gap, and 4 merged it | 227 | 58,311 | 0 | 0 | 227 | Fails |
| 4 nodes throughout, three seeds | 0 | 55,755 to 56,593 | 0 | 0 | 0 | Passes |

Each extra row was inserted by a deploy in the gap, 108 on one side and 119 on the other, and no transaction deleted it. Just as many ids were deleted once on each side:
a service's new owner, still cut off, replaced the id that the old owner had already replaced. So the merge was right and the benchmark was misused. The first
run's own logs were gone by then.

The benchmark does not refuse this, since it does not record who wrote a gap. Its page says that the nodes must be the same, and such a run fails its checks.

## Wrong guesses

- **That settling each key once would be the gain.** It was a fifth. The rest was the B-tree of versions and the indexes, and a second thread gained nothing until those had gone.
- **That fetching ahead could go through the repair of gaps.** That asks near peers, which by design have no more of the backlog than the asker.
- **That three hours of a region fit under the line for pulling.** They do in the benchmark, whose gap has transactions of 1,000 rows. At the workload's real size we reckon
  65 MB of log against a line of 58, so every healthy node would have taken a snapshot. A running node now pulls up to 85 MB. No run has a gap of such small transactions.
- **That the fork would save time.** It saved CPU elsewhere and disk, and no time.
- **That restarted copies of a fleet show its memory.** They peaked at 216 MB, and the run that had written its own gap at 285. The recent versions were indexed in the live file, the fork
  and the judge, and are now spilled before a merge. No run has written its own gap since.
- **That nodes can be added to a saved gap.** The workload deals services out by the number of nodes, so both sides then replaced the same services; see
  [the extra services](#the-extra-services).
