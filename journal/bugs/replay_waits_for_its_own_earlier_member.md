# A rebuilt node's replay waited for its own earlier member

**Found by** `unsent_writes_that_only_a_damaged_file_has_are_stranded_and_replayed_only_by_force`, which failed once on a loaded machine.

**How it showed.** A plain replay after a rebuild was refused until the damaged directory's member was retired.

**Cause.** A node knew its earlier members only by their key. That member had been cut off just after it joined, so we infer that the fleet had not heard of its key.

**Fix.** The identities in `set-aside/` count too.

**Test.** `a_rebuild_tells_of_unsent_writes_that_neither_the_tables_nor_the_log_still_have` replays under a key that the fleet does not know for the earlier member.
