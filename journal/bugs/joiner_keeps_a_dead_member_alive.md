# A joiner kept a dead member alive

**Found by** an independent test, run by a model.

**How it showed.** A new node got a dead machine's address. For the whole of its join, the dead member had `alive = 1` and its leased rows stayed live.

**Cause.** Whoever answered pings at an address was taken for the member that last started there.

**Fix.** [A node says that it waits](../members-that-wait.md), and is then a suspect like a silent one. A newcomer takes up the count of rumours that its address already has.

**Test.** `liveness::a_dead_machine_is_dead_to_all_while_a_joiner_has_its_address`, in the simulator.
