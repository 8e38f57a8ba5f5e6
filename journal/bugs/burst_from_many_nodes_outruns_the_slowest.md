# A burst from many nodes leaves the slowest seconds behind

**Found by** [the benchmark on 900 nodes](../bad-hour-again.md#why-the-bursts-still-miss).

**How it shows.** At 60,000 rows a second, up to 60 nodes were over 10,000 transactions behind. Ten seconds after the burst, at most four were.

**Profile.** The average writer ran for 53 to 55% of the burst, and waited for a core for another 18 to 23%. A machine that is a quarter slower has nothing to spare.

**Cause.** [A later run](../bursts-at-900.md) showed that they are the nodes whose hosts take over a quarter of their time, whatever their duty. Their writers now get a core of their own.

**Open.** It needs a cheaper writer. The throttle follows most peers, and never slows a client that is within its allowance. If it followed the slowest, one sick node would hold up writes everywhere.

**Test.** `known_issue_that_a_burst_from_many_nodes_leaves_the_slowest_seconds_behind`, in simulated time.
