# A replay that never reached the fleet made another node drop the write

**Found by** an independent test, run by a model.

**How it showed.** Two nodes listed a write. One replayed it while cut off, and that replay was lost or stranded. A replay on the other then dropped the last copy, and the keyed retry got 200.

**Cause.** The [fix for two nodes that settle one write](two_nodes_replay_one_write.md) noted only that a replay had been made. It also trusted the list of idempotency keys, which keeps those of stranded transactions.

**Fix.** The note has the stamp of the replay. A node tells of a replay, or follows one, only if it holds it. It looks in its log instead of the list of keys. The transaction that lets a retry succeed depends on the replay.

**Cost and limits.** A replay or a discard reads the log once more. If the replayer cannot tell (it has left, has lost `stranded.db`, or the fleet lacks format 5), and the log does not show the replay, the write stays listed. A forced replay then writes it again, and a discard claims it.

**Tests.** In `shared_lists`: `a_replay_that_never_reached_the_fleet_takes_nothing_off_another_list` and `a_replay_that_was_stranded_too_does_not_confirm_a_discarded_write`. The limit has `known_issue_that_a_discard_claims_a_write_whose_replay_no_list_or_log_shows`.
