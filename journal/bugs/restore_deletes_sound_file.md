# A restore deleted the only copy of later writes

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A fleet of one lost its log and set its sound `data.db` aside. `restore --new-fleet` then removed that file, with 100
rows that the backup lacked.

**Cause.** Salvage strands the changes whose versions a file still has, and took the pruned ones to be in the fleet. That is false of a
fleet that has gone back to a backup.

**Fix.** A folder is removed only if its file is of the same fleet, and that fleet has sealed as far as the file has pruned. Otherwise it
stays, and status warns. A rule that founding never removes a folder was not enough, since the next start salvages again.

**Test.** `restores::a_restore_keeps_a_sound_file_that_has_pruned_writes_which_the_backup_lacks`. It fails on the release before.
