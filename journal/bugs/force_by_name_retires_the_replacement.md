# Force retired a lost voter's replacement

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two of three voters lost their disks and started empty. The first `member retire --force` let both be admitted. The second then retired the running
replacement of that name, and stranded about 120 of its writes.

**Cause.** A name meant the member that had it now, so its meaning changed between the two commands. Force skips the test for a running member.

**Fix.** With force, a name that also fits a replaced member is refused. The error gives both ids, and says which is the old directory.

**Test.** `retiring::force_does_not_take_a_lost_members_name_for_its_replacement`. It fails on the release before.
