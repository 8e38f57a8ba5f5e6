# A node that had answered from an old image never said so

**Found by** a check of the design's limits on real processes, run by a model.

**How it showed.** An image booted with two voters that were as far behind, and showed a deleted row. Status warned that its disk could be old. After the heal it fetched its own lost delete from a peer.
The warning then went, and nothing in status or the log told this from a power cut. A node whose run the fleet refused logged no cause either.

**Cause.** Only the rules for starting used that knowledge.

**Fix.** A node logs a warning once peers show it transactions of its own member that its disk lacked. It logs another when the fleet refuses its run.

**Test.** `booting::an_image_that_passed_for_a_power_cut_says_so_once_it_knows_and_keeps_its_writes` covers the first warning.

**Still open** for [an image that lacks only other nodes' writes](image_without_own_writes_stays_silent.md).
