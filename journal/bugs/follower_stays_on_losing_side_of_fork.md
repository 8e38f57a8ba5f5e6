# A follower stayed on the losing side of a fork

**Found by** an independent test, run by a model.

**How it showed.** After a fork was mended, a follower of the retired side served that side's discarded rows for good.

**Cause.** An upstream that lacked one of the follower's decrees always counted as behind.

**Fix.** A follower also names the last transaction of each open origin. An upstream that has closed one of those earlier has a decree that the follower lacks, so it is not behind, and has given that side up. The follower then goes back, and says so. Our first idea was to look at the writes that it already names. Those leave out what is sealed, so the list was empty.

While each side has retired the other, neither can tell which will be kept. A follower that changes its upstream then can go back in either direction, and counts each time.

**Test.** `a_follower_of_one_side_of_a_fork_goes_back_once_the_other_has_retired_that_side`.
