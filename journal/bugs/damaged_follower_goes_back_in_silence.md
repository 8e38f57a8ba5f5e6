# A damaged follower went back in silence

**Found by** an independent test, run by a model.

**How it showed.** A follower had shown a delete that only a dead member held. After one flipped bit it served the row again, and counted no setback.

**Cause.** It discarded its outline with its files, so it told the next upstream that it had shown nothing.

**Fix.** The outline and the count of setbacks go into the file `discarded` first, and judge the next copy. For a file that no longer opens, the file `outline` has a second copy, which the log brings up to date. That costs two more syncs for each 10 s or 8 MB of changes. If the log is damaged too, the writes since that copy are forgotten.

**Tests.** `a_damaged_copy_is_not_replaced_by_one_that_lacks_a_write_unless_it_says_so` and `a_copy_that_no_longer_opens_still_tells_which_writes_it_has_shown`.
