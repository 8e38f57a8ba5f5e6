# What is durable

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

The file's own pages still have to be written. These figures count each once for each journal, which is what happens when the
kernel leaves dirty pages alone for four minutes (`vm.dirty_expire_centisecs` was 60000). Linux's default is 30 s, and 30 s of
traffic from a clean file wrote 2,017, 2,094 and 2,070 bytes a row. So the target needs that setting. No design that keeps the
live file on disk avoids this, since Zipf traffic still touches a new block for every two or three changes.

## What failed

`crates/store/tests/store/power.rs` keeps a "disk" that gets unsynced sectors at random, and lets another program open the wreck first.

- **Patches between journalled versions are not enough.** 17 of 48 seeds failed. A program that opens the file read-write after the
  cut checkpoints whatever part of the WAL survived, which can end between two records, at bytes that changed and changed back. A patch
  now covers every byte that differs in any frame. The first seed had passed.
- **That program also deletes the WAL,** and with it the evidence of what it wrote. The journal's folder keeps a hard link to it.
- **Asking SQLite for the WAL's length can fail** when it catches the writer halfway through its index. Only a benchmark was fast enough
  to hit that. It now asks again.
- **A snapshot can shrink the file** under the patches; see [assumptions](assumptions.md).

## A wrong guess about measuring

`write_bytes` counts a whole page-cache folio when any of it is first dirtied, and a file made by `cp` gets very large ones. On such a
copy the baseline appeared to write 110 KB a row. We copy with `dd bs=4k` before measuring bytes.
