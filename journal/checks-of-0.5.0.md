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
| Pruning never advances under churn | [Reproduced, and open](bugs/overlapping_silences_stall_pruning.md). One fix was built, and failed |
| A replay overwrites an edit that it has not seen | [Fixed](bugs/replay_overwrites_edits_it_has_not_seen.md) |
| A failure during an undo leaves edits overwritten | [Fixed](bugs/undo_leaves_edits_overwritten.md) |
| A keyed retry runs twice after a rollback | [Fixed](bugs/rolled_back_disk_forgets_keys.md), but [open](bugs/rollback_as_new_member_forgets_keys.md) for very old keys on a new member |
| An old image answers old rows | [Fixed](bugs/known_rolled_back_disk.md), unless most voters are as old and boot with it |
| Old views mislead readers of the file | [Fixed](bugs/old_views_mislead_readers_of_the_file.md) |
| An old key of `-0.0` differs between nodes | [The audit mends it](bugs/old_key_of_zero_differs_between_nodes.md) on three nodes |
| Nodes differ while an index builds | [`INDEXED BY` is fixed, and the order of rows is open](bugs/nodes_differ_while_an_index_builds.md). We built a fix, and undid it |
| Imports change values, stop at a check, or take CSV for a script | [All](bugs/csv_import_changes_values_without_convert.md) [three](bugs/import_stops_halfway_at_a_check.md) [fixed](bugs/csv_header_taken_for_a_script.md) |
| An import takes a flipped value that no index repeats | No fix exists, since a foreign file has no checksum |
| Backups of over 64 GiB carry deleted values | [Fixed](bugs/large_backup_keeps_deleted_values.md), and staged only on a sparse file |
| A sorted `UNION ALL` gives dates a time | [Fixed](bugs/sorted_union_gives_dates_a_time.md) |
| A name's other addresses are not tried | [Fixed](bugs/silent_names_of_lost_region_cut_off_healthy_peers.md) |
| `log/` is deleted, and the power fails | [Fixed](bugs/removed_log_still_acknowledges.md) |
| A power cut beside damage to the log | Staged. The node warns and keeps the rest. [A wholly erased batch](bugs/damaged_last_batch_is_cut_silently.md) gave no warning, which is fixed |
| Unsent writes outgrow the log, and `data.db` is damaged | [Narrowed](bugs/damaged_file_loses_unsent_writes.md). [A silent case](bugs/rebuild_loses_unlogged_writes_in_silence.md) now warns |
| Another program fills the log's own disk | [Fixed](bugs/log_gives_its_room_away.md), as is the refusal that named the other disk |
| A start with under 4 MiB free answers nothing | Shows, and stays, since the node cannot catch up before it answers |
| A merge fills a disk that cannot punch holes | Not settled. Staging it found that [snapshots failed on ext3](bugs/snapshots_fail_on_ext3.md), which is fixed |
| A read through a second name is torn | [Fixed for hard links](bugs/other_users_read_through_hard_link_is_torn.md), and for a mount of the file alone unless the node is in a container |
| A program reads an image's file before the node starts | No fix exists, since none of our code has run |
| A container's reader keeps a wiped file | [Reproduced, and open](bugs/container_reader_keeps_wiped_file.md) where the node lacks a capability |
| A write that an earlier release discarded returns | [Fixed](bugs/write_discarded_before_upgrade_returns_after_repair.md) |
| A keyed retry across an upgrade gets 409 | Not reproduced from 0.1.0, 0.3.0 or 0.4.0, after adding or renaming a typed column |
| A joiner gets deleted values | [Fixed for its file, and open for its log](bugs/early_joiner_keeps_deleted_values.md) |
| Statements that fail in PostgreSQL are answered | [Narrowed](bugs/postgres_rejections_are_answered.md) |
| A write by key returns other values than SQLite's | Not reproduced. Keyed and scanned forms agreed |
| Views compare otherwise on the PostgreSQL port; `coalesce(flag, 'n')` matches false | No wrong rows against PostgreSQL 15. HTTP keeps SQLite's meaning |
| A query string gets `40001`; a time against text fails | [Narrowed](bugs/query_string_conflicts_without_end.md); [reproduced, and open](bugs/time_against_text_column_fails_on_excluded_rows.md) |
| A trusted disk stamps too early | [Open](bugs/idle_fleet_stamps_too_early.md). We built a fix, and undid it |
| Forks, clones and several images | See [which limits are real](limits-of-the-design.md) |
| A one-way link holds up an origin | [Fixed](bugs/lost_push_on_one_way_link_stalls_origin.md) |
| A schema change behind a large write delays others | [Reproduced, and open](bugs/schema_change_behind_large_write_delays_others.md) |
| Slow functions keep cores; a cut-off pair gives `overloaded`; small writes wait beside a large undo, or a slow write in a fleet of one | Not reproduced, in one run each. The pair's peers were paused, not cut off, and the load was light |
| A key of 60 MB; a large subscription under load | The key spread, and one small write waited 1.8 s. A subscription to 300,000 rows began in 1.7 s |
| A staged copy fills a small disk | [Fixed in part](bugs/staged_copy_fills_small_disk.md) |
| A full Btrfs wedges a node | No wedge or loss in six fills. In three, the node answered no reads until there was room |
| Directories and backups of 0.1.0 to 0.4.0 | Each opened whole on bf15693c, after a stop and after a kill. But [views from 0.2.0 changed their rows](bugs/upgrade_changes_rows_of_old_view.md), which is fixed |
| The other hangs in [the list of suspects](bugs/suspected.md) | Not staged |

