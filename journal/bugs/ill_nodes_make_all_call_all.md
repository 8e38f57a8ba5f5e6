# A few ill nodes made every node call healthy members

**Found by** [a run on 900 nodes](../where-the-time-goes.md#the-main-job), and then staged on one machine by a model.

**How it showed.** Four nodes lost their links to other regions. Nobody was dead, but each healthy node dialled dozens more peers. Among 900, a node's sockets rose from 1,000 to 1,750. A region that had been cut off for 20 s likewise came back with accusations against 131 of 135 healthy members.

**Cause.** `Members::judge` accused a peer on one node's word, though that node's own links might be at fault. [Every node then dialled each suspect](every_node_dials_every_suspect.md).

**Fix.** A node accuses a far peer only once another far peer has promptly answered a later ping. If none has, it pings a far voter. It also holds back while two of its recent accusations have been denied, as those of a node that is short of time will be.

The first idea was that a node which has failed two far peers accuses nobody far away. It was dropped unbuilt: in a large cut, a healthy node passes many silent members in a row, and nobody else would ever accuse those.

**Tests.** `nodes_that_have_lost_their_far_links_accuse_no_far_peer` and `a_region_that_was_cut_off_returns_with_no_accusations`, in the simulator.
