# Where versions live, and where the store's CPU went

## The problem

Every node applies every row change, and may spend 25 µs on one, network and log included. The baseline's store alone
took 29 µs in memory and 52 to 55 µs on disk. It kept each key's versions in a side table, which is a second B-tree to
search and a second page to write for every change.

Figures here are for 4M Larkspan rows, 120 rows to a commit, on a 32-core machine shared with other work (load 20 to 130).
Variants in one table ran at the same time, so trust their ratios more than their values.

## Options

`experiments/storage` runs each over plain SQLite with no syncs, 2 KiB pages and nothing pruned. Three runs each.

| Versions kept in | CPU a row, µs | File after 120 s, MB |
|---|---|---|
| Nowhere: the floor | 10.0, 11.6, 12.9 | 784 |
| A side table | 20.0, 21.0, 22.3 | 801 |
| A column of the row, with markers in a side table | 16.4, 11.2, 14.7 | 797 |
| A hash map that is never saved | 11.3, 10.8, 16.1 | 784 |
| For scale: rowid tables as declared, 4 KiB pages, no versions | 12.2, 11.8, 11.9 | 803 |

The column is nearly free, but a stock SQLite shows it to whoever reads the file, hiding it from `SELECT *` needs a build
flag that `cargo install` loses, and pruning it means rewriting rows. Memory is as cheap and leaves users' tables alone.
Its trouble is saving it and bounding it.

## What we built

A queue, because versions are short-lived: pruning drops a live row's as well as a marker's within minutes.

- Each commit appends one blob of its versions to a table, and a hash index in memory points into the blobs. The file stays
  complete at every commit, so recovery and snapshots needed no change. Pruning pops blobs.
- Past 48 MiB, the oldest blobs spill into sorted runs. Hot keys have been written again by then, so they never spill.
- A change that is newer than all that has spilled wins over it anyway, so it skips reading them.

## When pruning is held back

The queue first spilled into a side table, so with 10M markers held back that table's cost was back: a dirty page for each entry.

| Spilled versions kept in | CPU a row with 10M markers, µs | Without |
|---|---|---|
| One B-tree (commit `fdb5d44`) | 21.4, 17.8, 19.7 | 9.6, 9.3, 8.7 |
| **Sorted runs** | 11.0, 9.5, 8.7 | 9.3, 11.8, 8.6 |
| The same B-tree, filled 24 MiB at a time in key order | Not built: 400,000 entries among 300,000 pages still dirty one each | |
| The queue itself, indexed only when an old change comes | Not built: 3 GB for three hours, and the indexing would fall just when a member returns | |

All in memory. The first row is from a quiet machine. The second is from a busy one, where each pair ran at the same time.

- A sixteenth of the queue is sorted into a run, in about 10 ms. A run is blocks of 4 KB whose keys share their prefixes.
- Four or more runs of about one size are joined, a step in each commit, so an entry is rewritten each time that the runs treble.
  The new run lies over its sources while it grows. Joining versions twice changes nothing, so lookups need not know how far it has come.
- We had rejected runs because a local update searches each for its row's insert. Each run now has a Bloom filter, which is kept only
  in memory and is built by the lookups themselves, a block at a time. A node that looks nothing up pays nothing.
- Pruning marks a time in each run, and deletes a run whole once all of it has expired. The price is that the count of markers
  is high by those that lie in two runs, or in one that has partly expired.
- 10.2M markers take 410 MB. Stamps are 16 of each entry's 40 bytes, and we did not shorten them, so that a join copies entries without decoding them.

Writing this found a bug. The table had one time of expiry, which founding a fleet from existing tables set to the end of time.
If anything had spilled by then, every entry that spilled afterwards was dropped, markers included.

## The rest of the profile

| Change | Why | Effect on CPU a row |
|---|---|---|
| Page cache of 64 MB to 4 MB | See the wrong guesses | 26.9 to 13.0 µs |
| 4 MB to 0.5 MB | Recycled pages stay in the processor's cache | 17.0 to 15.4 µs, paced at 6,000 rows/s |
| No `CHECK` for peers' rows, and no allocation statistics' lock | `status IN (…)` built a temporary table for each row | 19.6 to 17.0 µs, paced |
| One lasting map of the file and its WAL, and one write for a commit's frames | SQLite makes a system call for each page read and two for each written, and its readers drop their map after every commit | Not measured apart |

## Page size

| Page | File, MB | Against plain SQLite's 789 | CPU a row, µs |
|---|---|---|---|
| 1 KiB | 833 | 1.06 | not run |
| **2 KiB** | 790 | 1.00 | 13.0, 10.9 |
| 4 KiB | 1,007 | 1.28 | 11.3, 12.3, 10.7 |
| 8 KiB | 804 | 1.02 | not run |

A `WITHOUT ROWID` row of more than a quarter of a page takes a whole further page, so each certificate of 1 to 2 KB cost over
4 KB. At 1 KiB the services overflow instead. Every size has such a band, and ours is rows of 0.5 to 1 KB. Loading was
slowest at 1 and 8 KiB (41 µs a row, against 36 at 2 KiB and 32 at 4, with the baseline's store).

## Schema changes

SQLite has one writer, so a node applies nothing while it builds an index or drops a column. On the 1.8M health rows we gave
the sorter 16 MB and three threads: an index went from 1.9 to 1.5 s, and a dropped column from 1.2 to 0.9 s (one run each).
Reads go on. Building in steps needs a shadow table and double writes, which we did not judge worth a pause of that length.

## Wrong guesses

- **That a larger page cache helps.** When a page splits, SQLite renumbers pages through a very high page number. The commit then
  scans the whole cache for pages past the file's end. With 32,000 pages cached, that scan was half of all CPU.
- **That `WITHOUT ROWID` or the merge would be the cost.** It is cache misses: finding the leaf and copying pages.
- **That SQLite writes a WAL frame's header first.** 3.55 writes the page first. The first write buffer relied on the order and
  lost commits in every test, and the present one is right under either.
- **That a savepoint's journal could be given 4 MiB of memory by a setting.** SQLite writes it out in one call, whose length its
  file layer cuts to 17 bits, so every larger transaction failed as "disk is full". It reached the main branch, since no test changed
  that much with the setting on. The file layer now keeps that memory, and a test changes 40 MB.
- **That comparing two integers is free.** Values were compared as (type, bits, bytes), and `memcmp` on an empty slice's made-up
  address was the top entry in the profile of wide rows. Inserting 200 columns went from 52 to 9–13 µs a row.

[The write path](write-path.md) has the later work on a whole node, sorted batches among it. Decoding stayed on the
writer's thread, where it is about 2% of the profile.
