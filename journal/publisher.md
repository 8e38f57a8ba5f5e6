# The log's sync leaves the writer

**In short.** The writer waited for each sync of the log. A busy one now hands its batch to a *publisher* and goes on. Nothing shows or is told before its sync. [Checkpoints](#checkpoints) became cheaper too. **The storm's targets are missed by far:** a wide row still takes 3 KB or more of the disk, and the disk then sets the rate.

## The problem

On a busy disk a sync takes tens of milliseconds, in which the node's only writer did nothing. A probe gained 16 to 44% by overlapping it, even on a quick disk.

## The design

| Part | Choice | Why |
|---|---|---|
| The file | A batch that has ended has all of its frames in the WAL, but for the last one's header | That header makes it a commit, so no reader or recovery finds it. The seal leaves a frame's checksum as it is, so the next batch can chain its frames at once |
| The log | Later records wait in memory, and share the next sync | The files never have two unsynced batches, so the format, the parity and recovery are as they were |
| Who publishes | The writer itself, unless jobs wait or the batch took 1 ms | A hand-over costs two wake-ups, which is much of a calm commit |
| Other work | Waits until the publisher is done | Slow writes, forks and commands then see what they always saw |
| A failure | Discards every later batch, and the directory is opened again | They were built on its pages |

**No flat table of the writer's own.** The probe kept each page's frame in one array that all lanes changed. Here each lane and each waiting batch has a small map, in front of the table of checksums that the file has anyway. A rollback then only drops a map, and two lanes that write one page are caught when the maps are joined.

## Checkpoints

These changes waited as a patch for a while, since they showed [a wrong answer](#what-failed) late. **Every figure for "after" in this entry includes it,** before that fix, and also the new judge of rows. The publisher was not timed without them.

| Change | Why | By itself |
|---|---|---|
| A pass journals exactly as far as it copies, and copies from the writer's notes | SQLite's sort of the WAL's index was 14% of the thread, and fetching frames' headers a tenth. SQLite still does the passes that a read cuts short | The thread fell from 1.5 to 1.0 or 1.1 µs a row |
| The WAL grows with the cost of starting it over, and the writer stops waiting for passes that come no closer | At 200,000 rows a second, 64 MiB last 0.15 s | See the next table. Without long reads the WAL stayed at about 130 MiB |
| The file's sync writes only the WAL's header | It wrote all 128 MiB, of which nothing was needed. `power.rs` now models that | 0.3 KB of a wide row, computed |
| Journals reach 1 GiB each, and the sync takes three quarters of that time | Nine nodes each wrote their file in 4 s, at the same moment | A third fewer syncs, computed. A repair after a power cut may read twice as much, which we did not time |

## Starting the WAL over beside other programs

This was the probe's largest open risk. `experiments/storm/run … readers` offers one writer 300,000 rows a second on 4M rows in memory, beside two processes of stock SQLite. Commit 6f7a847f, and acc114ff with the patch, ran alternately on a quiet AMD EPYC, with no lanes. Figures are thousands of rows a second.

| Other programs | Before | After | The WAL, MiB |
|---|---|---|---|
| None | 177, 203, 201 | 203, 242, 247 | 128 to 156; 128 to 139 |
| Point reads, 100,000 a second | 177, 227, 180 | 224, 236, 218 | 128 to 149; 117 to 133 |
| Reads of 20 ms that always overlap | 129, 154, 154 | 203, and two runs that met the patch's fault | 198 to 395; 826 |
| The same of 200 ms | 80, 98, 104 | 120, 115, 132 | 128 to 257; 678 to 770 |

No finished run had a wrong read. **Proxies' reads cost nothing.** Long reads that overlap cost the writer their length at each start, and lanes cannot change that. One writer did not reach 300,000.

## The storm

`experiments/storm/run … storm` gives nine nodes of three cores 30,000 wide rows a second for 15 s, on 200,000 rows and one disk. It ran in the same turns, with no lanes. It begins while the load is still being written back, so its figures are worse than earlier storms'. The later commit also evaluates statements on clients' threads.

| | Before | After | Target |
|---|---|---|---|
| Small writes' p99, s | 9.8, 9.9, 12.9 | 9.0, 13.3, 6.2 | 0.25 |
| Seconds to take its 454,000 rows | 35, 35, 40 | 27, 31, 24 | 15 |
| MB a second to the disk, in the last 12 s | 359, 399, 469 | 354, 432, 535 | |

The disk reached 100% in every run. If it takes 450 MB a second, it allows nine nodes 1.7 KB a row. We did not count this storm's bytes for a row directly. One node's files gave these parts:

| For a wide row | KB |
|---|---|
| The log | 0.85 |
| Patches: the long value's own page | 0.72 |
| Patches: small changes to leaves, mostly of indexes | 0.45 |
| Patches: leaves that were packed again or split | 0.40 |
| Patches: versions and inner pages | 0.13 |
| The file's sync, for 520 MB and the WAL at each 683 MiB of patches | Up to 1.6, and 0.85 with the patch, computed |

**So 1.5 KB is out of this design's reach.** The log and the patches each hold the row's new bytes, and those two copies alone take 1.6 KB. A narrow row in calm is as before: [most of it is the first change of each block of the file](durability.md#the-floor-that-remains), and we did not measure it again.

| Not built | Bytes a row, computed | Why not |
|---|---|---|
| Compress the patches | 0.7 KB less. zlib's quickest level left 59% | A repair reads the journals many times through a map, and must work on a full disk |
| Journal each page's old bytes once between two syncs of the file, in place of patches | About 2.2 KB in all | A power cut would replay 30 s of the storm |

## What to do first

[A later entry](storm.md#next) has measured some of these, and has another order.

1. **Finish the patch above.** That is done.
2. **Let patches name bytes that the log has.** A long value's page is a slice of its record, which is synced earlier. That saves 0.7 KB, and ties the log's trimming to the journals.
3. **Keep long values out of half-empty pages.** A wide row takes 2.6 KB of the file, since a 2 KB page of an index holds under 500 bytes of a row. Each sync of the file pays for that.
4. **Pack a leaf less often,** by taking free blocks first. That is up to 0.4 KB.
5. **Start the WAL over without the writer's wait,** by copying its uncopied end to its beginning. Older reads could then go on. A kill in that moment must still find a whole log, which we have not solved.
6. Time the publisher by itself, and calm lag and CPU on a quiet machine. A calm commit stays on the writer, and gains a few allocations and locks.

## What failed

**In the patch, a pass copied only a part of its record.** A checkpoint that a read had held went through the list of the record's pages, and dropped those that it passed. The next pass took the rest for the whole, and stock SQLite would have read old pages. Every test passed, and the run beside reads of 20 ms found it. The list now carries its frames, and loses them when anything else touches it.

**A waiting batch's last frame still named the page that an earlier WAL had there.** The writer looked for that page in it, the checksum did not match, and the node opened its directory again. The first tests rewrote every page in each WAL, and so missed it. The first storm found it in seconds.

**We suspected the publisher when `queries_that_always_overlap_do_not_grow_the_wal` saw 167 MiB,** once, on a machine with over five times more work than cores. Its limit is 150. We repeated its steps with longer reads, once each. The WAL follows the reads' length, with or without the publisher, as [its design](disk-use.md#the-wal) intends. We do not know how long that run's reads took.

| Reads of about | 6f7a847f, MiB | With the publisher |
|---|---|---|
| 0.1 s | 51 | 52 |
| 2 s | 191 | 247 |
| 4 s | 412 | 412 |

**The test was at fault.** We repeated its steps on a3abdb46, on three cores. With no added load, reads of 0.2 s gave 53 MiB and reads of 2 s gave 213. Beside twelve busy loops its own reads took 1.7 s and gave 122. So the length of a read decides, and the test left that to the machine. It now shortens any read that would take over a quarter second, and keeps its limit. Reads of over 2 s that always overlap still get no gap until the WAL has 1 GiB.
