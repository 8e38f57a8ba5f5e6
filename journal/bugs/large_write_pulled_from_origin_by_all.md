# Every region pulled a large transaction from its origin

**Found by** an independent test of large fleets, run by a model.

**How it showed.** With no fault, one transaction of 24 MB took 40 to 43 s to reach 60 regions, and its origin sent 1,400 MB.

**Cause.** A transaction over 15 MiB is not pushed, but its origin's next report is. Every node then asked whoever pushed that report for the
gap, and stayed with that peer while it had more. The origin served all of them at once, so none finished early enough to serve another.

**Fix.** No message changed.

- A node feeds two peers at a time with a long run of answers. The others get an empty answer, which old nodes already understand.
- An asker that gets nothing from the pusher and its nearest peers tries any member, about ten times a second at first.
- A node serves the pieces that it has staged, and a large transaction that it has yet to commit. Otherwise each doubling of the holders would wait for a whole copy and a whole commit.
- The origin pushes the first piece, so that every node starts looking at once.

The same case now takes 8 s, and the origin sends 111 to 123 MB. Both runs were debug builds on 32 cores, at load averages of 38 and 53.

**Considered.** Preferring a near peer whose summary has the range was the first plan. But a node of a one-node region hears few summaries,
and they say nothing of a partly staged transaction. Fixed places would let two peers with thin links hold up the fleet, so the slowest gives way.

**Cost.** A third asker waits, or pulls at second hand. A gap that nobody can fill is asked for more often in its first minute. Old nodes
still serve everybody at once, and search more slowly when they are turned away.
[Data that takes a link over about 6 s](heavy_data_reaches_many_regions_late.md) is still late.

**Tests.** `a_transaction_too_large_to_push_is_passed_on_before_it_is_whole` in `testing/sim/tests/sim/relays.rs`, for which the simulator
learned to limit uplinks, and `a_slow_peer_soon_gives_way_and_the_quickest_never_does` in `crates/core/src/engine/feeds.rs`.
