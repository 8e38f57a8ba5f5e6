# An image that lacks only other nodes' writes leaves no trace

**Found by** an independent test, run by a model.

**How it showed.** A peer strictly deleted a row, and the node showed that. An older image of the node then booted with two voters that were as far behind, and showed the row. Status warned that the disk could be an image. After the heal the warning went, and nothing said that it had been one.

**Cause.** A node knows that its disk was old only from [a lost transaction of its own member](rolled_back_disk_says_nothing.md). It had made none since the image. With 15 s before the power cut, the warning came.

**Still open.** No fix has been tried. The write's author could remember who confirmed it, and tell that member. That takes a new message. The rows are right after the heal.

**Test.** `known_issue_that_an_image_that_lost_only_the_writes_of_others_never_says_so` is expected to fail.
