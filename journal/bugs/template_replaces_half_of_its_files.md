# A template replaced only some of its files

**Found by** an independent test, run by a model, on real processes.

**How it showed.** A certificate that was a mount of its own stayed old, beside a new key.

**Cause.** A rename was taken never to fail once its draft was written.

**Fix.** A mount or an immutable file is refused before any rename. If one fails all the same, the earlier files get their old bytes back.

**Test.** `commands::renderings::no_file_changes_if_one_is_a_mount_of_its_own` and `a_rename_that_fails_takes_the_earlier_ones_back`.
