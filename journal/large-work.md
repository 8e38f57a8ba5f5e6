# One way to do large work

**In short.** A large update or a new index stopped a node's other writes for up to 20 s. Such work now runs on a private copy of the file, which the code calls a *fork*. The changed pages are written past the end of SQLite's write-ahead log (WAL), and then shown in one short step. Small writes then waited under 100 ms.

## The problem

Small writes waited for large ones. On three nodes with two cores each and 3M rows in memory (`meshrow bench bad-hour`, one run on a busy machine):

| Beside | Longest acknowledgement | Longest lag from other origins | Readable everywhere | Bare SQLite |
|---|---|---|---|---|
| An update of 750,000 rows | 10.1 s | 6.0 s | 18.8 s | 1.2 s |
| A delete of 750,000 rows | 20.2 s | 11.0 s | 35.1 s | 3.0 s |
| An index on 900,000 rows | 1.5 s | 1.8 s | 3.4 s | |

Peers already applied a large transaction to a fork. But the writer then copied the fork's pages into the WAL, which took 0.3 s for a million rows and
seconds for a snapshot. There were two such routes, each with its own way to follow the live file.

The hard part is that stock SQLite reads the file. It sees a commit when the WAL's index has it, and small commits must go on appearing in that same WAL.

## Showing many pages in one step

| Design | Outcome |
|---|---|
| Build new B-trees in unused pages, through small commits, and then swap their roots | Rejected on reasoning. Its last step is truly constant. But until then `integrity_check` finds lost pages, and snapshots and backups carry them. A change to scattered rows must copy each path up to its root, and free the old pages afterwards. It cannot compact or install a file. |
| Slip the frames into small commits under false page numbers, and relabel them | Rejected on reasoning. A read that is open would find them, and each frame's checksum covers its label. |
| **Write the frames past the WAL's end, and join them to it** | Chosen. It knows nothing of B-trees, changes no format, and leaves nothing to clear up after a crash. |

A frame's checksum follows the one before it, but the sum is linear. So eight chosen bytes in one frame lead from the live log's last checksum to any other.

The first idea was to leave a gap for the commits that would come meanwhile. Nobody knows how many those are, and what they leave of the gap must be filled.
Instead the frames begin almost at the log's end, and commits overwrite them. An overwritten page is simply written again at the far end, so the two race, and the writer never waits.

The last step still touches each frame's entry in the WAL's index and in the table of checksums. So it grows with the size, but far more slowly than copying did.

## Following

A fork used to repeat a list of the writer's steps, kept in memory. A staged snapshot read the log. Only the second is left: it costs the writer nothing, and takes no memory however long
the work runs. What the log lacks, such as a mended row or another fork's index, is counted, and a fork that has missed any starts again.

## Indexes

| Design | Outcome |
|---|---|
| Prepare the decree on a fork, like a large transaction | Every write depends on its node's last schema change. So writes from a node that has finished would wait on one that has not, and the publisher's for the whole build. |
| **Apply the decree at once with a suspended index, and build that as each node's own work** | Chosen. Nothing depends on it. Earlier releases know suspended indexes, and build one that comes in a snapshot. |

SQLite reads the whole table even for an index whose condition is false. So the empty index is made for another table, and its row in the schema is then changed.

Dropping an index and creating its successor would have left proxies with neither during the build. Such a change takes the first design, as do dropped columns and tables.
A column cannot be dropped lazily, since other programs' `SELECT *` would show it.

## A node's own large write

Rows should go through the B-trees once, and in the order of their keys.

| Design | Outcome |
|---|---|
| Run the statements on a private view, and apply their rows again on the writer | The first. Every write waited. |
| Make the view's pages the base of a fork, which only notes the versions | The second. The statement ran in its own order, under triggers, and each row that a passer changed had to be copied back. |
| Run them on a view, throw its pages away, and merge the sorted effects into a fork as a peer does | Kept for any statement. It is one route for origin and peers, but the rows go through twice: 7.3 µs and 3.3 µs a row. |
| **Turn the statement into a query that gives its effects** | Chosen for a plain `INSERT`, a `COPY` and a row-wise `UPDATE` or `DELETE`. The first part fell to 2.3 µs. At any doubt or error the transaction runs again as it was written. |

Views remain only to run statements on. A joining node's direct install remains too, since it writes each page once and has no writes to make way for.

### The stamp

Versions contain the stamp, so it is needed seconds before the commit. But it must be later than those of the node's writes that pass meanwhile.

| Design | Outcome |
|---|---|
| Stamp it at once, and hold the node's other writes | They would wait for seconds. |
| Give its rows an earlier stamp than their transaction, as a migration's have | Rejected on reasoning. Catching up asks whether a node holds a stamp, and would take the passers for proof of it. |
| Guess how long the rest will take, and commit when that time comes | Built first. On a busy machine the guess was too short in three of five large writes, and each miss cost 4 to 5 s. |
| Use a far stamp, and at the end rewrite the versions for a near one | Built second. It needed a guess too, and a reservation that held up the node's decrees, and small writes behind those. |
| **Store a placeholder, which in a run of versions means the run's newest time** | Chosen. The versions go straight into runs of their own, so dating them changes one row for each run. Before format 4 their blocks are rewritten. |

