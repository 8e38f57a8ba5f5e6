# A few ill nodes make every node call healthy members

**Found by** [a run on 900 nodes](../where-the-time-goes.md#the-main-job), and then staged on one machine by a model.

**How it shows.** Four nodes lost their links to other regions. Nobody was dead, but each healthy node dialled dozens more peers. Among 900, a node's sockets rose from 1,000 to 1,750.

**Cause.** `Members::judge` accuses a peer on one node's word, however many that node has just accused. [Every node then dials each suspect](every_node_dials_every_suspect.md).

**This is open.** No fix has been tried. A node that has just failed to reach two far peers should accuse nobody outside its region.

**Test.** `known_issue_a_few_ill_nodes_make_healthy_ones_call_each_other`, in the simulator.
