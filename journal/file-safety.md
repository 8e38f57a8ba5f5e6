# The file and other programs

## The problem

The [page journal](durability.md) leaves `data.db` torn after a power cut, until the node mends it. Most programs open a SQLite file read-write,
even to read it. On real processes, one `SELECT` after a cut corrupted the file for good, since its connection checkpointed while the node
mended. A checkpoint after a kill made a sound file look damaged, and one beside a running node stopped its writes. `PRAGMA optimize` changed
one node's answers. A flipped bit in the journal was taken for a torn tail, and pages were mended backwards. A sync that failed at a stop was forgotten.

They have two causes. Nothing kept other programs out. And recovery inferred the file's state from traces, which others could change.

## Options

SQLite's own syncs were out: they stall a cloud disk for seconds. We built the rest far enough to measure (`experiments/recomputable`).

1. **Journal.** Keep the page journal, and add a fence and checksums.
2. **Snapshot.** The file is a cache. The truth is the log and a compressed snapshot, saved and read back every two minutes.
3. **Tmpfs.** The same, with the file in memory.

The store and its synced log alone took Larkspan's 6,000 rows a second for 240 s, with a commit every 5 ms, on two cores of a virtual machine.
The disk was an ext4 loop device with Linux's default writeback. "Capped" is 3,000 operations and 125 MiB a second. An acknowledgement is timed
from its batch's due moment. **Each row is one run on its own machine, and those differ by up to half in CPU time.** All three had the seal, described below.

| Rows, disk | Design | Disk bytes a row | CPU a row, µs | Acknowledged p50 / p99, ms | Ready after a crash, s | After a power cut, s |
|---|---|---|---|---|---|---|
| 4M, fast | **Journal** | 2,190 | 28 | 1.6 / 5.5 | 0.5 | 1.6 |
| | Snapshot | 2,470 | 24 | 1.1 / 4.0 | 0.2 | 7.5\* |
| | Tmpfs | 960 | 36 | 1.8 / 5.1 | 0.2 | 9.9 |
| 4M, capped | **Journal** | 2,850 | 22 | 91 / 286 | 0.4 | 10.3 |
| | Snapshot | 2,720 | 24 | 45 / 198 | 0.2 | 18.7 |
| | Tmpfs | 960 | 36 | 1.7 / 5.8 | 0.3 | 12.5 |
| 40M, fast | **Journal** | 3,340 | 40 | 2.2 / 5.4 | 1.6 | 6.6 |
| | Snapshot | 8,540 | 86 | 1.8 / 5.2 | 0.9 | 4.9\* |
| | Tmpfs | 5,710 | 93 | 2.4 / 5.6 | 0.9 | 39 |
| 40M, capped | **Journal** | 2,710 | 25 | 136 / 293 | 1.5 | 68 |
| | Snapshot | 8,180 | 106 | 136 / 272 | 3.3 | 118 |
| | Tmpfs | 5,690 | 82 | 1.9 / 220 | 1.1 | 49 |

\* On the fast disk the cut happened to leave an older commit whole, which needs no restore. The 7.5 s is from an earlier run that did restore.
At 40M a restore would cost about what it does on tmpfs.

**We kept the journal.** Its cost follows the rate of writes, while a snapshot's follows the file's size: at 40M rows that is two to three times the bytes
and CPU. With the file on a disk a snapshot gains nothing, since the kernel writes the dirty pages anyway, and it needs the same fence.

Tmpfs clearly wins one case: acknowledgements at 4M rows on a capped disk. But it pins the whole file in memory, needs a mount that readers share,
and so cannot be the default. **The capped disk therefore remains a miss.** Its cause is the kernel's writeback every 30 s. With
`vm.dirty_expire_centisecs=60000`, the journal on the capped disk gave 740 bytes a row and 1.7 / 5.9 ms, in 240 s that did not include a whole
background sync of the file.

## What was added, and what each part gains

| Part | Gains |
|---|---|
| **The fence:** a directory named `data.db-journal` | After a crash or a cut, a new connection gets an error until the log is replayed. |
| **Locks** held for the whole run: write, checkpoint and shared | Nobody checkpoints under recovery, or makes the writer wait. |
| **Write version 3** in the header | Any other SQLite treats the file as read-only, also while the node is stopped. |
| **The seal:** each commit ends with page 1, which holds a digest of all pages | Recovery tries the file with and without patches and WAL, and takes the newest state that proves whole. It no longer matters who checkpointed, or whether a journal is damaged. |
| **A checksum of each page,** in memory | Every read is checked. Unlike a checksum inside the page, it also finds a lost write, and a read that a damaged WAL index sent to an old version. |
| **Writing inherited pages again** before their journal goes | A failed sync cannot be forgotten, though no run can record that it failed. |

