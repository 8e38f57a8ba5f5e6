# The writer: cheap commits, large transactions and slow disks

## The problem

A new broadcast brings a node 200 to 500 commits a second, and each cost 280 µs where a bare probe needs 100. A large transaction stopped every
node for as long as it took. A capped disk took acknowledgements to 286 ms. And the simulator ran an imitation of the writer's decisions.

The limits, from that probe: 13 µs a row and 100 a commit when paced, so 21 µs a row with a commit every 5 ms and 26 every 2 ms. Flat out it takes
7.3 µs on the writer and 9.5 in all. A row misses the cache about three times, which is 1.7 µs.

`experiments/writer/run` drives one data directory with 4M rows, with no network or engine. [Its figures](#against-010) are near the end.

## How to measure on a noisy machine

One program's runs differed by 30%, on the shared machine and on separate virtual machines alike, and our first three rounds of comparisons showed nothing.
What worked was to switch between variants inside one process, every 24,000 rows, and to compare the lower quartiles of 25 turns each.

## A commit

With a commit every 2 ms, the writer spent 26% of its time in the log's sync, 9% writing the WAL, about 10% on sleeping and waking, and half in user space.
The same commits of 12 rows cost 11 µs a row when they follow each other with no sleep. So SQLite's commit is cheap, and what a frequent commit
pays for is the kernel and cold caches.

| Change | What it gains by itself |
|---|---|
| Write zeros 512 KiB ahead of the log, 4 KiB at a time | On ext4 with a journal, 510 operations a second in place of 585. On the capped disk, median acknowledgements of 1.5 and 2.6 ms in place of 94 and 69, with the map below. The disk was at its cap for about half of each run, so the median is sensitive. CPU: within the noise |
| Write the WAL through its map | The writes were 9% of the paced writer and 13% flat out, and a copy remains. Side by side: 13.3 against 13.8 µs at 300 rows a commit, and 11.1 against 13.4 at 1,200 (one noisy run each) |
| Begin a checkpoint's last passes just after a commit, so that the writer need not sync the page journal | **Dropped** (`experiments/writer`). With it p99 was 14.7, 15.2 and 14.5 ms against 14.4, 16.0 and 15.8 on a busy disk, and checkpoints took 0.3 to 0.9 µs more a row |

Together they took the paced writer from 47.7, 43.8 and 39.2 µs a row to 46.4, 41.8 and 38.9, side by side on a busy machine. **So a commit is hardly cheaper in CPU.** We had
expected a fifth. What remains is the sync's two or three sleeps and the caches that go cold meanwhile, and only fewer commits avoid those.

**Recycling old segments lost on paper.** It begins only after 64 MB of log, a segment that a peer is being served from cannot be reused, and old
records would blur the line between a torn write and damage. Zeros cost 70 bytes a row. [The first version](log.md) had dropped them for their large
folios, which small writes avoid.

The map is written only on ext4, XFS and tmpfs. Elsewhere an overwrite can need room, and a full disk would end the process.

## Flat out

Fetching and checking pages is a third of the writer, and the commit a sixth. SQLite's cache never drops a changed page. So once a batch had changed 256,
every row read and hashed each page from the root down, and searched the WAL for it.

| Rows in a commit | µs a row with a cache of 0.5 MB | With a larger one |
|---|---|---|
| 12 | **11.0** | 2 MB: 12.2; 8 MB: 12.8; 32 MB: 15.2 |
| 300 | 10.8 | 2 MB: 10.5; 8 MB: 11.5 |
| 1,200 | 13.0 | 4 MB: **10.6**; 16 MB: 11.6 |
| 6,000 | 12.4 | 16 MB: **10.5**; 32 MB: 11.0 |

No one size wins, so the cache now grows with a sorted batch and shrinks after it. [We had dismissed this](write-path.md#wrong-guesses) before reads were checked.

**Not built: other threads for decoding, versions and the sync.** In the profile, decoding and sorting are about 8% of the writer, and versions 9%. A
saturated writer waited 2% of its time, since its batches are long. Moving all three would gain under a fifth in rate and cost CPU, and paced it would add
two wake-ups to each commit. They are the next thing to try for the rate. Versions are the hard part, since a merge reads the table to make them.

## A second look: the writer waits for memory

In a later profile no function of ours or SQLite's had a twentieth of the paced writer. A row reads 1.2 leaves and 1.6 inner pages, and writes 1.2 frames. A cold page of
2 KiB costs about 0.7 µs whatever is done with it. The log's sync took 7 µs a row at 240 commits a second, two thirds of that in sleeping and calling the device.
Variants took turns inside one process, unless a row says otherwise.

| Change | What it gains by itself | |
|---|---|---|
| Fetch a page's checksums together with the page | 1 to 7% of the paced writer, in three runs | Kept |
| Fetch the place of the frame after next | 1 to 4%, paced | Kept |
| Write frames past the processor's cache instead | Up to 5% better when paced, and up to 14% worse at 60,000 rows a second | Lost |
| Update the log's position in place, which leaves its index's page alone | One page of about 28 in a commit. Not timed | Kept |
| Look at the disk's room every 160 ms while there is plenty | A look takes 60 µs, so 0.4 µs a row (computed) | Kept |
| Keep sorted changes encoded in one buffer | Separate runs on six machines: from 8% more of the writer's time to 18% less, and 6% less at the median | Kept |
| Batches of three times the last sync, from 12 ms, in place of 80 ms whenever the writer is behind | Separate runs with batches of 8 ms on six machines: 17, 18 and 28% more rows a second, twice no change, and once 25% fewer. Checkpoints take about 0.6 µs more a row | Kept |
| Write the batch's pages before the log's sync, not after | Nothing that we could measure. A full disk now fails the batch before the log has it | Kept |
| With that, start the log's write early with `sync_file_range` | 25 to 85 µs of a batch's 600 to 1,200, and no CPU. Such a write is not marked as awaited, so a scheduler may queue it behind writeback (reasoned, not staged) | Dropped |
| Keep 24 MB of inner pages, in huge pages, with no scan at a commit (`experiments/writer`) | Reads of inner pages fell from 1.6 a row to 0.13, and the time stayed: 16.9 and 18.0 µs against 15.6 and 18.5 paced, and 9.0 and 9.1 against 9.0 and 9.6 in a burst (side by side) | Lost |
| Fetch 32 keys' versions at a time | 5% paced, which the sorting that it needs costs again. Nothing flat out | Lost |
| Compile peers' statements without capture's empty triggers | Nothing | Not built |
| Cut the log on another thread, and sync the WAL 256 KiB at a time | The writer no longer waits for three syncs every few minutes. Not timed apart | Kept |

**Our wrong guess, for the second time, was the page cache.** We took the earlier one's loss for an accident of its design. But a page that is kept
goes cold like any other, and fetching it costs what copying and checking it did.

So only touching fewer cold bytes can gain much. What is left to try:

- Change a row in place without SQLite when no index or length changes. That reads a few lines of each inner page, for many keys at once.
- Build and sum the WAL's frames on a second thread. They are a fifth of a saturated writer.
- Write `log/synced` and `ledger-tail` with one call. Each costs about 0.5 µs a row.

## A peer's large transaction

Applying a sorted update took 3.5 to 5 µs a row, with no function over an eighth of that. The target leaves 1 to 1.5, so tuning could not meet it.

The transaction is now merged into a fork of the file, on another thread. The fork then repeats the commits that it missed, which is right because row changes commute.
At the end the writer logs the transaction and commits the pages that the fork or the file has changed. It swaps the fork's versions in, and reads nothing again.

- **The transaction itself shows later,** since its pages are written twice. So a fork is used only from 512 KiB of effects, if another origin has written in the last second, and if the
  disk has room. A bulk load is applied as before.
- **What may pass it** is rows and reports that are ready, and a seal that closes none of the waiting origins. Seals must pass, because every origin's
  writes soon depend on the last. Other decrees, starts and the node's own control transactions wait.
- **Any doubt throws the fork away:** a schema change, pruning, a mended row, a snapshot or an error. The transaction is then applied in the old way.
- The first fork was slow, for the same reason as above: changed pages filled its cache. They are now flushed after each sorted window.

**A bulk edit of 5,000 scattered rows is not worth a fork.** On two-core machines, small writes waited at most 29 to 46 ms with one (four runs), and 58 and 63 without.
But the edit itself took 157 to 265 ms in place of 56. Committing the fork's pages took 20 to 29 ms, and opening it, with its versions, 35 to 63.

**The origin still pauses,** and its rows still go through the B-trees twice if the statement ran on a private view: 2.9 µs a row there, and 4 on the writer. Only a statement's
second *try* on the writer is gone. The way on is to run the statement on the fork itself. It must then be stamped before it is committed, as a migration's rows are. So the
node's own reports must wait meanwhile, and open PostgreSQL transactions must count it as a rival.

## Schema changes

Capture's triggers are now dropped only for the tables that a change alters. Beside 1,000 tables, on a very busy machine, `CREATE TABLE` took 85 ms (it was about 520),
`ADD COLUMN` 68 and `CREATE INDEX` 16. `RENAME COLUMN` took 386, which we did not profile; SQLite parses the whole schema again for it.

## The capped disk: still missed by default

Two-core virtual machines with 3,000 operations and 125 MiB a second, 6,000 rows a second and a commit every 4 ms. Each figure is one run of 75 to 100 s.

| | Acknowledged p50, ms | p99 |
|---|---|---|
| Before | 94, 69 | 266, 279 |
| Zeros ahead of the log, and the map | 1.5, 2.6 | 239, 255 |
| Also a direct read every 20 to 300 ms, so that the kernel's writeback throttle sees the delay | 2.3 to 2.8 | 187 to 195 |
| Before, and with all of that, on ext4 with no journal under `mq-deadline` | 1 to 2 | **9,500 to 9,700** |

The kernel writes every dirty page of a file that has been dirty for 30 s, which here is 30,000 operations at once. With the direct reads the queue stayed under 25.
But this cap seems to be refilled every 100 ms, so at the cap every write waits that long however short the queue is. Under `mq-deadline` the log's one write is probably sorted
behind the whole pass. So only staying below the cap helps, and we found no call that postpones or paces the kernel's pass. Writing pages early does not reset its timer.

| Way to stay below it | Why not |
|---|---|
| Write each checkpoint's pages at once | 4,600 operations a second |
| Checkpoint every 35 s, and write the pages out before the kernel comes | Computed: a WAL of 570 MB, 4.2 KB a row, and with 500 commits a second still at the cap |
| The file in memory | It [works](file-safety.md#options), and cannot be the default |
| `vm.dirty_expire_centisecs` of five minutes or more | **The manual's remedy.** It gave a p99 of 5.9 ms between the node's own syncs of the file |

Those syncs would have spoilt that remedy, so they are now paced over a third of the time between them. Pacing alone gains nothing, because the closing `fdatasync` writes all that has
changed meanwhile. It is now an `msync` of one page, which on ext4 and XFS still commits the file's extents and empties the disk's cache. On an uncapped loop device the
busiest second of a sync went from 20,276 operations to 1,348. A copy of that device, taken just after the old journal went, opened whole. On loop devices that `msync` sent a flush to the device
every time, on XFS, and on ext4 with each kind of journal and with none.

Whole nodes then ran for five minutes on capped two-core machines, on ext4 with no journal, two machines to a row. They still started the log's write early.
0.1.0 ran for two minutes, which is too short to include its own sync of the file.

| Writeback after | | Acknowledged p99, ms | Strict | Disk bytes a row |
|---|---|---|---|---|
| 600 s | Now | 7.9, 8.9 | 20, 24 | 970, 980 |
| | 0.1.0 | 6.8, 9.5 | 19, 26 | |
| 30 s | Now | 10,786, 10,557 | 10,856, 10,573 | 2,160, 2,210 |
| | 0.1.0 | 10,076, 10,225 | 10,053, 10,050 | |

The benchmark's own writes in that run had a p99 of 557 ms. Its origins had the setting, but the host took half of one origin's CPU.

**We were wrong to blame `mq-deadline`.** The first machine of each pair had no scheduler, and stalled as long. Samples of the writer's kernel stack show it waiting
for the log's own write, and one sync took 7.5 s. So the order is probably decided below the guest.

## One writer in the node and the simulator

The schedule and the batch are in `core/src/writer`, over a `Storage` trait. The simulator supplies tables in memory, charges each job a time, cuts the power inside batches, and
treats every sixteenth transaction as large. 400 new seeds prepared 29,310 of those with no violation. Three bugs planted in that code each fail all of 12 seeds:
committing without the sync, replying without the commit, and taking the newest job first.

The new order of events also made one seed find a fault elsewhere. A reply that had been on its way since before a newcomer's admission lowered what the
newcomer had to hold. Such a reply is now ignored.

Installing snapshots and the audit are still imitated, and no simulated write is slow enough to go to its own thread.

## Against 0.1.0

Three runs each, in turns, on a quiet machine, with a new seed for each. [The manual](../journal/earlier-figures.md#one-node) has the methods. Unlike 0.1.0, a node now checks every page that
it reads, and writes a block of parity with each batch. In CPU it is no cheaper than 0.1.0, despite the gains above.

| | 0.1.0 | Now | Limit |
|---|---|---|---|
| One directory: CPU a row at 250 commits a second, µs | 23.8, 23.7, 23.2 | 26.4, 24.3, 24.2 | 17 |
| Flat out | 14.0, 11.0, 11.4 | 13.6, 13.0, 13.8 | 9.5 |
| Thousands of rows a second | 90, 112, 110 | 96, 102, 96 | 131 |
| Acknowledged p99, ms | 3.3, 5.1, 3.7 | 5.1, 4.0, 4.3 | 1.2 |
| Lag p99 in a burst on two cores, ms | 340, 48, 71 | 124, 69, 153 | 16 |
| Longest wait beside 5,000 scattered rows, ms | 73, 51, 43 | 47, 53, 61 | |
| Beside 100,000 rows | 544, 382, 312 | 31, 33, 38 | 80 |
| Beside 1M | 5,210, 2,920, 3,340 | 535, 266, 277 | 650 |
| Seven nodes: lag p99 in a burst, ms | 2,255, 424, 628 | 4,009, 2,196, 2,694 | |
| 20,000 reads a second meanwhile, p99 | 1,380, 28, 61 | 2,184, 2,005, 1,191 | 0.7 |
| Longest lag beside an index on 1.8M rows, ms | 2,337, 2,900, 2,783 | 3,310, 2,713, 2,934 | |
| Ready after a kill, s | 0.54, 0.49, 0.62 | 0.35, 0.55, 0.62 | |

**The seven nodes' burst is worse than 0.1.0's, and we have not traced why.** They shared 20 cores with their driver, and the whole run took 17% more CPU.

On separate two-core machines, nodes that only applied took 18 to 22 µs a row in a burst and were a third idle. A probe's write showed there within 67 to 233 ms of
its acknowledgement at p99, and within 330 to 380 ms in all (two bursts). The benchmark's own p99 was 3.2 s, nearly all of it queued at three origins that took 52,000 rows a second.
In an earlier run the probe's p99 was 0.3 to 1 s in two bursts, and 3 to 6 s in a third. A profiler ran during that one, and the engine still searched its whole backlog for gaps
at each turn. With all writes on six two-core machines, that build's p99 was 22 s. We have no such run of 0.1.0 beside these.

## Torn writes among zeros

The log takes a last record that is whole but for one bit for damage, since a torn write seemed always to lack more. With zeros ahead of the log that is false: a lost sector of a
bitmap, or a last `1, 0, 0`, lacks exactly one bit, and a mere power cut was reported as damage. Such a record now counts as torn. The price is that a bit which really
flips there, in the last batch before a power cut, is found only by the parity.
