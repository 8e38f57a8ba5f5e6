# A damaged follower went back in silence

**Found by** an independent test, run by a model.

**How it showed.** A follower had shown a delete that only a dead member held. After one flipped bit it served the row again, and counted no setback.

**Cause.** It discarded its outline with its files, so it told the next upstream that it had shown nothing.

**Fix.** The outline and the count of setbacks go into the file `discarded` first, and judge the next copy. Damage that keeps the directory from opening at a start still leaves no outline to save. The follower then starts as an empty one does.

**Test.** `a_damaged_copy_is_not_replaced_by_one_that_lacks_a_write_unless_it_says_so`.
