# A damaged follower went back in silence

**Found by** an independent test, run by a model.

**How it showed.** A follower had shown a delete that only a dead member held. After one flipped bit it served the row again, and counted no setback.

**Cause.** It discarded its outline with its files, so it told the next upstream that it had shown nothing.

**Fix.** The outline and the count of setbacks go into the file `discarded` first, and judge the next copy. For a file that no longer opens, the file `outline` has a second copy, which the log brings up to date. That costs two more syncs for each 10 s or 8 MB of changes.

At first a damaged log still lost the writes since that copy in silence, even beside a sound `data.db`. Their only record is gone, so nothing can judge the next copy by them. The follower now counts a setback and warns, unless its mark or an unbroken log proves that it has forgotten nothing. Often it has then lost nothing, so the warning says that it *may* have gone back. Refusing until a rewind would stop a follower for each damaged log.

A second independent test found that a damaged log which still opened was silent, even where the mark proved the loss. The mark is now asked at every open. After a boot there is none, so such a log looks like a power cut. A new copy that has not been shown is left out: at first it counted a setback at each restart, as a third test found.

**Tests.** `a_new_copy_that_has_not_been_shown_counts_no_setback_at_a_restart`, `it_counts_a_setback_if_its_files_open_but_lack_what_it_has_shown`, `a_damaged_copy_is_not_replaced_by_one_that_lacks_a_write_unless_it_says_so`, `a_copy_that_no_longer_opens_still_tells_which_writes_it_has_shown`, `it_counts_a_setback_once_damage_has_left_no_record_of_its_last_writes` and `a_log_that_is_lost_after_a_clean_stop_is_no_setback`.
