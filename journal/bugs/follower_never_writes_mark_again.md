# A follower never wrote its removed mark again

**Found by** an independent test, run by a model.

**How it showed.** After a cleaner had removed its mark, a follower that restarted while cut off answered nothing.

**Cause.** It went on writing to the deleted file.

**Fix.** It looks at each beat, and puts the file back.

**Test.** `it_puts_its_mark_back_if_a_cleaner_removes_that`.