## Tests that had been eased

A model that had not written the change compared each test with its old form, by reading.

| Test | Outcome | Second reader |
|---|---|---|
| The pager's four planted bugs | Restored. Each is caught | As strict |
| The page editor's two random tests | Back to 150 and 100 seeds | Not read |
| A head start with a retired member's write | Back to 16 tries | As strict |
| Salvage across a snapshot | Back to exactly one snapshot | As strict, though it now stages away a donor's old image |
| The alert on lag | Restored, after [a fix](bugs/lopsided_round_trip_moves_the_clock.md) | As strict |
| Images that boot together | Each failure beyond the fault model is printed, and compared with a list, which is empty | As strict on its 40 seeds |
| Waits in the tests of large work, and between leavers | Back to 60 s and 2 s | As strict |
| The file levels off under churn | Restored | As strict |
| The WAL between large writes | Back to 64 MiB, after [a fix](bugs/long_commits_keep_the_wal_from_starting_over.md) | As strict |
| A refused body of 250 MB | Restored, after [a fix](bugs/slow_sender_gets_a_reset.md) | As strict |
| A file that shrinks under reads | Restored, and [the wait that it hid](bugs/compact_beside_reads_shrinks_nothing.md) is fixed | As strict |
| A log's disk fills under a running node | Restored, with [a fix](bugs/log_gives_its_room_away.md) | Stricter |
| The order of two slow writes | Restored | As strict, but on the newer statements |
| Greedy clients | Restored, but the endless sort may get the documented 408. It did in three of five runs on two cores | Slightly weaker |
| A peer gets large writes by its log | [Fixed in part](bugs/connected_peer_takes_needless_snapshot.md). The old burst of 99 MB is back, in the simulator, and takes no snapshot at five pairs of speeds. On real nodes the outcome depends on timing, since a slow peer is meant to take one | Weaker on real nodes. The simulated forms are not read |
| Joiners get no deleted values | The first test is restored, after [a fix](bugs/early_joiner_keeps_deleted_values.md). The second's old form passed three runs of three, but it is not restored. It wants old values in both donors' files, and a slow donor that takes a snapshot has none | As strict. The second test is still weaker |
| A row past 1 GB, and a clock after days off | Each has a known issue's test again | The first is weaker, as it merges no row |
| Showing a large write together, beside a third writer | The old test was wrong, since the simulator called some small writes large. Its workload and limit are back | As strict |
| Upgrades with wipes, retirements and a fork | Ported to 0.4.0. One new variant failed, and passes after [a fix](bugs/fork_across_formats_cannot_be_mended.md). Only 0.2.0 made the compacted file's bug, so a unit test stages that | Weaker in part, for the compacted file |
| Going back to an earlier release | Stages its case or fails, beside 0.4.0. Beside 0.3.0 that form passed three runs of three, but it is not restored. The schema change must win a race against a key that 0.3.0 cannot read | As strict. The form for 0.3.0 is still weaker |
| Four planted bugs that only unit tests caught | Histories catch them again. With `branches-look-in-line`, an image stays its member, but no wrong row shows | Slightly weaker for one |
| A clone among many newcomers | A new history fails without the fix | As strict |
| The checker's seeds for each planted bug | Back to five for 28 of 30. Two get 15, since timing decides whether a run shows them: [three of five did on a starved machine](checker.md) | Weaker |
| The checker's bugs that had been made louder | Six lost their extra edits. One keeps its own, and several need tuned faults | Weaker |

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

