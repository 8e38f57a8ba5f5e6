# A crowd took nearly three times the memory budget

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** 1,000 PostgreSQL clients with one query of 30 KB each took a node of 512 MiB to between 850 and 1,440 MiB, which it kept after they had left.

**Cause.** The budget counts what is allocated. The allocator kept freed memory, in the heaps of over 150 threads, and nothing returned it on an idle node.

**Fix.** A thread watches the process's real memory. From half of the budget until it is under 40% again, freed memory goes back to the system at once.

**That was not enough.** The thread looks ten times a second on an idle node, and on 32 cores a crowd frees more than the budget between two looks. On a quieter machine 11 runs of 12 peaked at 540
to 793 MiB. We first blamed a larger type in the translator, and shrinking it changed nothing. Now the request that reserves room while 15% of the budget is in use switches the allocator over itself.
All 12 runs then peaked at 254 to 379 MiB.

**Cost.** The thread wakes 10 to 50 times a second. Above that line, new blocks fault their pages in again.

**Tests.** `what_a_crowd_has_freed_goes_back_before_the_budget_is_passed` and `a_crowd_that_meets_an_idle_node_keeps_to_the_budget_from_its_first_moment` in `crates/meshrow/tests/node/crowds.rs`.
