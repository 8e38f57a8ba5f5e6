# A restart threw all stamps 12 hours ahead, after slow clocks were put right

**Found by** an independent test that staged public bug reports about similar systems, run by a model.

**How it showed.** Four nodes ran a day slow, and one was down while their clocks were corrected. Its start moved every node's stamps 12
hours ahead, and an older edit then beat a newer one.

**Cause.** The ledger records when stamps will be level with the time of day, but not for which time of day that was worked out. The
starting node took the level for slow clocks as its own, and its peers took it from there.

**Fix.** A saved level counts only while the newest stamp is itself ahead of the clock. If no clock was ever fast, it never is.

**What lost.** Using the level only when no peer answers would still throw the stamps ahead when a whole fleet reboots and one node is up
first.

**Cost.** A disk cannot tell this history from a true lead and a long stop. So a node that was down for longer than a true lead, and starts
cut off, now stamps by its clock until it meets a peer. Its concurrent edits lose meanwhile, as a slow clock's would.

**Test.** `clocks::a_node_that_was_down_while_slow_clocks_were_put_right_moves_no_stamps_ahead` in the simulator, with the node connected
and cut off. It fails without the fix.
