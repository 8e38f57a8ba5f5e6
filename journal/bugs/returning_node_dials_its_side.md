# A node that returns from a cut dials most of its side

**Found by** the simulator's guard at two sizes, when other changes moved its seed.

**How it shows.** 36 of 120 nodes are cut off for 15 s. The voters' lists of the dead are empty 1.3 s after the heal. But 2.5 to 6 s after it, on two seeds of four, some of the nodes that returned each ping 16 to 23 of the others. They answer, so the cost is only the dials.

**Cause.** That is the last ping, which a node gives to each member that the voters' word names. So these nodes still go by a list from just after the heal. The rest is from reading the code. Voters try absent members in turn as gatherers, and then leave them for a better one. One that was left keeps the voters' old lists for 2.5 s, and goes on passing them to its group, which keeps them for 2.5 s more. Its list changes as the old ones expire, and so can pass for the latest news.

**This is open.** A gatherer could stop passing the word on once the voters skip a call, and a word could stop counting once other sources have spoken twice since. Neither has been tried.

**Test.** `known_issue_a_node_that_returns_dials_most_of_its_side`, in the simulator. The guard of a third's return leaves out those dials until this is fixed.
