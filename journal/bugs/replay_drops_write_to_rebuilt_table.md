# A replay applied half of a transaction, and erased it

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node wrote to two tables, and was retired. The fleet rebuilt one of them under the same name. `stranded replay` exited with 0 and emptied the list, but that table's row was nowhere.

**Cause.** A replay left out dropped tables and columns on purpose, as the merge does for a late write. Two tests asserted that, though the manual promised a skip. It also fitted effects to the schema only once, before its first transaction.

**Fix.** A transaction that names anything dropped is skipped and stays listed. `--force` writes it to a table or column of the old name, under that one's constraints, and skips it if there is none. A table or column that was renamed while another took its name needs `--force` too. The writer checks again that each effect fits whole, so a drop during a replay loses nothing.

**Limits.** If the stranding node's own schema already lacked the table or column, no name is known. Only `--force` then replays the rest, and the reply counts it as `partial`.

**Tests.** In `stranded`: `a_replay_follows_the_fleets_renames_and_waits_for_what_it_dropped_to_be_created_again`, `only_force_replays_a_write_whose_tables_name_has_passed_to_another`, `what_was_dropped_is_left_out_only_by_force_and_only_if_its_name_is_not_known` and `a_drop_during_a_replay_leaves_every_later_transaction_in_the_list`.
