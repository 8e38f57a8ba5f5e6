# What is durable

**In short.** SQLite's own way to survive a power cut wrote 7 to 20 KB for each row change. We turned its syncs off. A node syncs its log of transactions, and a journal of just the bytes that change in the file. After a power cut, that journal repairs the file.

[The file and other programs](file-safety.md) later added a fence and a seal. They remove the price that is named below, the hard link, and the risk
after a first snapshot.

## The problem

The log is synced before anything is acknowledged or shown, so the SQLite file only has to come back from a power cut whole and
not too old. SQLite's way of ensuring that cost the baseline 7 to 20 KB of disk writes for each row change, against a target of
1.5 KB. A change of twenty bytes writes its page to the WAL, which is synced, and again to the file, which is synced.

## Options

All at 4M Larkspan rows, with 2 KiB pages, 120 rows to a commit and no log, on a shared machine. The first two are in
`experiments/storage`, where checkpoints run on the writer's thread. The third is the store (`--example apply`). Three runs each.

| What is durable | Bytes a row | CPU a row, µs | Commit p99, ms | After a power cut |
|---|---|---|---|---|
| The file, by SQLite's syncs | 5,310, 5,177, 5,087 | 21.5, 21.4, 21.0 | 107, 101, 101 | Ready at once |
| The log and a compressed snapshot each 60 s | 2,095, 2,089, 2,092 | 26.6, 26.6, 23.8 | 20, 19, 18 | 1.5 to 1.8 s to restore, then 360,000 rows to replay |
| **The file and a journal of page patches** | 737, 747, 743 | 11.1, 10.7, 10.5 | 5.0, 2.8, 2.8 | 4.8 to 5.1 s to mend, then under a second's rows to replay |

A snapshot is 385 MB and 3.5 s of CPU. Taken every 225 s, as often as the journal starts again, it would come to about 750 bytes
a row as well (computed, not run), with 1.35M rows to replay: 11 s more, close to the limit of 15. Both grow with the file. It also
has to know whether the power failed, or else rebuild after every crash, and neither a boot id nor a marker file can say that
reliably.

## The patch journal

SQLite syncs nothing. Before a checkpoint copies pages into the file, the bytes in which they differ go into a synced journal,
about 270 for each row change. After a power cut each sector of the file holds some version since the file's last sync, and
writing the journal's bytes over it in order gives the last. When the journal reaches half the file's size, the file is synced
in the background and the journal starts again.

- **It needs no detection.** Each patch has its page's hash. Opening checks those pages, which takes 0.4 s with a full journal, and
  mends the ones that differ. After a crash none does.
- **An open read is the lock.** No checkpoint passes one, not even another program's, so the store always holds one at a
  journalled point.
- **It assumes** that a sector is written whole or not at all, as SQLite does by default. A page that does not come out with its hash
  is reported as damage, never served.

The price: between a power cut and the node's start, another program may find the file malformed, where SQLite alone would show
an old state. A snapshot has the same cost.

## The floor that remains

The file's own pages still have to be written. The figures above count each once for each journal, which is what happens when the
kernel leaves dirty pages alone for four minutes (`vm.dirty_expire_centisecs` was 60000). Linux's default is 30 s. Over ten minutes,
a whole node whose file was written back every 30 s wrote 1,950 bytes a row, and the node beside it 840.
A second run, on a busier machine, gave 1,800 and 710.

To see what could go, we compared a node's file before and after 30 s of traffic:

| Changed in 30 s | Pages of 2 KiB |
|---|---|
| `health`, of 62,300 | 38,200 |
| `services` and its index | 19,000 |
| `routes` and its index | 21,600 |
| Versions | 1,200 |
| All | 81,600, in 65,400 blocks of 4 KiB |

That is 1,490 bytes a row, nearly all in the users' own tables, before the log and the journal. Whatever other programs can read from
a disk's file is dirty in that file, so the kernel writes it. We found no design that meets 1,500 by default. None of these was built:

| Option | Bytes a row, computed | Why not |
|---|---|---|
| No journal | 1,650 | It still misses, and a power cut ruins the file. |
| Keep each changed page once in a long WAL, and checkpoint every ten minutes | 940, 230 for the file, and the log | SQLite only appends. A WAL of 400,000 frames also makes every lookup search 100 tables, in other programs too. |
| Write single sectors with `O_DIRECT` | Under 1,000 as counted | Each write drops its page from the cache, and the SSD rewrites 4 KiB anyway. |
| The live file on tmpfs, with a copy on disk | About 850 | The whole file becomes memory that cannot be reclaimed. Containers get 64 MB of it, and do not share it. |
| Hold pages back until another program opens the file, which a lease reports | About 850 | Nothing is gained while one has it open, and after a crash the file is malformed until the node starts. |

So the target is missed by default, and [the setting](../docs/operating/deploy.md#the-disk) is the remedy.

## What a checkpoint costs

About 3 µs a row, on its own thread. Fetching the next page while comparing this one, and comparing without branches, took it from
3.0 to 2.7 (one run each, side by side). Most of the rest is the kernel's: one `pwrite` for each page. Writing through a map would
trade that for a fault in each block after each writeback, and dirty whole folios.

## What failed

`crates/store/tests/store/power.rs` keeps a "disk" that gets unsynced sectors at random, and lets another program open the wreck first.

- **Patches between journalled versions are not enough.** 17 of 48 seeds failed. A program that opens the file read-write after the
  cut checkpoints whatever part of the WAL survived, which can end between two records, at bytes that changed and changed back. A patch
  now covers every byte that differs in any frame. The first seed had passed.
- **That program also deletes the WAL,** and with it the evidence of what it wrote. The journal's folder keeps a hard link to it.
- **Asking SQLite for the WAL's length can fail** when it catches the writer halfway through its index. Only a benchmark was fast enough
  to hit that. It now asks again.
- **A snapshot can shrink the file** under the patches; see [assumptions](assumptions.md).
- **An empty node's first snapshot is in no journal,** since its pages go straight into the file. `power_install.rs`, whose disk follows the syncs
  that are really made, failed on about one seed in twenty. The WAL's next pass was torn so that only the commits from before the snapshot were left. A program that
  opened the file read-write checkpointed those, which cut the file to its empty length, and the node found it damaged. The WAL now starts over
  with one synced frame right after the snapshot. If a reader or a crash prevents that, the risk stays until the next pass has reached the disk.
  The node then sets its files aside and joins as a new member.

## A wrong guess about measuring

`write_bytes` counts a whole page-cache folio when any of it is first dirtied, and a file made by `cp` gets very large ones. On such a
copy the baseline appeared to write 110 KB a row. We copy with `dd bs=4k` before measuring bytes.
