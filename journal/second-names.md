# A file that cannot be read without its WAL

## The problem

SQLite looks for the WAL beside the name that it was given. A container that had `data.db` mounted by itself made a WAL of its own, and showed a deleted row with no error, on new
connections too. A hard link does the same. What such a reader sees is whatever checkpoints have left, so it can be torn as well as old. [The fence](file-safety.md) cannot help, since that is
also a name beside the file. Only the file's own bytes and its locks reach every name.

## Options

| Option | Result |
|---|---|
| Say in the manual to mount the directory | The wrong answer stays. |
| Checkpoint after each commit | Readers without the index take no lock that a checkpoint sees, so they would read torn pages. It also undoes the [page journal's](durability.md) saving. |
| A header that is always unreadable | Readers that have the WAL take page 1 from the file once a checkpoint has copied all of it. They would fail each time that the WAL starts over. |
| Stop all reads while the WAL starts over | Reads would wait for the writer, and a read that had taken its lock could still meet the header. |
| **An unreadable header, and padding for that moment** | Chosen. |

The first four lost on paper, and only the last was built.

## How it works

The header in the file has read version 4, which SQLite refuses. Readers with the WAL never see it, because each commit ends with page 1, and a background pass always stops one commit short.

The WAL can start over only after a checkpoint has copied all of it. Before that one, the node commits two free pages at the database's end, and the checkpoint leaves the last out of the file. It then makes the
header readable. A reader with the index takes the database's length from there. Any other finds the file shorter than its header says, and calls it malformed. The next batch removes the two pages, and the next
checkpoint makes the header unreadable before it writes anything.

A closed file has read version 1, with which SQLite uses a WAL only if it finds one. A reader of the file alone then makes none, and looks at the header before each read. So it reads a stopped node's file, and fails
from the next start on. With the usual version 2 it would have kept its cached pages for ever. The same choice lets a program that may not write to the directory read a stopped node's file.

Earlier releases cannot open such a file, so all this starts with the fleet's format 4.

## What failed

- **The header stayed readable from a start until the first checkpoint.** That is just the history that first showed the fault. It now changes as the file is opened, and is synced.
- **SQLite takes an empty WAL for a missing one.** A reader beside a stopped node would have used none, and no checkpoint would have waited for its read. A clean stop now leaves a WAL of one byte. We avoided 32, a bare header, because SQLite reads no salts from that and then compares them.
- **Padding was first added and removed in each try.** Then every try made a commit that open reads lacked. By reading, overlapping reads would have kept the WAL from starting over even with no writes, and a node that waited for room would have added
  about 250 KB a second to it. The pages now stay until the next batch.
- **A transaction that ran out of room leaves entries in the WAL's index,** which only SQLite's next commit clears. The padding's commit took those for another program's work, and storage failed. An empty commit now goes first.
- **Padding that stays can outlive its WAL and its journal.** A file that was closed just then was malformed for everyone, which a test of salvage met in 3 of 40 runs, and one that crashed was sealed wrongly at its next start. A close now removes the padding, recovery takes the missing page for zeros, and each new journal has a patch for it.
- **After a failed sync the padding's page could not be read,** and recovery died on it, though it lay past the database's end. Recovery now does without any page that has left the database.

## What it costs

Each time that the WAL starts over, which is after 6,000 frames at the least, the writer makes four more commits of six frames in all, and one for each pass.

If a program has deleted a stopped node's WAL, as the last read-write connection does, two things differ until the node starts. `PRAGMA journal_mode = WAL` fails as a write would. And the start waits for any read that is open, since nothing else would keep that read whole.

## What remains

- A single read through a second name that begins while the node is stopped, and lasts past its start and a checkpoint, can be torn. Its lock looks like that of any idle connection.
- The header changes without a sync as the WAL starts over. After a power cut it may be a readable one, before a file that has grown since. The file alone is then readable until the node starts.
- SQLite takes the file's length before it reads the header. If a compaction cuts the file between the two, one read through a second name is let in, and can be torn if it outlasts the next checkpoint. The test of checkpoints met this once on a busy machine, and in one of four runs with a delay of 20 ms after each `fstat`.

None can go unnoticed in a deployment, since such a program gets almost only errors while the node runs.
