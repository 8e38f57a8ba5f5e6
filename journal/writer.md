# The writer: cheap commits, large transactions and slow disks

## The problem

A new broadcast brings a node 200 to 500 commits a second, and each cost 280 µs where a bare probe needs 100. A large transaction stopped every
node for as long as it took. A capped disk took acknowledgements to 286 ms. And the simulator ran an imitation of the writer's decisions.

The limits, from that probe: 13 µs a row and 100 a commit when paced, so 21 µs a row with a commit every 5 ms and 26 every 2 ms. Flat out it takes
7.3 µs on the writer and 9.5 in all. A row misses the cache about three times, which is 1.7 µs.

`experiments/writer/run` drives one data directory with 4M rows, with no network or engine. [The record of past runs](past-runs.md#one-data-directory) has its figures. They come from a busy machine, and from
a build that still had the dropped checkpoint passes below. Repeat them on quiet cores before anything else.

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
busiest second of a sync went from 20,276 operations to 1,348. A copy of that device, taken just after the old journal went, opened whole. That does not test the disk's
cache, and **the two together were not run on a capped disk**.

## One writer in the node and the simulator

The schedule and the batch are in `core/src/writer`, over a `Storage` trait. The simulator supplies tables in memory, charges each job a time, cuts the power inside batches, and
treats every sixteenth transaction as large. 400 new seeds prepared 29,310 of those with no violation. Three bugs planted in that code each fail all of 12 seeds:
committing without the sync, replying without the commit, and taking the newest job first.

The new order of events also made one seed find a fault elsewhere. A reply that had been on its way since before a newcomer's admission lowered what the
newcomer had to hold. Such a reply is now ignored.

Installing snapshots and the audit are still imitated, and no simulated write is slow enough to go to its own thread.
