# A follower stayed on the losing side of a fork

**Found by** an independent test, run by a model.

**How it showed.** After a fork was mended, a follower of the retired side served that side's discarded rows for good.

**Cause.** An upstream that lacked one of the follower's decrees always counted as behind.

**Fix.** A follower also names the last transaction of each open origin. An upstream that has closed one of those earlier has a decree that the follower lacks, so it is not behind, and has given that side up. The follower then goes back, and says so. Our first idea was to look at the writes that it already names. Those leave out what is sealed, so the list was empty.

An independent test, run by a model, then showed a follower of the majority jump to the side that had used force, since that side has always retired the other. So a side that has ever used force no longer draws followers.

**What remains.** If such a side is the one that is kept, the other's followers still need `meshrow follow rewind`.

**Test.** `a_follower_of_one_side_of_a_fork_goes_back_once_the_other_has_retired_that_side`.
