# An image that lacks only other nodes' writes leaves no trace

**Found by** an independent test, run by a model.

**How it showed.** A peer strictly deleted a row, and the node showed that. An older image of the node then booted with two voters that were as far behind, and showed the row. Status warned that the disk could be an image. After the heal the warning went, and nothing said that it had been one.

**Cause.** A node knows that its disk was old only from [a lost transaction of its own member](rolled_back_disk_says_nothing.md). It had made none since the image. With 15 s before the power cut, the warning came.

That history no longer gives an old answer, since [one more voter must return](../one-more-voter.md). But an image can still lack a write that only a minority of the voters held.

**No fix can give the warning in every case.** Take two histories, in both of which a peer sends a delete and the node then loses power:

1. The delete arrives, and a client reads its result. The power fails before any frame from the node has reached a peer. The node boots from an image that was taken just before the delete.
2. The delete is lost on its way, and the node boots from its own disk.

Afterwards every disk and every memory in the fleet is the same in both. So a node that says that its disk was old in the first says so in the second, after a plain power cut. To tell them apart, a peer would have to record each write as shown before the node showed it. Reads would then wait for the network. A node can truly say only that its disk may be old, and status does.

**A partial fix, which we did not build.** The author of a strict write could remember who confirmed it, and tell that member. That takes a new message, and misses other writes, and authors that restart. The rows are right after the heal.

**Test.** `known_issue_that_an_image_that_lost_only_the_writes_of_others_never_says_so` is expected to fail.
