# Five cut-off nodes were emptied in turn, each after exit status 0, and a strict write was gone

**Found by** an independent test of membership, run by a model, as it tried to break [an earlier fix](cut_off_three_stop_with_0.md).

**How it showed.** Five of nine nodes were cut off and confirmed a strict write. Each in turn was stopped, emptied and started. The last exited with 0, though it held the only copy.

**Cause.** It counted the summaries that the other four had sent before they stopped. Nothing took a summary back when an empty directory answered at its sender's address.

**Fix.** A node forgets a member's summary once another directory speaks from that address. As it stops, it asks the address of each member that it remembers, and stays for the answer.

The first attempt looked only at summaries, and failed one of two runs. An empty node that reaches no seed has no fleet, so its frames are dropped before that point.

**Cost.** The last node of a fleet takes 250 ms more to stop. A node cannot learn that a peer's directory was deleted if nothing answers there by then, so exit status 0 speaks of that one directory.

**Test.** `stops::a_peer_that_has_come_back_empty_is_no_longer_a_copy`, in the simulator's suite. It fails without the fix, and with the first attempt.
