# A reader's last close, and then a power cut, ruined `data.db`

**Found by** an independent test of storage, run by a model.

**How it showed.** A proxy had the file open with `synchronous = OFF`. The node was killed, the proxy closed, and the power failed. The only
member of a fleet never answered again.

**Cause.** The locks that forbid checkpoints die with the node. SQLite's last connection copied the WAL into the file and deleted it, with no
sync. Neither the WAL nor a patch of those pages was on the disk.

**Fix.** The WAL has a second name in `data.db-patches/` again, and a fleet's only member syncs it before each commit shows. In a larger fleet the
node rebuilds from a peer, and its log now [keeps its unsent writes](damaged_file_loses_unsent_writes.md).

| Considered | Why not |
|---|---|
| Making other programs' checkpoints fail | Whatever stops them without a lock stops their reads or the node's own checkpoints too. |
| A process that keeps the locks | A service manager ends it with the node. |
| Syncing only while another program has the file open | One may open it after the last commit. |
| Syncing on every node | It is the write volume that the page journal exists to avoid, and peers make it needless. |

**Cost.** In a fleet of one each commit takes two syncs. One client's median write took 3.8 to 5.9 ms before and 3.6 to 8.3 ms after, in three
pairs of runs on a loaded machine.

**What remains.** A program that turns syncs off and itself asks for `wal_checkpoint(TRUNCATE)` after a kill empties the WAL under both names.
A power cut before the node is back can then still ruin the file. Journalling each commit's patches would take a third sync, and still leave
the moment between the commit and that sync. `known_issue_that_a_reader_which_truncates_the_wal_with_no_sync_can_ruin_a_fleet_of_one` shows it, and is expected to fail.

**Test.** `a_fleet_of_one_outlives_a_kill_an_unsynced_checkpoint_by_a_reader_and_a_power_cut`.
