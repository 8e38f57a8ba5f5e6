# Putting the page editor under the writer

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
