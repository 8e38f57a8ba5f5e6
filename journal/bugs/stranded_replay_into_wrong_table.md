# A replay wrote into another table or column

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a fork was mended, `stranded replay` put a row of `blocked_hosts` into `allowed_hosts`, and a note into a column of
weights. A restored backup gave the same with no fork.

**Cause.** Effects name tables and columns by id, and `stranded.db` kept nothing else. Two sequences of decrees give the same ids to
different things.

**Fix.** `stranded.db` now keeps a *basis* with the effects: their fleet, their schema, and the number and digest of a decree that left that
schema. If today's ledger has that digest, the ids still hold, and a replay follows renames as before. Otherwise names, types and keys must
agree. A name under another id needs force, and a missing name is skipped even with force, so the transaction stays in the list. For a file
of an earlier release, the effect is described again under today's schema and compared with the SQL that was kept.

**What lost.** Comparing names alone would have refused every replay after a rename. Trusting ids under force would have kept the bug, one
flag away.

**Cost.** The ledger remembers 256 digests. A rename further back than that cannot be told from a fork, so its transactions are skipped
until the name exists again.

**Test.** `stranded::the_writes_of_a_fork_go_only_to_the_tables_and_columns_that_they_named` and
`stranded::the_writes_of_a_fork_that_an_earlier_release_kept_are_judged_by_their_sql` fail on the release before.
`stranded::a_replay_follows_the_fleets_renames_and_waits_for_what_it_dropped_to_be_created_again` guards what worked.
