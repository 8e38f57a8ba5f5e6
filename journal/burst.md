# Small writes in a burst, on disk

**In short.** In a burst of 60,000 rows a second, small writes arrived 2 s late. We blamed the disk, but the cause was that reads left the writer too little CPU. Making reads and row changes cheaper brought the p99 lag to about 150 ms.

## The problem

In a burst of 60,000 rows a second, small writes' p99 lag was 2 s on disk and 200 ms in memory. We took the disk for the cause. **That was wrong.** The run in memory also had few reads.

We sampled each thread's system call and its time on the run queue, on a quiet machine with six nodes on one disk. Shares are of one core, over three runs with 1M rows.

| In the burst | The node that answers 20,000 reads a second, on three cores | Another, on two |
|---|---|---|
| Threads for clients run | 236 to 238% | 19 to 21% |
| The writer runs | 21 to 31% | 55 to 58% |
| It waits for a core | 66 to 76% | 13 to 16% |
| It waits for the disk | 2 to 3% | 21 to 24% |

A dozen threads of reads left that one writer half of what it needed. One slow member [slows nobody](fair-by-cost.md), so it fell behind, and it was a third of the observers.
The other writer's waits for the disk are group commit's: its batches grow when it has more to do. So the cure was less CPU, for reads and for applying.

## The result

`meshrow bench bad-hour --nodes 6 --regions 3 --rows 4M --load-sorted --node-cores 2,3,2 --phases burst,death --phase-secs 4 --observe fra,iad,sin --read-nodes 1 --read-rate 20k`
ran alternately on 32 quiet AMD EPYC cores and one disk, with the seeds 5520 to 5522. "After" also has that day's cheaper reads and own rows. The changes below did not cure the lag by themselves:
with 1M rows it was 1,796, 2,237 and 2,885 ms, against 4,365, 1,405 and 1,626.

| | Commit 9c001b5e | After |
|---|---|---|
| Small writes' p99 lag in the burst, ms | 1,735, 1,214, 435 | 146, 156, 153 |
| As a node dies in one | 1,358, 1,045, 667 | 139, 137, 140 |
| Longest acknowledgement in either, ms | 257, 77, 178 | 87, 94, 86 |
| The burst's 4 s of writes took, s | 6.0, 5.6, 4.9 | 4.1, 4.1, 4.2 |
| The reading node's writer ran | 33, 37, 43% | 57, 59, 56% |

The bursts were too short to fill the page journal, so they include no sync of the file. That node's writer is still idle for only 1% of the time.

## Where a row's time goes

A sorted row took 27,700 instructions on the writer, by `callgrind`. We had expected it to wait for memory, but most of it is work: searching pages was 20%, their checksums 10%, and coding effects 8%.
The limit is about 1.5 µs for four cold pages (the leaf, its parent, the frame, and the frame again), and the editor's probe reached 1.4 to 1.9.

| Change | What it gains by itself |
|---|---|
| A checkpoint copies only the changed words, through the map | In a probe on ext4, 0.1 µs a page against 1.15, but 2.1 against 1.4 for the first write after a writeback. The checkpoint's thread: 3.1 → 2.5 µs a row flat out, and 2.8 → 2.3 at 60,000 rows a second (one run each, side by side, with the next two) |
| The WAL starts over only after 100 times as long as that last took, within 4 s and 64 MB, unless a long read is open | Not timed apart. It bounds the writer's share of checkpoints, which is mostly a sync of the journal. Passes still come every 6,000 frames, so reads search no more |
| A cut of the log waits for the next pass, and does not sync the WAL | Not timed. It spares a write of the whole WAL every few seconds of a burst |
| Searches compare 16 bytes of the first value before they parse a record, and prefetching is unrolled | 27,700 → 25,000 instructions a row. The search's own fell from 5,460 to 3,040 |
| Lots are sorted from 1 KB, not 16; checksums' entries and versions' slots are fetched ahead | **No gain in CPU that we could see:** 9.2 µs on the writer without, 9.5 and 9.7 with, at 50,000 rows a second. Lag's p99 was 32 and 29 ms against 60. One run, on a very busy machine |
| The checkpoint checks a hash of the changed words, and does not read the whole frame | Not timed apart. With the first row, that thread took 15 to 16% of a core in the burst above, against 19 to 24% for fewer rows a second |

All but the last took a peer's row from 11.1, 10.2 and 11.2 µs to 9.0, 9.5 and 9.9, flat out on whole nodes with 1M rows, alternately on the quiet machine. The target is 8.

Words that were changed in frames which the file already has need no second copy. But a checkpoint that is under way may yet write an older frame, after a page has changed and changed back. So only a
record made between checkpoints leaves them out.

Our first limit for the WAL was 96 MB, whatever reads were open. On a starved machine, overlapping queries then grew it to 273 MB, where their test allows 150.

## Not built

| Idea | Why not |
|---|---|
| Apply the next batch while the log syncs | A saturated writer waited 12 to 14% of its time on a busy disk. But it needs two open batches in the pager, the checksums and the versions, and it gives a node that lacks cores nothing |
| Log peers' transactions before merging them | One that cannot be applied would have to be taken out of a synced log |
| Slow heavy clients for the slowest member | Among 900 nodes some member is always slow |
| Larger pages for wide rows | A wide row took 67 µs, with about five indexes, and the profile is that of narrow rows: searching and checking pages. Larger ones cost more to check. The file is 2.5 times the rows, since each takes a whole overflow page |

## Disk writes

We could not reproduce the rise from 2.5 to 2.8 KB a row. Side by side, the third release wrote 0.83 and 1.34 KB, and 9c001b5e 0.94 and 1.24. The writer's part followed its count of commits, since each
dirties a block of the log and one of parity. So we guessed at a rise in commits a second.

**That guess was wrong.** We later counted each thread's writes at 6,000 rows a second, for 7 s on 1M rows, twice for each program. These are MB a second.

| | 0.3.0 | 1135f295 | Why |
|---|---|---|---|
| Checkpoints | 10.2 to 10.7 | 9.5 to 10.6 | Mostly the first change of each block of the file |
| The writer of a node that only applies | 4.1, 4.7 | 4.6, 6.5 | The log's two blocks for each commit, and the WAL's length, once |
| History, on an origin | None | 0.46 | 77 bytes for each of the fleet's rows |

In the second pair the WAL ended at 13 MB on all four of 0.3.0's nodes, and at 13, 14, 25 and 26 on the others. It starts over later than it did, by the second change above. 12 MB more in a run of 6 s is 340 bytes a row, which is the rise that was seen.
Linux writes those blocks only every 30 s, so by arithmetic a long run pays about 70. We kept it, since starting over holds the writer up for over 1% of its time just when it is put off, and so would show in p99 lag.

## What to do first

1. Run 100,000 rows a second for 30 s on 4M rows, and more than the fleet can apply. Neither was run on this code. They include a sync of the file, and versions that spill.
2. Wide rows need their indexes changed on a second core. The editor's probe gained 1.5 times from two threads by table.
3. A sorted lot decodes each effect, encodes it and decodes it again, which is 8% of its instructions.
