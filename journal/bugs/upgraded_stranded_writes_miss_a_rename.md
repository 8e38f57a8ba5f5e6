# Writes that an earlier release stranded do not follow a rename

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** The release before stranded a write while the fleet renamed its column. After the upgrade, even `stranded replay --force`
skipped it, and did not say why. The old release would have replayed it.

**Cause.** Such a file has only ids and the change as SQL. In it a rename looks exactly like
[a fork that gave the id to another column](stranded_replay_into_wrong_table.md), where a replay writes into the wrong place.

**Fix.** At its start, a node records its schema as the basis of each such change that still fits it. So they follow any rename from then on.
They are still checked against today's constraints, since nothing says which they were written under.

**The operator names** a rename that the node had applied before its upgrade. The file holds nothing that tells that from a fork. The fleet's ledger does not record force on the other side,
and the rename may have come in a snapshot, which has no former names. With `stranded replay --renamed`, the replay describes each change under the former names, and that must still match the SQL that was kept.

**Tests.** `stranded::writes_that_an_earlier_release_stranded_follow_a_rename_after_the_upgrade` fails without the fix. `stranded::the_writes_of_a_fork_that_an_earlier_release_kept_are_judged_by_their_sql` shows why it must refuse.
`stranded::writes_that_an_earlier_release_stranded_follow_the_earlier_renames_that_the_operator_names` covers the flag.
