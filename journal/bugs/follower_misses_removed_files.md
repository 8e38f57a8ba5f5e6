# A follower did not notice that its files were removed

**Found by** comparing a follower's supervisor with a member's, duty by duty.

**How it showed.** After `data.db-shm` was removed, programs that had the file open got no error, as they do on a member. A removed log went unnoticed. A removed `data.db` made the follower forget which writes it had shown, so it could go back in silence.

**Cause.** It had a supervisor of its own. That never looked for removed files, and never allowed the restart that a lost index or an unreadable page calls for.

**Fix.** Both roles run under one supervisor, and use one check of their open files. A follower takes a removed file for damage, and copies its rows again. At a start, the file `outline` shows that a `data.db` is missing.

The roles still differ in how they recover. Their marks share the handling of the file, but not its contents: a member's has versions and votes, and a follower's only a count.

**Tests.** `programs_read_no_frozen_state_after_one_of_its_files_is_removed` and `a_copy_whose_file_is_removed_still_tells_which_writes_it_has_shown`.
