# A replaced directory was retired with no operator, and its unsent writes were stranded

**Found by** reading the code, and then staged on real processes with a shorter grace.

**How it showed.** A node acknowledged 20 writes while cut off, and then booted on an empty mount point. The fleet retired its old member when the grace ran
out. Back on its own disk, the node stranded all 20, and a replay without `--force` skipped every one.

**Cause.** An hour of silence was taken for proof that a disk is gone. Nothing can prove that: a disk that is not mounted looks like one that was thrown away.

**Fix.** A replaced member is now awaited like any absent one, until it returns or an operator retires it. Status gives the command.
`--replaced-grace-seconds` still retires it after a set time, for fleets whose old disks never return.

A bolder replay is no way out. Once the markers are pruned, nothing shows whether a write would revive a row.

**Cost.** Replacing a disk takes one more command, and markers use disk until it is given.

**Test.** `retiring::by_default_a_replaced_directory_is_awaited_until_an_operator_retires_it`. It fails on the release before.
