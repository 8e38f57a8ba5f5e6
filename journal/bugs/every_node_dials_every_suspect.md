# Every node dials every suspect

**Found by** [the bursts on 900 nodes](../bursts-at-900.md#one-machine-did-not-come-back), in which the checker reported `converges` as broken.

**How it showed.** The host of one machine took over half of its time, so its four nodes fell behind in a burst. When 5% of the fleet were killed and restarted, they also stopped answering in time. For the next 70 s, 689 nodes logged that they could not connect to that machine. Bare datagrams took seconds to reach it. Two minutes after writes had ended, its nodes still lacked 200,000 to 330,000 transactions.

Between quiet hosts, the 5 s after the kill had a p90 excess of 790 ms, against 220 just before. The engines' CPU rose by a fifth.

**Cause,** from reading and from those logs. For [`meshrow_members`](../../crates/core/src/engine/acks/reach/liveness.rs), each node judges each suspect by itself. It pings the suspect, asks two of its region, and asks all voters, who each call it again. Few of those links are open. So one suspect costs about 900 handshakes each way, on the node that is least able to make them, and 45 suspects cost every node over a hundred.

It probably also kept [3,000 members from forming a fleet](../three-thousand.md#they-did-not-form-a-fleet).

**Partly fixed.** From format 7 [only the voters inquire](../judging-once.md), so a member that is merely slow gets about ten dials. But once they have found it dead, each node pings it, unless it says that it is starting. That stays, because a member that a node can reach must count as alive there.

**Test.** `known_issue_that_every_node_dials_every_suspect` counts the dials in simulated time. Among 200 nodes, each death still costs over 100. The simulator charges no CPU for them, so it does not show the lag.
