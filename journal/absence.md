# A member that is away for a week

**In short.** While one member is away, no tombstone can be pruned, and a week leaves 300 million of them. None can be dropped safely, so we store old ones in about half the bytes. A tenth of a week cost a node 10 to 19% more CPU. By computation, a whole week takes 7 GB.

## The problem

Among 900 machines one is always away, and pruning waits for it. The workload deletes about 490 rows a second, so a week leaves 300M tombstones beside 4M rows. Live rows' versions are bounded by the rows.

## What can be dropped

Nothing, under the present promise. The absent member has never seen most of those keys, since they were inserted and deleted after it left. But it can still insert any of them, and that insert must lose. So every key must be remembered. A filter would not do, because a false match would drop a sound insert.

## How compactly

We made 30M tombstones, a tenth of a week's, in the shape of deploys: three for each service, from 900 origins, with times spread over a week. The command is `apply FILE --rows 1000000 --tombstones 30000000`, with and without `--unpacked`.

| | Plain | Packed |
|---|---|---|
| Bytes for a tombstone in the largest run | 38.4 | 20.6 |
| The file, of which 195 MB are rows | 1,501 MB | 1,024 MB |
| The same under `zstd -1`, which is about a snapshot | 687 MB | 535 MB |
| A week, computed | 12.6 GB | 7 GB |

Only runs of over 240 MiB are packed, which here held three quarters of the tombstones. A merge after a few hours reads none, so it pays nothing.

An entry's origin and era now come from a list, and a row that was deleted with its neighbour has no versions of its own. About 13 of the remaining bytes are the key. The floor is about 8, computed from the keys' and stamps' entropy. Compressing whole blocks would come near that, but each local update reads a block of every run, and would have to unpack it. We did not build that.

## CPU

The store alone applied 180 s of the workload, after 240 s to fill its queue. The three files ran at the same time on a busy machine, with three seeds.

| | Pruned as usual | 30M plain | 30M packed |
|---|---|---|---|
| CPU for a row, µs | 10.7, 9.6, 9.2 | 14.5, 11.4, 15.1 | 13.7, 10.6, 14.3 |
| p99 of a batch of 5 ms, in ms | 1.1, 0.8, 0.8 | 2.0, 1.6, 2.0 | 1.8, 1.3, 1.8 |
| Heap, MB, with the run's own traffic | 253 to 257 | 333 to 343 | 328 to 331 |

That is 1 to 5 µs on the 59 that a node spends for a peer's row, and 1 ms of lag. A whole week would add two or three runs that are too large for a filter, and each costs an insert or delete one more block.

### A third of a week

We later made 102M tombstones in the same way, which took 33 minutes of CPU. The store then applied 120 s of the workload, after as much again, on three seeds. Both files were on a disk and cached, on a busy machine.

| | Pruned as usual | 102M packed |
|---|---|---|
| CPU for a row, µs | 10.5, 12.1, 12.6 | 17.4, 17.9, 18.7 |
| p99 of a batch, ms | 4.8, 1.3, 1.5 | 9.3, 2.5, 2.6 |
| Heap, MB | 174 to 203 | 254 to 278 |
| The file, MB | 232 to 292 | 2,620 to 2,666 |

That is 6 µs on the 46 to 59 that a whole node spends for a peer's row, and 23 bytes a tombstone.

## Tokens

No run is closed while a member is away, and a token had 4 characters for each. So 900 nodes that restart daily would pass the PostgreSQL port's 30,000 bytes in about a week. A token now leaves out a run if a later one of that member has written, and its start follows all of the earlier. In a test, 49 restarts add at most two characters. Members that join still add four each.

## Whole nodes

`experiments/absence/run` made the same 30M tombstones in a real fleet of three with 400,000 rows, while one member was stopped. A whole fleet ran beside it, at commit 275a69ae, with data in memory. These are three pairs of 40 s on a very busy machine.

| | Whole | One away |
|---|---|---|
| CPU for a peer's row, µs | 30.5, 31.0, 31.9 | 33.4, 35.8, 38.0 |
| CPU for the origin's row, µs | 71, 74, 75 | 82, 88, 89 |
| Excess, p50, ms | 7.4, 6.9, 6.3 | 10.9, 9.1, 10.2 |
| Excess, p99, ms | 111, 175, 26 | 296, 82, 172 |
| Memory, MB | 99 to 106 | 177 to 195 |
| `data.db`, MB | 91 | 853 |

So a tenth of a week costs 1.10 to 1.19 times the CPU, and 1.3 to 1.6 times the median excess. The p99 is the machine's. A pair before those, at a load of 150, had seconds of lag in both fleets and 1.5 times the CPU. A node that had missed all 60M changes caught up in 21 s.

## What is left

- A whole week has not been run, and would probably pass 1.2 times the CPU.
- The time to join was not measured. The snapshot would be about 4 GB where it is 0.4, so expect a join to take ten times as long.
- All of this was in memory. If 7 GB of runs do not fit there, the writer waits for the disk about a thousand times a second.
- A merge of two files with packed runs has not been timed.