The seal made the WAL's hard link needless, and the extra pass after a first snapshot.

The costs:

- About 1 µs a row, flat out at 30 rows a commit: 8.2 before, 8.9 with the seal, and 9.5 later with the check of versions and other changes to the
  store. Each is the least of five runs, which ranged up to 19. Hashing with AVX2 made no difference that we could see.
- Every start reads the whole file: 0.1 s at 4M rows from the cache, and 6 s cold on the capped disk. At 40M rows it is 1 s and 60 s.
- After a mere crash new connections fail too, until the node is back. Nothing can tell a crash from a cut reliably.

Options that lost on paper:

| Option | Why not |
|---|---|
| A checksum in each page's reserved bytes | It needs a `VACUUM` of every file, and a stale page passes. |
| The checksums in a file beside the database | After a kill, an old connection's checkpoint is synced and that file is not. A cut then leaves a sound file that cannot be proved so. |
| A boot id, or a link through tmpfs, as the fence | A disk can lose its cache without a reboot. |

## What failed

- **SQLite sums a frame before the file layer sees the page,** so a seal written there broke the WAL's checksum. That sum is linear, and two spare words cancel the change.
- **A file can be longer than its database,** and SQLite then commits the longer length. The first version refused every such commit. The test of damaged journals found it.
- **A new file had no seal for its first milliseconds.** In 2 of the first 1,000 random seeds another program's `ANALYZE` got in, and the node called its own file foreign or
  malformed. The file now appears only once it is sealed, and the write lock is held from the scan on.
- **One seed of the second 1,000 went backwards.** A newcomer that restarts at another address gives up its state, and it took an image that its donor had made
  5 s earlier. The other 999 passed. Declining two old offers was not enough, since a donor that is behind makes old images for ever. The node now declines
  every image that lacks writes which it holds, for as long as their author says that it will send them. Waiting for a silent author until it is retired
  left outcasts stuck in 1 of 480 simulated seeds, so that wait ends after 10 s. The file also stays hidden until the node has caught up. A third 1,000, seeds 2000 to 2999
  on the code with both fixes, all passed.
- **The test's power cut was not one.** Seeds 10,000 to 10,999 passed, but 11,877 lost an acknowledged write. The node ran on for a moment after ext4's shutdown call. In a probe that only
  appended and synced, 62 syncs returned success after that call had begun, and 13 of those had lost their data. No earlier sync had, in 719 cuts. The test now kills the node
  as it cuts, and still counts every acknowledgement. The seed's timing does not repeat, so we staged it on a node that took writes of 150 KB beside
  three other programs that synced. Left running through 307 cuts, it lost 1 of the 59 writes that it acknowledged after the call began, with the seed's torn batch, and none of the 2,658
  before. Killed at 206 cuts, it lost none of 1,785. With a planted bug that acknowledges before the sync ends, the old test and the new each failed 2 seeds of 10.
  Seeds 13,000 to 13,769 then passed on commit 01ebac2, which writes pages ahead of the log's sync and cuts the log on another thread.
- **A rebuild showed old states.** While a damaged node replayed its log, another program counted 5 of 40 rows; after a peer's snapshot, 6 of 26. The fence
  cannot help, since it stops only new connections, and a program that reconnects on error makes one at once. So each seal now also sets SQLite's read
  version to 3 until the node has caught up. That holds for open connections too, and lasts through a crash with the commit that carries it.
- **A restored file had no seal** until the node first started, so a flipped bit or a write in between was taken for the truth.
- **The scan doubled the disk writes** (3,830 bytes a row, with the same long writeback as the 740 above). We first measured it with `dd`. Sequential
  read-ahead caches a file in large units, each counted dirty as a whole, so the kernel wrote back early. The scan now asks for small units.
- **Our second figures were too good,** at 740 bytes: the machines' writeback was set to ten minutes.

## A wipe under an open connection

A program that kept `data.db` open across a wipe read the deleted file for ever. In WAL mode, once a connection has read, SQLite begins each read by
looking at the header of its mapped index and taking a lock on that file's descriptor. It never uses a path again. So its answers are a function of three
open files, and of the locks on them. Ending a lock never makes a read fail, so nothing that a node's death or a removal does by itself can reach it.
Someone must write to one of those files, and needs a descriptor or a name for that.

