# A lease pins a follower to a cut-off upstream

**Found by** an independent test, run by a model.

**How it showed.** A follower stayed with a cut-off member to which no client wrote, and kept its old rows until the heal.

**Cause.** A holder of leases that loses the voters replaces its row in `meshrow_presence`. The follower shows that write, and then every fresh upstream lacks it.

**Fix.** A member that is cut off alone no longer replaces that row, which ends the case that was found. One that is cut off with others still must, and nothing was tried for that. An outline does not tell a node's own writes from its clients'.

**Test.** `known_issue_a_holder_that_is_cut_off_with_others_writes_though_no_client_does` shows the write. A test on five processes showed the whole fault in only one run of nine, and we did not find out why.
