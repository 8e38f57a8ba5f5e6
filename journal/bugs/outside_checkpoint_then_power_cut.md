# A reader's last close, and then a power cut, ruined `data.db`

**Found by** an independent test of storage, run by a model.

**How it showed.** A proxy had the file open with `synchronous = OFF`. The node was killed, the proxy closed, and the power failed. The only
member of a fleet never answered again.

**Cause.** The locks that forbid checkpoints die with the node. SQLite's last connection copied the WAL into the file and deleted it, with no
sync. Neither the WAL nor a patch of those pages was on the disk.

**Fix.** The WAL has a second name in `data.db-patches/` again, and a fleet's only member puts each commit in the page journal before it shows. In a larger fleet the
node rebuilds from a peer, and its log now [keeps its unsent writes](damaged_file_loses_unsent_writes.md).

| Considered | Why not |
|---|---|
| Making other programs' checkpoints fail | Whatever stops them without a lock stops their reads or the node's own checkpoints too. |
| A process that keeps the locks | A service manager ends it with the node. |
| Syncing only while another program has the file open | One may open it after the last commit. |
| Syncing the WAL at each commit, as the third release did | A program that turns syncs off and asks for `wal_checkpoint(TRUNCATE)` after a kill empties the WAL under both names. |
| Syncing a private copy of the WAL | It writes each page twice, and recovery would need a third source. The journal has only the changed bytes, and recovery reads it already. |
| Syncing on every node | It is the write volume that the page journal exists to avoid, and peers make it needless. |

**Cost.** In a fleet of one each commit takes two syncs. One client's median write took 3.8 to 5.9 ms before and 3.6 to 8.3 ms after, in three
pairs of runs on a loaded machine.

We had thought that journalling would take a third sync, and leave a moment between the commit and that sync. It does neither, since it takes the place of SQLite's own sync of the WAL, which comes before the commit shows.
In three alternating runs of a development build on an idle machine, one client's median one-row write took 999 to 1,017 µs with the WAL's sync, and 1,058 to 1,090 µs with the journal's. An update of 500 scattered rows took
6.8 to 9.0 ms, and then 7.8 to 8.0 ms. The second figures include [the guard on second names](../second-names.md), which we did not time by itself.

**A first version** took the journal's newest commit even after a mere kill. That commit may never have been shown, and if a reader had then truncated the WAL, recovery rewrote pages under open reads. One of 24 random seeds
found it. While any program has the file open, recovery now keeps a whole file that is just that commit behind, and the log brings it back. Then 75 seeds with power cuts and 150 with kills passed.

**Tests.** `a_fleet_of_one_outlives_a_kill_an_unsynced_checkpoint_by_a_reader_and_a_power_cut`, `a_fleet_of_one_outlives_a_kill_a_reader_that_truncates_the_wal_with_no_sync_and_a_power_cut` and
`journalled_commits_all_outlive_a_power_cut_that_takes_the_whole_wal`.
