# Two nodes on one machine could expire rows early

**Found by** a model's review of the manual's caveats.

**How it showed.** If their machine's clock was fast, they were two clocks that had passed the deadline.

**Cause.** Clocks were counted by address.

**Fix.** A pong ends with a hash of the kernel's boot id, and each machine counts once. That applies once a node has heard of a second machine since its start, so that a fleet on one machine still sweeps.

**What remains.** Nodes on one machine that have heard no other since they started still count as several.

**Test.** `overlay::clocks::tests::nodes_on_one_machine_have_one_say_in_what_has_passed`.
