# Putting the page editor under the writer

**In short.** [Editing SQLite's pages directly](page-editor.md) is quicker than SQL, but one commit must be able to hold both kinds of change. So we put a page cache of our own, the *pager*, under both SQLite and the editor. A saturated node then applied rows about a fifth faster.

## The problem

Every node applies every change, so one writer thread bounds the fleet. A probe had edited B-tree pages in
1.1 to 2.5 µs a row, where SQL takes 5 to 6. But a batch also holds clients' statements, schema changes and
rows that only SQL can write, and all of it must be one commit.

## How SQL and the editor share a batch

| Design | Verdict |
|---|---|
| A batch is all direct or all SQL | Every node takes writes, so under load no batch would be direct. Not built |
| Write edited pages back through `sqlite_dbpage` | Each page would pay for a statement and for SQLite's own way to the WAL. Not built |
| Show SQLite's WAL connection our uncommitted frames, as the probe did | SQLite keeps the first page, with the list of free pages, for its whole transaction. That corrupted the probe's file |
| **A pager of our own under both** | Chosen |

To SQLite the pager is a file with a rollback journal, and its commits only join the batch. A new count of
changes in the header makes it drop its cache after direct edits. The pager writes the frames and the WAL's
index. It needs no read lock and no search of that index, since the checksums already record each page's
last frame. One ordinary connection is left, to start the WAL over and to mend a damaged index.

Three things surprised us:

- With a rollback journal, SQLite does not write a new page that it has freed again. The seal covers every page,
  so the pager fills those with zeros.
- A batch's rollback no longer takes the temporary triggers with it, so they are made again.
- A statement outside `BEGIN` is right, but commits by itself. A test that counts page writes caught one: 520,000 for 13,000 pages.

## What each part gains

`drive` applied Larkspan's mix to 4M rows, with no network. Each pair ran once, side by side, on a busy Xeon, so differences under 10% mean little.
Figures are µs of CPU for a row, each beside the code from before the pager.

| With | Writer, flat out | At 6,000 rows/s | Checkpoints, flat out | At 6,000 rows/s |
|---|---|---|---|---|
| The pager, all through SQL | 11.1 → 12.9 | 27.0 → 29.6 | 3.2 → 3.1 | 3.8 → 3.9 |
| And the checkpoint's next page loaded ahead | 11.1 → 12.9 | 26.2 → 31.3 | 3.2 → 2.9 | 3.9 → 3.6 |
| And the writer's notes of changed words | 11.8 → 13.6 | 30.5 → 32.7 | 3.2 → 2.3 | 4.1 → 3.2 |
| And the editor | 10.4 → 8.0 | 26.4 → 24.2 | 2.9 → 2.7 | 3.7 → 3.1 |
| The same in memory, with versions through it too | 12.8 → 9.1 | 23.7 → 19.3 | 3.1 → 2.4 | 3.2 → 2.5 |

The probe had predicted 6 µs. The profile is now mostly the search of cold pages and their checksums. SQL itself is 7 to 19% slower than before, probably since its pages are
copied twice more. Three later changes were not timed by themselves: reusing the journal's memory, loading versions ahead, and syncing a long batch's log on a second thread.

| Tried | Writer, µs |
|---|---|
| Sorting and warming batches of a dozen rows | 19.3 → 20.2 |
| Loading a page's checksum as soon as its number is known | 9.1 → 9.2 |
| Not loading the WAL's next frame ahead | 9.1 → 9.4 |
| Keeping 16 MB of changed pages, not 192 KB | 9.1 → 9.6 |

Checkpoints through a writable map were rejected on reasoning: each page would fault after each writeback, and a full disk would end the process. [They were later measured, and built](burst.md).

[Whole nodes](past-runs.md#six-nodes) gain about a fifth flat out, and nothing in calm. There a node of four took 47 µs a row: 23 on the writer, for 775 wake-ups a second,
and 21 on the engine, for 1,700. The log's sync was 16% of the writer and its mark under 2%, so the marks, the tail and the copies of the fleet state were left alone.
Disk writes rose from 2.5 to 2.8 KB a row in runs of 5 s, and we have not found why.

## A disk of 3,000 operations a second

We found no way beyond [those tried before](writer.md) to keep the kernel from writing the file back all at once. So the unit sets `vm.dirty_expire_centisecs`,
and status names it when commits keep stalling. Neither had been run on a capped disk. [A later try](capped-disk.md) got further.
