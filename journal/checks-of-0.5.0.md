# Checks of 0.5.0

**In short.** Independent tests, run by models that wrote none of the code, found 40 bugs in 0.4.0, and later ones found more. Each has its file in [`bugs/`](bugs). This entry has what belongs to no one bug: the leads, the eased tests, and the timings.

Every group of fixes caused at least one new bug, often in a fleet that mixes releases. Its own tests passed, and only a second independent test showed the bug.

## Leads

These were seen once, or came from reading.

| Lead | Outcome |
|---|---|
| A file reader got "database disk image is malformed" | [Two causes fixed](bugs/open_read_is_torn_by_a_start.md). Random kills never showed it, so we cannot say which was met |
| A node's own large write beside pruning revives a row | [Staged, and did not show](bugs/fork_restores_pruned_row.md). It now has a test |
| A retired machine cannot be evicted | [Fixed](bugs/retired_machine_cannot_be_evicted.md) |
| `wait` succeeds while a leaver answers old rows | [Fixed](bugs/leaver_answers_old_rows_after_wait.md) |
| Leaving ignores stranded writes, takes one peer's word, or leaves a sole voter stuck | [All](bugs/leave_on_stop_ignores_stranded_writes.md) [three](bugs/leaver_takes_one_peers_word.md) [fixed](bugs/sole_voter_after_leavers_never_decides.md) |
| `--disk-lost` fails on a wiped node | [Fixed](bugs/lost_disk_passes_for_running.md) |
| Moving voters during an upgrade loses the majority | [The move is now held](bugs/move_before_format_4_loses_the_majority.md). The race itself was not staged |
| The fleet forgets old discards | [Fixed](bugs/old_discards_are_forgotten.md) |
| A strict write's last copy is on a member that never reported | Fixed earlier. Its test passes |
| A stop exits with 0 beside rolled-back peers | Closed, by reading and an earlier test. Not staged anew |
| Pruning never advances under churn | [Reproduced, and open](bugs/overlapping_silences_stall_pruning.md) |
| A replay overwrites an edit that it has not seen | [Fixed](bugs/replay_overwrites_edits_it_has_not_seen.md), but open for writes that 0.4.0 stranded |
| A failure during an undo leaves edits overwritten | [Fixed](bugs/undo_leaves_edits_overwritten.md) |
| A keyed retry runs twice after a rollback | [Fixed](bugs/rolled_back_disk_forgets_keys.md), but [open](bugs/rollback_as_new_member_forgets_keys.md) for very old keys on a new member |
| An old image answers old rows | [Fixed](bugs/known_rolled_back_disk.md), unless most voters are as old and boot with it |
| Old views mislead readers of the file | [Fixed](bugs/old_views_mislead_readers_of_the_file.md) |
| An old key of `-0.0` differs between nodes | [The audit mends it](bugs/old_key_of_zero_differs_between_nodes.md) on three nodes |
| Nodes differ while an index builds | [`INDEXED BY` is fixed, and the order of rows is open](bugs/nodes_differ_while_an_index_builds.md) |
| Imports change values, stop at a check, or take CSV for a script | [All](bugs/csv_import_changes_values_without_convert.md) [three](bugs/import_stops_halfway_at_a_check.md) [fixed](bugs/csv_header_taken_for_a_script.md) |
| An import takes a flipped value that no index repeats | No fix exists, since a foreign file has no checksum |
| Backups of over 64 GiB carry deleted values | [Fixed](bugs/large_backup_keeps_deleted_values.md), and staged only on a sparse file |
| A sorted `UNION ALL` gives dates a time | [Fixed](bugs/sorted_union_gives_dates_a_time.md) |
| A name's other addresses are not tried | [Fixed](bugs/silent_names_of_lost_region_cut_off_healthy_peers.md) |
| `log/` is deleted, and the power fails | [Fixed for later writes, and open for earlier ones](bugs/removed_log_still_acknowledges.md) |
| A power cut beside damage to the log, unsent writes that outgrow it, and starts on a full disk | Not staged |
| One-way links, and the other hangs in [the list of suspects](bugs/suspected.md) | Not staged |

## Tests that had been eased

| Test | Outcome |
|---|---|
| The pager's four planted bugs | Restored. Each is caught |
| The page editor's two random tests | Back to 150 and 100 seeds. They pass |
| A head start with a retired member's write | Back to 16 tries. It passes |
| Salvage across a snapshot | Allows one or two snapshots, in place of any number |
| The alert on lag | Restored, after [a fix](bugs/lopsided_round_trip_moves_the_clock.md) |
| Images that boot together | Each failure beyond the fault model is printed, and compared with a list, which is empty |
| Showing a large write together, beside a third writer | Not restored. The old form fails: two nodes show it 380 ms apart, where 150 are allowed. By reading, a node stops holding the write back once another origin's rows wait behind it |

