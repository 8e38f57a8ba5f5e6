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

**Lots are sized by rows.** The schedule allowed 48 KB at a time, which is 1,200 narrow rows but only 70 wide ones. It now weighs a long row as 64 bytes and a sixteenth of its own. A measured rate would be wrong by forty times when deletes follow wide inserts.

## Figures

These are of `meshrow-disk`'s example `drive`: a whole data directory on a disk, with no engine or network, fed faster than it can go for 4 to 14 s. So they are ceilings, and say nothing of lag. It had 4M of Larkspan's rows or 400,000 of `wide:3`. The variants ran alternately on an idle machine of 32 AMD EPYC cores, built without LTO.

| Thousands of rows a second | No lanes | Lanes that slept between rounds | Lanes now | Target, for a whole node |
|---|---|---|---|---|
| Narrow, 2 cores | 221, 247, 154 | None wake: 234, 220, 194 | | 180 |
| Narrow, 4 cores | 186, 207, 214 | 262, 276, 215 | 226, 275, 244 | 300 |
| Narrow, 8 cores | 211, 217, 225 | 220, 239, 200 | 279, 281, 256 | 450 |
| Wide, 4 cores | 40, 40, 41 | 52, 57, 41 | 54, 52, 43 | 50 |
| Wide, 8 cores | 41, 42, 39 | 50, 58, 48 | 57, 59, 51 | 70 |

The first two columns took turns. The third is of a later commit, on another such machine and in shorter runs. There, four cores without lanes made 210, 179 and 222. No run had real nodes, and none was beside 2011e94c.

| On 8 cores, in turn | No lanes | Lanes |
|---|---|---|
| Inserts in key order, with one index | 202, 195, 176 | 259, 239, 210 |
| One hot row, offered 1.5M changes a second | All, at 0.6 to 0.8 µs of CPU each | All, at 2.1 to 2.3 |

**Lanes gain only 1.2 to 1.4 times, and cost CPU.** A narrow row takes 7 to 9 µs in all without them, 9 to 11 with three and 12 to 14 with seven. A wide one takes 38, 52 to 65, and 76 to 89. Much of that is lanes that wait awake.

**At first seven lanes were no faster than three.** The pool spun for 60 µs and then slept on a condition variable, which wakes its waiters one after another. Lanes now stay awake from a lot's first round to its last, and are each woken directly.

**A wrong guess:** that the scheduler stacks lanes on one core. With seven it does so about once a lot. But lanes that [move to a free core](../experiments/lanes/timers.patch) made 299, 290 and 249, which is within the noise.

**A mistake.** Lots were meant to grow with the lanes. But the writer told the schedule before `Queue::close` replaced it, so that never took effect, and all the figures above are of lots of about 970 narrow rows or 140 wide ones. We found that too late to measure it, and took the code out. With lots of 3,000 narrow rows, in memory and at real-time priority, four lanes did the round of rows 3.3 times as fast as one, and the whole batch 2.3 times (one run on a busy machine).

**Wide rows.** A real node's wide row had cost twice the store's. Flat out, the data directory's writer took 24 µs, and the store alone took 23 to 39, by the load on its machine. Batches of 26 rows in place of 390 added 4 to 7% of CPU, and waiting for each to be due added 15% more. So we found no cost in the node itself. That profile was of a node at half its capacity, on a machine whose speed drifted. Index expressions are about 15% of a wide row. The rest is flat, and mostly checks, copies and frames of pages.

## Checks

`crates/store/tests/lanes` merges random histories with 0, 1 and 7 lanes, and compares rows and versions with each other, and rows with plain SQLite. It catches the eleven bugs that `testing/mutants/bugs/lanes.toml` gives it, each within four seeds. The twelfth is for `subtrees.rs` in `pages`, which cuts trees of 512-byte pages.

It has passed 10,000 new seeds, of which one failed until the test gave its three stores the same own writes. The first 4,450 ran with the earlier pool. A seed takes about a second.

One of them failed, through a fault of the test. Each store ran its own delete, and one had a later prune point than the others, so they merged different transactions. Own writes are now made only at equal prune points, and their effects must be the same bytes.

## Next

- Run the rate targets on real nodes.
- Size lots by the number of lanes. Commit 4b77ea10 has `Schedule::set_lanes`, which must be called after `Queue::close`. Check small writes' acknowledgements beside a mass delete of wide rows.
- With seven lanes, 1.8 of a narrow row's 3.6 µs are the writer's alone: 0.55 to log and record its transaction, 0.25 for the queue of versions and its runs, 0.12 for frames' headers, and 0.85 between batches, for the publisher and checkpoints. That bounds a node near 550,000 rows a second. The lanes' part would take 0.6 if it scaled, and takes 1.7.
- The disk takes 1.2 KB for a narrow row and 7 to 10 KB for a wide one. That is 340 and 570 MB a second at these rates, so it may be the next bound.
- Lanes should sleep sooner when one task has all the work, as with one hot row.
- Inserts in key order all reach one subtree. Their records and index entries could be made in any lane.
- Large transactions and forks have no lanes. While one is being prepared, the schedule merges small transactions singly.
