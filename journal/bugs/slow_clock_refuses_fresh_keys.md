# A node with a slow clock refuses fresh keys

**Found by** `meshrow-check run --seed 239757542 --nodes 5 --duration 100 --rate 100 --read-rate 50 --large-rows 5000 --skip-pruning`, in one run.

**How it shows.** The clocks of two nodes of seven were an hour slow, and a third's was then set back a year. From a second later, that node answered seven writes with `conflict`, since their keys were 3,599.8 s ahead of its time. The client's clock was right. The checker's promise of local answers failed, and the other ten held.

A cut-off node whose clock had just leapt by an hour did the same 27 times, in `meshrow-check run --seed 1 --claim-rate 100`. It said that no peer had confirmed the time since.

**Cause of the second.** The clock had leapt *back*. A node judges keys by the time that its peers last confirmed, counted on by its steady clock. But it kept that time only through a leap ahead. After a leap back it knew the time just as well, and threw it away.

**Fix.** The leap has a sign. A machine's sleep now moves the confirmed time too, and a key from a slightly fast client waits for that time, and not for the clock that has leapt.

**What remains.**

- A node that restarts after a leap, and is cut off, has no confirmed time. It cannot tell the leap from a longer stop, so it refuses.
- The first case is not fixed. A leap discards all readings of peers' clocks, and any two new ones can then overrule the node's own. If those two are slow, it goes by them until it hears the others. That takes three wrong clocks at once. `known_issue_that_after_a_leap_the_first_two_peers_decide_the_time` shows it.

**Tests.** `a_cut_off_node_stays_sure_of_the_time_whichever_way_its_clock_leaps_and_after_a_sleep`, and `retries::a_cut_off_node_whose_clock_leaps_back_runs_fresh_keys`.