| Who has one | When | What we do |
|---|---|---|
| The old node | It runs at the wipe | It looks at the path every second and as it stops, and spoils the index's header. This reaches every user's programs. |
| The next node, through `/proc/PID/fd` | It may trace the program: the same user, or root | It does the same at each start, before it shows anything. It also marks the deleted file unreadable, for a connection that has yet to read. That takes about 45 ms beside 5,000 descriptors. |
| Nobody | The node was down, and the program is another user's or in another PID namespace | Impossible. The manual gives the inode check, and a test follows it. |

The search first went by the path alone. So it also spoiled a deleted `data.db` that was not Meshrow's, and one at the same path in another container. It now looks at the file's header,
and at [the file's place in its file system](bugs/container_reader_keeps_wiped_file.md). A file that still has a name anywhere is never written to.

The last row could be closed only at a cost to every ordinary stop, or outside the directory:

| Option | Why not |
|---|---|
| Spoil the index at each stop | A kill skips it. A program that opens the stopped file again is exposed as before, and hiding that file breaks reads beside a stopped node. |
| A hard link to the index outside the directory | It must be on the same file system, and the directory is often a mount point, or in a parent that the node cannot write to. |
| The index as a symbolic link | SQLite opens it with `O_NOFOLLOW`. |
| A process that outlives the node | A service manager ends it with the node. |

A directory that was moved while the node was down is still a member's, and its readers are right to go on.

SQLite's `.backup` copies 100 pages at a time, each lot in a new read, and starts again whenever the index's header has changed. A commit is visible only
through that header, so the node could let it finish only by showing no commit meanwhile. Inside one read it sees no change and ends, which a test checks under writes.

## What remains

- After a kill, a connection from before it can still checkpoint. If it has set `synchronous = OFF`, and the power fails before the node restarts or the kernel
  has written those pages, the file is torn beyond the journal. The seal shows it, and the node rebuilds from a peer. A fleet of one [journals every commit](bugs/outside_checkpoint_then_power_cut.md), so it is safe.
- Another user's connection cannot be made to fail when the directory is deleted while the node is down: see above.

## Appendix: the rules in detail

The manual gives the ordinary case. These are the exact rules and limits, as of commit 93108e8.

### Reading the file directly

`data.db` in a node's directory is a SQLite file, and your tables in it are as you declared them, plus `WITHOUT ROWID`. An older SQLite gets an error where it would compute another value for a view or a column.
Any program on the machine that has SQLite 3.40 or later can read it. The program gets either an error or whole transactions,
and never a state older than one that the node has shown. The one exception is a program that keeps a deleted file open.

| The node | A connection that is open | A new connection |
|---|---|---|
| Runs, or was stopped cleanly | Reads, without waiting | Reads |
| Is starting, and checking every page | Reads | May wait, or get an error |
| Crashed or lost power, and has yet to recover | Reads | Gets `disk I/O error`. Try again. |
| Has set the file aside as damaged | Gets `unable to open database file`. Open it again. | Opens the new file |
| Ran while the file or its directory was removed, or has started since | Gets an error within a second, or from that start on. Open it again. | Opens the new file, if any |
| Is joining, has been restored, or has started from a disk that may be old, as after a boot | Gets `file is not a database`, until the node answers | The same |
| Is repairing or rebuilding the file, or replacing its tables with a peer's | Gets `file is not a database`, until it is whole | The same |

- One connection stays current through schema changes, snapshot installs and the node's restarts. Give it a busy timeout.
- While the node is down, or catching up on a disk that is known to be intact, the file shows what the node last held.
- Keep read transactions short. An open one makes `data.db-wal` grow, and in the end stops the node's writes.
- It is safe to open the file read-write. Any write, `ANALYZE` and `VACUUM` included, fails with `attempt to write a readonly database`.
  Beside a running node a checkpoint reports that it is busy, and does nothing.
- Do not set `journal_mode`. Beside a stopped node that can count as a write.
- Do not open it with `immutable=1` or `nolock=1`, which turn off the locks that all this relies on.
- To copy the tables into an ordinary, writable file, run `VACUUM INTO 'copy.db'`. For a backup, use `meshrow backup`.
  An old SQLite, such as 3.40, fails at `VACUUM INTO` if a table has both a generated column and a `CHECK` or a typed column. Use `meshrow dump` then, or run it on a backup.
  SQLite's `.backup` starts again after every commit that it sees, so run it inside a read: `BEGIN; SELECT count(*) FROM sqlite_schema;` comes first.
