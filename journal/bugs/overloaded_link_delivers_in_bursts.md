# Writes cross an overloaded link later than it allows

**Found by** the traffic simulator, when a test that took one run's median lag began to fail.

**How it shows.** A region's link narrows to 0.8 copies of the writes, for 14 s. One copy in order would make the median write under 2 s late. Over twelve seeds it is 3 to 7 s late, and 4.8 s on average. Nothing is lost, and no snapshot is taken.

**Cause.** It is only partly traced, on three seeds. Little gets through in the first 3 s or more, while pushes still overflow the link. Later the region applies almost nothing for about 5 s, and then in one second five times what the link carries. So writes that have crossed wait in the inbox. We have not found for what. The pace of a backlog, which begins at 5 s of age, is the first thing to check. If the busiest origin is behind the link, writes in the other direction are later still.

**A wrong guess.** We expected the order of pulls to starve some origins. But all that cross in one direction have about the same median lag.

**This is open.**

**Tests.** `known_issue_writes_cross_a_link_that_cannot_carry_one_copy_later_than_it_allows`, in `testing/traffic/tests/bad_links.rs`, shows it. The test that failed allowed 6 s on one seed, where changes that had nothing to do with links gave 5.6, 6.1, 7.9 and 7.2. Now it allows a mean of 5.5 s over twelve seeds, and checks how much of the link brings new writes.
