# A file that cannot be read without its WAL

**In short.** A program that opened `data.db` by another name, such as a hard link or a mount of that one file, missed SQLite's write-ahead log (WAL). It then saw old or torn rows, with no error. A running node now keeps the file's own header unreadable, and the real header in the WAL. So such a program gets an error.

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
| An unreadable header, and padding for that moment | Built, and [it let reads in](#why-padding-lost). It is in commit 1135f295. |
| Padding up to the greatest length that the file has had | It closes only one of the two races, and a compacted file would carry its old length in free pages. |
| **An unreadable header, and reads parked on the WAL's first frame** | Chosen. |

The others lost on paper.

## How it works

The header in the file has read version 4, which SQLite refuses, from a node's start until its clean stop. Readers with the WAL never see it. Each commit ends with page 1, and the WAL's index never counts the last frame as copied.

SQLite starts a WAL over only once its readers have moved to the file alone, so the node does that itself:

1. A checkpoint copies everything. Its last call to the file layer says "busy", so SQLite does not note that in the index.
2. The WAL's first frame is always an empty commit. It gets the current page 1, and the index shows that frame alone. New reads are now *parked* there.
3. When the older reads have ended, the WAL and that frame get new salts. Parked reads go on, in the new WAL.

If a commit comes before step 3, the index shows the whole WAL again. Eight spare bytes of the page keep the first frame's checksum as it was, so the WAL is valid at every step. Neither reads nor the writer wait any longer than in SQLite's own way.

A closed file has read version 1, with which SQLite uses a WAL only if it finds one. A reader of the file alone then makes none, and looks at the header before each read. So it reads a stopped node's file, and fails
from the next start on. With the usual version 2 it would have kept its cached pages for ever. The same choice lets a program that may not write to the directory read a stopped node's file.

Earlier releases cannot open such a file, so all this starts with the fleet's format 4.

## What failed

- **The header stayed readable from a start until the first checkpoint.** That is just the history that first showed the fault. It now changes as the file is opened, and is synced.
- **SQLite takes an empty WAL for a missing one.** A reader beside a stopped node would have used none, and no checkpoint would have waited for its read. A clean stop now leaves a WAL of one byte. We avoided 32, a bare header, because SQLite reads no salts from that and then compares them.

## Why padding lost

The header was readable while the WAL started over, but named one page more than the file had. A reader with the index took the length from there, and any other called the file malformed. But SQLite looks at the length and at the header in two steps:

- **Length, then header.** If a compaction cut the file between them, the read was let in. A test met this once on a busy machine, and in one of four runs with a delay of 20 ms after each `fstat`.
- **Header, then length.** A read that has failed leaves page 1 in its cache. The next checks that this is current, and then takes the length. If a checkpoint made the file longer between them, it was let in. We found this only by reading SQLite, while trying to prove a fix for the first.

No count of pages is safe against both. `store/tests/store/second_names.rs` stalls a read at each point, and both tests fail with padding.

Padding had also caused four bugs of its own, since the missing page could outlive its WAL and its journal. Recovery still takes a missing last page for zeros.

## What it costs

Each time that the WAL starts over, which is after 6,000 frames at the least, the writer makes two small writes more. Padding took four commits. Each pass takes one empty commit.

If a program has deleted a stopped node's WAL, as the last read-write connection does, two things differ until the node starts. `PRAGMA journal_mode = WAL` fails as a write would. And the start waits for any read that is open, since nothing else would keep that read whole.

## What remains

A read through a second name may begin while the node is stopped. A starting node therefore looks in `/proc` for a process that has a lock on the file, but has neither the WAL nor its index open. It waits for that read, and its health names the process. `a_read_through_a_hard_link_stays_whole_when_the_node_starts` shows this.

The node cannot see the open files of another user or another container. It [waits for their locks](bugs/other_users_read_through_hard_link_is_torn.md) if the file has a hard link, or if the process's `mountinfo`, which every user may read, shows a mount of the file alone. A node in a container cannot see that for processes outside it. Their read can still be torn, as `known_issue_that_a_node_in_a_container_waits_for_no_read_through_a_mount_of_its_file` shows.

So can a read beside another program's checkpoint of a killed node's WAL, which copies a readable page 1 first. None of our code runs then, and that page must be readable, since proper readers use the same bytes.

A read that a start meets has read the header already, so only its lock could tell of it. We found no way that does not harm proper readers:

| Option | Why not |
|---|---|
| Wait at the start until nobody holds that lock | Every idle connection that has the WAL holds the same one, so a node could not restart beside any. |
| Wait unless somebody holds a lock on the WAL's index | A proper reader on a read-only mount holds none while the node is stopped. And one proper reader would hide the other kind. |
| Look at `/proc/locks` | Built first. It skips entries while other locks come and go, and it omits other containers too. |
| Keep a closed file unreadable too | The last connection to close checkpoints the WAL, which makes it readable again. A copy of a stopped node's file would no longer open. |
| Start on a copy of the file | Open connections would keep the old one. |

It cannot go unnoticed in a deployment, since every later read of that program fails while the node runs.
