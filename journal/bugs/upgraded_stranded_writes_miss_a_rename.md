# Writes that an earlier release stranded do not follow a rename

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** The release before stranded a write while the fleet renamed its column. After the upgrade, even `stranded replay --force`
skipped it, and did not say why. The old release would have replayed it.

**Cause.** Such a file has only ids and the change as SQL. In it a rename looks exactly like
[a fork that gave the id to another column](stranded_replay_into_wrong_table.md), where a replay writes into the wrong place.

**State.** The refusal stays, since the files hold nothing that tells the two apart, and it loses nothing. Its reason now names the way out, which is
to undo the rename for the replay. Replaying before the upgrade avoids it.

**Test.** `stranded::the_writes_of_a_fork_that_an_earlier_release_kept_are_judged_by_their_sql` shows why it must refuse.
`stranded::known_issue_that_writes_which_an_earlier_release_stranded_follow_no_rename` is expected to fail.