Later sweeps:

| Seeds | After | Failed inside the model | Failed beyond it |
|---|---|---|---|
| 2,360 | The changes to forks and booting | Two, by [a stale clone](bugs/booted_voter_counts_a_stale_clone.md) | 5092000045 |
| 2,000 | The changes to one-way links and leaving | None | None |
| 2,600 | 188945c4 | None | Two of 747: 2093000118 and 5093000036 |
| 800, all with images | The same | None | Forks in 4094000037 and 4094000659, and a stale answer in 4094000477 |
| 8,650, some of them among those 800 | 67bf0f65 | Two: a stale answer after a boot in 6094000184, and a node that goes on waiting in 9094001044 | Five of 2,558: two forks, two stale answers and a node that does not catch up |

Their traces showed these causes:

| Seeds | Cause | Outcome |
|---|---|---|
| 5091000245, 2092000004, 6094000184, 2094001091, 5092000045, 5093000036, 5094002102 | [A stale clone counted as a voter](bugs/booted_voter_counts_a_stale_clone.md) | Fixed |
| 9094001044 | The simulator's operator gave no new ticket to an empty disk that had a member's key, though the manual calls for one | Fixed in the simulator |
| 4094003075 | [A restart hid a refused branch](bugs/restart_hides_a_refused_branch.md) | Fixed |
| 2093000118 | [A token that had passed waited again](bugs/passed_token_waits_again.md) | Open |
| 4094000037, 4094000659, 4094001059 | Every voter that held a decree was rolled back, so the fleet [forgot it](bugs/confirmed_schema_change_forgotten.md) | A known limit |
| 4094000477 | One disk of a pair was replaced, and only a clone that had never been started held its last writes | No node can know of that clone |

As those fixes landed, 15,100 new seeds ran, and 9,147 of them stayed inside the model. One of those failed, as it did before the fixes.
In 103000935 [an expelled node got no snapshot](bugs/expelled_node_with_a_seal_gets_no_snapshot.md). That is fixed.
With that fix, 2,000 more seeds ran, and 1,361 stayed inside the model. One failed, as it does without the fix, through a mistake in the simulator's check, which is fixed.
In 2104000055 a booted voter answers without a write that only two of seven voters hold. The check counted a waiting clone as a third holder, since it no longer took a disk for a clone once that had followed its member's move. `a_clone_that_follows_another_clones_move_counts_as_no_holder_either` keeps that history.

Ten of the 5,953 beyond the model failed:

| Seeds | What happened |
|---|---|
| 4102000744 | [A deleted row came back](bugs/mended_image_passes_on_a_sealed_off_branch.md). That is fixed |
| 4103000053, 4103000159 | Most voters were rolled back, and the fleet forgot a decree. 4103000071 and 4103000886 look alike, and are not traced |
| 2103000479, 3103000208 | A stale answer, beside the clone of one of a pair, and beside a trusted clone |
| 4102001036, 4103000384, 4103000046 | A node had yet to catch up by snapshot after 30 s. In the first two it seems to have waited for authors that were destroyed |

On 1568fe9b, 2,300 more seeds ran, and all 1,569 inside the model passed. One beyond it failed, as it did before that commit, and is not traced: in 2117000027 a member was retired though nobody had asked.

