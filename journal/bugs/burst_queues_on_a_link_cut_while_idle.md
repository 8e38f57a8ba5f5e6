# A burst of writes queued on a link that had been cut while idle

**Found by** CI, where `a_running_node_that_was_cut_off_gets_what_it_missed_by_one_way_only` failed twice.

**How it showed.** A node missed 2 MB in a cut of under 4 s, and returned over 1.5 Mbit/s. Now and then it received 3 to 10 MB, and took up to 56 s against the usual 16.

**Cause.** [A silent link gets only a trickle](slow_link_catches_up_late.md), but a link counted as silent only once an ask of push's own was overdue. If nothing had been pushed since the cut, it took everything for a round trip and 250 ms, though its peer was listed as down. A quick writer fits the whole burst into that. It queued on two planes, directly and by a detour, and a heal before the connections broke delivered every copy. Usually a member's report had been pushed during the cut, which hid the bug.

**Fix.** A link is also silent once a connection to its peer has failed, or a round of pings finds one unanswered for 1.5 s. The next answer to an ask or a ping ends that.

| The test, 64 runs each, side by side | Failed | Most received | Longest |
|---|---|---|---|
| Before | 3 | 5.75 MB | 26.7 s |
| After | 0 | 2.19 MB | 16.7 s |

A further 192 runs with the fix all passed, with at most 2.19 MB and 17.0 s. So did 1,000 new seeds of the simulator, from 9140000000.

**Wrong guesses.** We suspected [the fix for needless snapshots](connected_peer_takes_needless_snapshot.md), and a shortage of CPU. But the extra bytes were pushes, and slow writes hide the bug: 96 runs on crowded cores received at most 2.21 MB. With 72 nodes on one busy core, 23 runs of 24 took over 30 s instead.

**Cost.** From a peer's silence until its next answer, pushes to it from another region are left to repair beyond 64 KiB.

**A burst in the first 2.5 s of a cut** still queued several times over, since nothing shows the cut yet. Such runs received up to 4.6 MB and took up to 25 s. [A heavy origin's writes now cross once](../full-links.md), and the transport drops a lighter push that has waited for a second. `a_burst_just_after_a_cut_is_queued_only_once` counts what is sent into the cut. The test before it also counted a detour's first leg, which waits nowhere.

**Tests.** `little_of_a_burst_is_pushed_over_a_link_that_was_cut_while_idle`, in the simulator. `all_of_a_burst_is_pushed_over_a_link_that_was_cut_and_healed_while_idle` checks that the limit ends.
