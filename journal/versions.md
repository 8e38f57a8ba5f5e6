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
- Past 48 MiB, the oldest blobs spill into a side table. Hot keys have been written again by then, so they never spill.
- A change that is newer than all that has spilled wins over it anyway, so it skips reading that table.

With 10M markers held back the side table is back in use, and the cost misses its target. One run added 4.7 µs a row change (12.9 to
17.6). Three with a shorter warm-up, which may still have been spilling the test's own markers, added 8.5 to 11.8. That is the
page that each spilled entry dirties. Sorted runs would write them in sequence, but need compaction, and a local update would
search every run for its row's insert. We reasoned that through and did not build it.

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

Not tried: sorting or coalescing a batch by key. At 120 random rows among 400,000 pages, few share one. Decoding stayed on the
writer's thread, where it is about 2% of the profile.
