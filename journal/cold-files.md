# A file that is larger than memory

## The problem

The next fleet has files of 30 GB. A node with a file of seven times its memory fell behind 6,000 row changes a second on uniform keys, by seconds and without end. Samples of the writer's stack showed why: it took almost two faults for each row, one at a time. An inner page of a table holds whole rows, so the lowest inner level is as cold as the leaves.

**The roofline.** Two reads a row are 12,000 a second. The disk gave one reader 6,000 to 18,000, and sixteen readers 60,000 to 80,000. So a writer that waits for each page has no slack, and one that overlaps them has five times enough.

## The design

| Part | Choice | Why |
|---|---|---|
| Reading ahead | The editor already takes 32 keys down their trees together, for the processor's cache. It now first does so for the disk: each round asks for every key's next page, and only then looks at any | It needs no thread and no second copy of the search. Indexes and lanes get it too, as they share that window |
| When | While the process has lately missed four pages in 10 ms | A look at a page costs a system call, which a cached file should not pay. Pages that were asked for count as misses, or success would turn it off |
| Scans | The scrub, snapshots and forks note which pages the cache lacked, and give just those back 8 MiB later | To drop all that they read would also drop the pages that other programs use. A file that fits is left in the cache, since the scrub warms it after a boot |
| Changed pages | A thread starts their writing a slice at a time | The kernel wrote 130 MB at once when it ran short, and both the log's syncs and the writer's reads waited |

Not built:

- **Threads that read a batch's keys before the writer gets it.** They would need their own view of the trees, and overlap with the writer's CPU is all that they add.
- **`O_DIRECT` for scans.** On ext4 it takes a lock that checkpoints need, and it writes changed pages first.

## Figures

One node of three had a memory cgroup of 512 MB and a file of 3.6 GB. The others took 6,000 row changes a second on uniform keys for 30 s. All three and the load shared three cores, on a machine and a disk that were busy with builds, with no LTO. The runs were not alternated.

| | Lag p50; p99, ms | Its own writes' p99, ms |
|---|---|---|
| a3abdb46 | 15,280; 25,783 | 4,902 |
| Reading ahead, and scans | 23; 589, then 179; 1,424, then 39; 464 | 362, 829, 322 |
| With the steady writes too | 24; 1,787 | 542 |

In the last run the writer no longer waited for the kernel to free memory, as it had for 4% of the time. Its tail came while the shared disk was slow to flush.

One more run of that design had eight cores to itself, and a less busy disk. Lag was 8 ms at p50, **311 at p99** and 504 at most, and its own writes took 135 at p99. So the node keeps up, and the target of 250 ms is still missed. No run was on a quiet disk, or beside 0.5.0.

## What remains

- **A node's own statements still wait for each page.** They are small beside peers' lots, but a cold node could take only a few thousand own rows a second.
- **Spilled versions are not read ahead.** An update seldom needs them.
- **The map is advised as random,** and since Linux 6.3 the kernel then ignores which of its pages are used. A busy page is protected only once it has been dropped and read again. That is from memory of the kernel's source, and we did not measure it.
