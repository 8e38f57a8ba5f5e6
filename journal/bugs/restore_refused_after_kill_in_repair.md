# A restore refused a node that was killed as it set its files aside

**Found by** an independent test, run by a model.

**How it showed.** A lone, damaged node was killed just after it had made its blank `data.db`. `restore --new-fleet` then asked for an empty directory, which would have left the later writes behind in `set-aside/`. `init --from-existing` founded a fleet from the blank file.

**Cause.** The identity is written last. Until then it names the old fleet, so the blank files passed for a member's.

**Fix.** An identity whose log is in the last folder of `set-aside/` says nothing about the live files, which are then judged by what they hold. `init --from-existing` goes through the same check.

**Test.** `moving_data::restore_takes_a_node_that_was_killed_just_after_it_set_its_files_aside`, in the node suite. Its first version passed without the fix, since it left the spare log, which a repair removes.