## Other origins' lag

The pauses were not all on the writer.

| Cause | Remedy |
|---|---|
| A node that had shown the transaction built on its origin's next writes, so its own waited on every node that had not | Nodes tell each other how far a sample of 16 is, and show it when nine in ten are ready, or after 1 to 3 s |
| Seconds of the origin's writes had queued behind it, and all went ahead of everyone else's | They return a slice at a time |
| A seal lay behind it, and every write after pruning depends on the last seal | [Nobody prunes](bugs/large_write_of_sealer_stalls_other_origins.md) until it has spread |
| A schema change on its node raised its fence and then waited for it | The change waits first, and the writer raises the fence |

## What went wrong

- **`own_large_writes_lose_no_update…` failed once on a count.** Its output was not kept, and about 180 runs under load did not repeat it. With the clock slowed to 0.35, as if the processor were quicker, it failed four
  times in four: a statement ended within its turn on the writer, so there were two forks and not three. Every row was right in every run. The test now makes its statements slow on any machine.
- **A slow write ran at a lower priority for a while,** and on a crowded machine statements then ran into their time limit. Only peers' forks and chores give way now. The figures below are from before that.
- **Large writes that overlapped kept the WAL from starting over,** and at half the disk the writer then waited for its own fork, which waited for the writer. An independent check, run by a model, found it.
  A new view or publication now waits for the checkpoint of the last, and a writer that waits for room ends its own large work.
- **On a quick machine the WAL still reached 94 MiB.** Ordinary commits of 2,200 frames kept coming, and the writer would copy only the last 1,200. After large work it now takes one commit of any size.
  That was not enough for the test, whose writes such a machine seems to finish on the writer. Ordinary commits may still bring the WAL to 110 MB. The test now makes its writes slow on any machine.
- **An index build filled a small disk,** because a sorter writes a whole run between two looks at the disk. Runs now shrink with the free room. The node also stayed healthy without its index, and no longer does.
- **SQLite cut a long WAL's file in one call on the writer.** We blamed that for a pause of 0.5 s, without timing the call itself. The file is now cut 16 MiB at a time.

## Results

These are single runs on a busy machine, of three nodes with two cores each and 4M rows (`meshrow bench bad-hour --beside-sqlite`). They were made before the last three remedies above.
**No run alternated with the old code,** so they show no gain by themselves. The ranges are those of the earlier design, with 3M rows and statements of 750,000.

| Beside | Longest acknowledgement, ms | Longest excess, ms | Readable everywhere, s | Bare SQLite, s |
|---|---|---|---|---|
| An update of 1M rows | 90 (195 to 368) | 566 (1,000 to 1,800) | 11.8 (18 to 28) | 1.2 |
| A delete of 1M rows | 63 (303 to 961) | 567 (1,200 to 3,300) | 17.5 (30 to 59) | 4.0 |
| An index on 1.2M rows | 21 (16 to 171) | 30 (135 to 895) | 3.4 | |
| Target | 150 | 150 | Twice bare SQLite, and the link's time | |

Memory was 137 to 182 MB (about 360). Of the update's time, the query took 2.3 s, the origin's fork 3.5, the links 2.4 and a peer's fork 3.5.

One node with four cores and its files in memory, 4M rows in random order. 9c001b5 and this work ran in turn, three times each, without link-time optimisation, on a virtual machine that ran the four loads at once.
Its host was busy during the first pair, which gave nearly all the highest figures. The target is 15 s.

| Seconds: median (range) | Before | After |
|---|---|---|
| `meshrow import` | 32.9 (29.9 to 50.8) | 26.5 (26.2 to 34.3) |
| `COPY` | 54.3 (49.7 to 79.4) | 33.3 (32.0 to 44.1) |
| `meshrow bench load` | 85 (80 to 122) | 81 (78 to 98), no clear gain |
| The same with `--load-sorted` | 30.9 (26.6 to 48.0) | 26.7 (26.2 to 33.8), no clear gain |

A node writes 3.6 GB for the import and 6.7 GB for `COPY`, as it did before.

## What is left

1. The steps of a large statement ran one after another, and slices did not remove the excess. [Previews](previews.md) follow that up.
2. The benchmark's load is many small transactions with scattered keys, so none of this helps it. Sorted keys are three times as quick.
3. The log's append of a large transaction is still on the writer.
4. A fleet of one journals a commit before showing it, so it pauses in proportion to the size: 190 to 400 ms for a million rows.
5. Nothing here was measured at 40M rows or on more than three nodes. The simulator does not model a node's own large write.
