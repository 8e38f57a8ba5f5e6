# One judge, and lanes

## The problem

Every node applies every row, and one thread did it. So a fleet's rate did not grow with its cores. The writer's profile was flat, and local tuning was spent ([Last tenth](last-tenth.md)).

The merge rule was also driven by six loops: for small transactions, for sorted lots, for large transactions, for own writes before and after SQL, and for snapshots. Some wrote as they judged, and all needed the writer's `RefCell`s. None could run on a second thread.

## The probe

[`experiments/lanes`](../experiments/lanes/README.md) came first, on a shared Xeon. It paid for versions, checksums, frames and the log, but had no rollback, no spilled versions and no SQL.

| Option | Thousands of narrow rows a second, in memory | Verdict |
|---|---|---|
| The store as it was | 246–304 | |
| A thread for each tree | 350, 408, 456–487 and 471–483 on 1, 2, 4 and 6 cores | One hot table bounds it |
| A pipeline of stages with one editor | At most 1.6 times, estimated | Not built |
| Subtrees | 266–386, 487–567, 799–847 and 1,102–1,116 | Built |
| Subtrees on two cores, of which the engine takes most of one | The same as one lane | No lanes under four cores |
| Subtrees at 60,000 rows a second | 5.9, 7.5 and 9.7 µs of CPU a row with 1, 2 and 4 lanes | Wake them only for a backlog |

On a disk, with a node's other costs imitated, it reached 313–504 on four cores and 453–590 on eight.

## One judge

`rows/judge.rs` is now the only caller of the merge rule that writes tables. It hears all of a key's effects and makes one write of them. It reads and writes through a `Site`: the whole file, which may use SQL, or one lane's subtrees, which declines what would need it. A snapshot's judge hears its stream in the same way, and its verdicts go through the same editor. Size now chooses only whether effects wait to be sorted.

- A lot used to be encoded again and decoded twice. It now borrows its values from an arena.
- The rule that skipped an overwritten update is gone, since a row is written once in any case.
- An update of a forgotten key still finds out by running whether there is a row. Only a key that also has an insert or delete looks first.

The price is memory: a change takes a little over twice as much in a lot. So a large unsorted transaction needs more lots of 32 MB. We did not time that, nor this step by itself.

## Lanes

[The manual](../docs/internals/storage.md#merging-rows) has the design. These were the choices.

**Subtrees that overflow.** A lane must not touch the pages above its subtree. We first meant to decline any edit that might fill a subtree's first page. But an inner page of a table holds whole rows, and one edit can add nearly a page of them, so no safe test exists. Instead that page stands for the root, as in the probe. The probe let a subtree grow by one level, and could not mend a chain of empty pages. Sequential inserts and mass deletes cause both, so `btree/mend.rs` lifts any number of levels and fills any chain.

**Cuts are checked, and not invalidated.** A cut keeps copies of the pages above its subtrees, and serves while those are the same. So no rollback, fork or SQL statement has to tell it anything. Checking costs 10 to 18 ns a narrow row and 210 to 320 a wide one. A tree is cut only as finely as its share of the lot needs.

**Spilled versions are read in the lanes.** At 300,000 rows a second the queue of recent versions lasts three seconds, and then each insert and delete must search the runs. To leave keys that pass a filter to the writer would have left it about a third of them. So each lane has its own cursors, and they share the filters, which grow under a lock that nobody waits for.

**Our own pool.** Rayon's scopes wait for every thread that was asked. Here a round ends when its tasks do.

**Lots are sized by rows.** The schedule allowed 48 KB at a time, which is 1,200 narrow rows but only 70 wide ones. It now weighs a long row as 64 bytes and a sixteenth of its own, and multiplies by half the number of lanes. A measured rate would be wrong by forty times when deletes follow wide inserts.

## Figures

These are of `meshrow-disk`'s example `drive`: a whole data directory on a disk, with no engine or network, fed faster than it can go for 4 to 14 s. So they are ceilings, and say nothing of lag. It had 4M of Larkspan's rows or 400,000 of `wide:3`. The variants ran alternately on an idle machine of 32 AMD EPYC cores, built without LTO.

| Thousands of rows a second | No lanes | Lanes that slept between rounds |
|---|---|---|
| Narrow, 2 cores | 221, 247, 154 | None wake: 234, 220, 194 |
| Narrow, 4 cores | 186, 207, 214 | 262, 276, 215 |
| Narrow, 8 cores | 211, 217, 225 | 220, 239, 200 |
| Wide, 4 cores | 40, 40, 41 | 52, 57, 41 |
| Wide, 8 cores | 41, 42, 39 | 50, 58, 48 |

**Seven lanes were no faster than three,** and took 1.6 times the CPU of none. Decoding a lot took as long as on one thread. The pool spun for 60 µs and then slept on a condition variable, which wakes its waiters one after another. Lanes now stay awake from a lot's first round to its last, and are each woken directly.

**Wide rows.** A real node's wide row had cost twice the store's. Flat out, the data directory's writer took 24 µs, and the store alone took 23 to 39, by the load on its machine. Batches of 26 rows in place of 390 added 4 to 7% of CPU, and waiting for each to be due added 15% more. So we found no cost in the node itself. That profile was of a node at half its capacity, on a machine whose speed drifted. Index expressions are about 15% of a wide row. The rest is flat, and mostly checks, copies and frames of pages.

## Checks

`crates/store/tests/lanes` merges random histories with 0, 1 and 7 lanes, and compares rows and versions with each other, and rows with plain SQLite. It catches the eleven bugs that `testing/mutants/bugs/lanes.toml` gives it, each within four seeds. The twelfth is for `subtrees.rs` in `pages`, which cuts trees of 512-byte pages.

It has run 6,700 new seeds, from 1,000 on.

One of them failed, through a fault of the test. Each store ran its own delete, and one had a later prune point than the others, so they merged different transactions. Own writes are now made only at equal prune points, and their effects must be the same bytes.

## Next

- The writer alone still takes about 1.9 µs of a narrow row: 0.6 to log and record its transaction, 0.4 for the queue of versions and its runs, 0.15 for frames' headers, and the rest waiting for the publisher and checkpoints. That bounds a node near 520,000 rows a second.
- Inserts in key order all reach one subtree. Their records and index entries could be made in any lane.
- Large transactions and forks have no lanes. While one is being prepared, the schedule merges small transactions singly.
