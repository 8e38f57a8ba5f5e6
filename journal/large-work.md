# One way to do large work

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

Its statements run on a private view, and the writer used to apply their rows a second time. Now the view's pages become the base of a fork, which only notes the versions.

The difficulty is the stamp. Versions contain it, so it is needed a second or more before the commit. But it must be later than those of the node's writes that pass meanwhile.

| Design | Outcome |
|---|---|
| Stamp it at once, and hold the node's other writes | They would wait for seconds. |
| Give its rows an earlier stamp than their transaction, as a migration's have | Rejected on reasoning. Catching up asks whether a node holds a stamp, and would take the passers for proof of it. |
| Store a placeholder, and keep its meaning in the file | Rejected on reasoning. It changes the format, and every reader of versions. |
| Guess how long the rest will take, use that time, and commit when it comes | Built first. On a busy machine the guess was too short in three of five large writes, once twice in a row, and each miss cost 4 to 5 s. |
| **Use a far stamp, and when all else is ready, rewrite the versions for a near one** | Chosen. That step needs a guess too, but a miss repeats only the rewriting. If no other write has come, it takes the present time at once. |

Committing before the stamp's time would let it beat a write that another node made after its acknowledgement.

A passer may change a row that the large write has read. That row is then done again, so the fork must forget its first version. A newer entry of the recent queue replaces an older one
whole, while sorted runs are joined. So such a fork spills nothing, and copies the row and its versions from the live file.

## What went wrong

- **Large writes that overlapped kept the WAL from starting over,** and at half the disk the writer then waited for its own fork, which waited for the writer. An independent check, run by a model, found it.
  A new view or publication now waits for the checkpoint of the last, and a writer that waits for room ends its own large work.
- **An index build filled a small disk,** because a sorter writes a whole run between two looks at the disk. Runs now shrink with the free room. The node also stayed healthy without its index, and no longer does.
- **SQLite cut a long WAL's file in one call on the writer.** We blamed that for a pause of 0.5 s, without timing the call itself. The file is now cut 16 MiB at a time.

## Results

These are single runs of the fleet above, on a busy machine, with the direct applier off. A range spans runs on different commits of this work. None was made on the quiet box.

| Beside | Longest acknowledgement | Longest lag from other origins | Readable everywhere |
|---|---|---|---|
| The update | 195 to 368 ms | 1.0 to 1.8 s | 18 to 28 s |
| The delete | 303 to 635 ms, and 961 at a load average of 468 | 1.2 to 3.3 s | 30 to 59 s |
| The index | 16 ms alone, 171 after those two | 135 ms alone, 895 after those two | |
| Target | 150 ms | 150 ms | Twice bare SQLite |

So the pauses are far shorter, but only the index by itself met the target, and large writes arrive no sooner. Memory rose from about 280 MB to 360, and the target is 256.
The last step took 6 to 66 ms. Appending the transaction to the log took another 40 to 65 ms on the writer.

On one node, 3M rows in random order took 33 s through `import` (91 before) and 51 s through `COPY` (72 before). The target is 15 s for 4M. `bench --load-sorted` has never been run.

## What is left

- We think that the lag comes from nodes finishing at different times: a write from one that has finished waits on one that has not. Showing the transaction together would then end it.
- The log's append should leave the writer, and peers should get the rows before the commit.
- A fleet of one journals a commit before showing it, so it still pauses in proportion to the size.
- The simulator does not model the stamp of a node's own large write.