The other tests that were eased before 0.4.0 are as that release left them.

## Old scripts that no longer stage their cases

Nine bugs had independent scripts that can no longer set up their case, mostly because both nodes of a pair now vote. These tests of our own cover them.

| Bug | Test |
|---|---|
| [A stop exits with 0 with the only copy](bugs/stop_exits_0_with_only_copy.md) | `stopping::the_last_holder_of_a_schema_change_says_so` |
| [A replay goes into another table](bugs/stranded_replay_into_wrong_table.md) | `the_writes_of_a_fork_go_only_to_the_tables_and_columns_that_they_named` |
| [A late migration loses an update](bugs/known_migration_lost_update.md) | `a_node_that_is_killed_during_its_vote_refuses_writes_until_it_knows` |
| [A rolled-back member blocks joins](bugs/stuck_member_blocks_joins.md) | `a_rolled_back_disk_that_is_the_member_again_takes_a_snapshot…`, in the simulator only |
| [A damaged snapshot is merged](bugs/damaged_snapshot_reaches_tables.md) | `a_flipped_value_in_a_snapshot_that_is_merged_reaches_no_table` |
| [A cloned voter forks the schema](bugs/cloned_voter_forks_schema.md) | `the_first_voters_clone_passes_for_a_move…`, and the simulator's `the_clones_of_a_majority_decide_nothing…` |
| [A rolled-back sole voter decides](bugs/rolled_back_sole_voter_forks.md) | `a_pair_decides_after_any_shutdown_or_power_cut_and_only_with_both_nodes`, and the simulator's `pairs` |
| [A fork's remedy does nothing](bugs/fork_remedy_does_nothing.md) | `a_fork_whose_sides_have_retired_each_other_is_reported…` |
| [A shrinking file is called damaged](bugs/compact_raises_false_damage.md) | `a_file_that_shrinks_and_grows_again_under_reads_is_not_called_damaged` |

## New seeds

After the change to starting, the simulator ran 10,120 new seeds, of which over 2,100 decree a move.

- Two failed inside the fault model. 72011057 was the simulator's own bug, and is fixed. In 7072000273 a voter that had moved took over 5 s to recover its votes. Its peers answer it only once they hold its start, which came by a chain of snapshots. The check now leaves out that time.
- Of 2,107 beyond the model, nine failed. In six the new check demanded an image's branch, so we narrowed it, after tracing two of them. One fails without the change too, one has a trusted clone, and in 5072000123 both voters that held a seal were rolled back, so the fleet [forgot it](bugs/confirmed_schema_change_forgotten.md).
- That narrowing was too wide. Inside the model too, it excused any run that the booted node had never seen, if its disk was since rolled back or destroyed. It now applies only beyond the model.

A further 1,000 ran on a7f59e88, and one failed inside the model. In 5081000185, four of seven voters lost power while cut off, and went on without a write that none of them had ever held. That is as promised, but the check had counted a clone of one of the four as a holder. `voters_that_lose_power_go_on_without_a_write_that_only_a_minority_and_a_clone_hold` keeps that history.

The test against plain SQLite passed 1,000 new seeds.

## What the fixes cost

0.4.0 and 0a12fea0 ran the bad hour alternately, on a machine of 32 cores. That commit has the fixes to large writes and to mapped files. Every run passed all its checks.

```sh
meshrow bench bad-hour --nodes 6 --regions 3 --rows 1M --large-rows 250k --gap 300k --phase-secs 4 \
  --digests --settle 100 --node-cores 2,3,2 --observe fra,iad,sin --read-nodes 1 --read-rate 20k
```

| | 0.4.0, three runs | 0a12fea0, three runs |
|---|---|---|
| Seconds that the cores waited for their host | 1, 229, 268 | 756, 4, 231 |
| Small writes' p99 lag in calm, ms | 117, 132, 118 | 137, 121, 125 |
| In a burst | 136, 2,298, 140 | 3,751, 207, 2,189 |
| Beside a backfill | 125, 156, 124 | 206, 143, 188 |
| Beside a mass delete | 122, 139, 141 | 2,070, 134, 132 |
| Reads' p99 in a burst, ms | 2.4, 780, 4.6 | 2,890, 48, 718 |
| The backfill's own time, s | 1.33, 1.65, 1.12 | 2.09, 1.43, 1.76 |
| Thousands of rows that the retry loop wrote in 4 s | 493, 414, 475 | 304, 446, 438 |
| CPU-seconds in all | 862, 992, 955 | 1,214, 903, 1,112 |

The host held back CPU in four of the six runs, so they say little. Between the two quiet ones, the new code took 5% more CPU, wrote 10% fewer rows in the retry loop, and was slower in the burst. By the medians it took 16% more CPU. We have not traced that to any one fix.
