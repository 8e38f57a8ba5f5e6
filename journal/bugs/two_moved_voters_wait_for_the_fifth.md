# Two voters at new addresses wait for a fifth that is down

**Found by** an independent test, run by a model, and then staged in the simulator. 0.4.0 does the same. It is a limit of the design.

**How it shows.** One voter of five is down. The processes of two more restart together at new addresses. All four answer clients, but schema changes get `no_majority` until the fifth is back. If the two restart in turn, decrees go on.

**Cause.** A voter that has moved recovers its votes only from three other voters that have theirs, or from all four. Here only two have theirs.

**Why no fix is possible.** Take a second history: the two are clones with their machines' memory, and their originals are cut off with the fifth voter. Those three are a majority, and pass a decree. The other four nodes see the same in both histories, so if they decided in the first, they would fork the fleet in the second.

**Tests.** In the simulator's `moves`: `two_voters_that_restart_together_at_new_addresses_vote_only_once_the_fifth_is_back`, `clones_of_two_voters_with_their_marks_fork_nothing_while_the_originals_decide_with_the_fifth` and `two_voters_may_restart_in_turn_at_new_addresses_while_one_of_five_is_down`.
