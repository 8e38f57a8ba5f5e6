# A refused start, or a restore, emptied `tmp/`

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** A node that was pointed at another program's directory refused it, but had deleted its `tmp/uploads`. `restore` deleted
the backup that it was given, if that lay in `tmp/`.

**Cause.** Locking a directory emptied `tmp/` before anything had checked whose it was.

**Fix.** The node removes only files of the names that it makes there. Emptying the folder after the checks would not have been enough: a
directory with no `data.db` is accepted, and the first start after a restore would still have taken the backup. Locking no longer truncates
a file named `lock` either.

**Test.** `restores::only_the_nodes_own_leftovers_are_removed_from_its_scratch_folder` and
`restores::another_programs_directory_is_refused_with_all_its_files`. Both fail on the release before.