On ebdfeb62, 8,250 new seeds ran. 7130000042 failed inside the model: [a retirement needed force, though disks had only moved](bugs/late_admission_strands_a_moved_disk.md). Beyond the model, 7130000601 made the simulator itself panic. The one disk that it must keep had moved into a machine where a fault was still armed to destroy another. Both are fixed.

On 00d83555, which has the last change to the protocol, 20,000 new seeds ran, and 5,711 of them decreed a move. 0.4.0 ran the first 5,000 of the same seeds, with its own simulator.

| | Failed inside the model | Failed beyond it |
|---|---|---|
| 00d83555 | One of 14,516: 7150010804 | Five of 5,484: 2150020415, 4150000245, 5150000107, 5150000160 and 5150010107. They were [traced later](one-more-voter.md#what-the-simulators-failures-were) |
| 0.4.0 | One of 3,622: 2150000027 | Two of 1,378: 4150000245 and 5150000107 |

7150010804 fails through a mistake in that release's check. Two of three voters boot, and go on without a write that only the third ever held. The check overlooks one of those boots, because that disk has moved and still speaks under its former id.

The test against plain SQLite passed 10,100 new seeds: 1,000 at first, 6,900 on 260fdf29 and 2,200 on ca072e17.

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

On a quiet machine, 0.4.0 and bf15693c later ran [the whole bad hour](figures-of-0.5.0.md#the-bad-hour-on-six-nodes) alternately, and passed all checks. Calm and bursts had the same lag. These differed:

| | 0.4.0, three runs | bf15693c, three runs |
|---|---|---|
| CPU-seconds. The first run also loads the rows | 2,575, 1,547, 1,536 | 2,537, 1,644, 1,632 |
| An update of 1M rows is everywhere, s | 5.8, 5.7, 5.4 | 7.3, 6.7, 6.5 |
| Copies match after a node's death, s | 3.0, 3.0, 3.1 | 4.0, 4.3, 3.8 |
| Three sides match, s | 11.8, 10.4, 9.8 | 12.2, 12.8, 11.9 |
| Most memory, MB | 294, 244, 237 | 294, 307, 329 |

0.4.0 and a59e7b07 also ran [the calm benchmark on 60 nodes](figures-of-0.5.0.md#calm-on-60-nodes) alternately, each run with a new seed. Every run passed all its checks.

| | 0.4.0, three runs | a59e7b07, three runs |
|---|---|---|
| Seconds that the cores waited for their host | 110, 156, 175 | 122, 180, 187 |
| p99 lag, ms | 132, 138, 141 | 145, 144, 141 |
| p99 acknowledgement, ms | 8.8, 9.6, 14.1 | 8.7, 13.9, 16.9 |
| CPU for a row change, µs | 52, 50, 45 | 50, 46, 47 |

The tail may be a few milliseconds longer. We have not timed keyed writes, backups, the WAL's more frequent restarts after large work, or the sync of a large file after a kill.

## Reads against 0.3.0

[The figures of 0.4.0](figures-of-0.4.0.md#what-this-does-not-show) left open whether reads had become slower. They have not. 0.3.0 and ca072e17 ran alternately on a quiet machine, whose host held back at most 3 s of CPU in a run. Two cores are too few for this load.

| Reads' p99, ms | 0.3.0, three cores | ca072e17 | 0.3.0, two cores | ca072e17 |
|---|---|---|---|---|
| Calm | 3.1, 5.1, 2.1 | 1.0, 1.1, 1.3 | 141, 241, 320 | 5.1, 3.5, 2.9 |
| Burst | 50, 18, 20 | 14, 20, 10 | 400, 9,173, 928 | 88, 58, 34 |
| Backfill | 10, 7.6, 13 | 4.4, 8.0, 10 | 108, 9,602, 737 | 21, 30, 24 |
| Index | 4.2, 11, 8.3 | 3.1, 2.8, 3.5 | 95, 9,413, 803 | 26, 28, 22 |

```sh
meshrow bench bad-hour --binary PROGRAM --seed 5 --nodes 3 --regions 3 --rows 500k --large-rows 150k --phase-secs 4 \
  --phases calm,burst,backfill,index --digests --settle 100 --node-cores 3 --read-nodes 1 --read-rate 20k
```

That is an eighth of the rows of the earlier runs, and has no split.
