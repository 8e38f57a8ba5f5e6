# A lease pins a follower to a cut-off upstream

**Found by** an independent test, run by a model.

**How it showed.** A follower stayed with a cut-off member to which no client wrote, and kept its old rows until the heal.

**Cause.** A holder of leases that loses the voters replaces its row in `meshrow_presence`. The follower shows that write, and then every fresh upstream lacks it.

**Fix.** A member that is cut off alone no longer replaces that row, which ends the case that was found. One that is cut off with others still must, and janitors and expiry write there too. So the follower now looks before it shows such a write. Once its upstream is 2 s stale and has got no fresher for 1.5 s, it holds the next write back for up to 3 s. It asks its other upstreams meanwhile, and moves to one that is fresh. It does so once for each cut.

| Other option | Why not |
|---|---|
| Let the follower go back over a node's own writes | An outline does not tell them from clients' writes, and its tokens have covered them |
| The upstream keeps such writes from its streams | Its own tokens would hang on a follower that has nowhere else to go |
| Leave any upstream that is 2 s stale | Followers would flock from one that only lags, and each move costs a comparison |

A write in the first 2 s of a cut still keeps the follower there, whoever makes it. A holder waits longer than that.

**A hole in that fix.** Another such test started the follower during the cut. Its first comparison brought the write, with no look before it. So a follower with several upstreams now first asks how stale the one that it begins with is. From 3.5 s, it looks for a fresh one in the same way. That costs a round trip at each start, or 3 s more if that upstream is silent. Demanding freshness in the first greeting lost: upstreams refuse that while they know no staleness, so a fleet's start would scatter its followers.

There is still no look before an upstream that it turns to after another has failed, nor if the upstream has restarted during the cut and so knows no staleness.

**Tests.** `one_that_starts_beside_a_cut_off_upstream_takes_its_rows_from_a_fresh_one`, `it_asks_all_others_once_before_the_first_write_of_an_upstream_that_has_lost_touch` and `a_write_of_a_cut_off_upstream_does_not_keep_it_from_a_fresh_one`.

An independent test has since shown both of the cases that remain at a start: the first upstream is down and the second cut off, or the cut-off one has restarted. They have no test yet.
