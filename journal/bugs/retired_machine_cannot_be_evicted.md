# A retired machine could not be evicted

**Found by** an independent test of 0.4.0, run by a model.

**How it showed.** An operator retired a machine, and then tried to evict it, which gave 404. The machine restarted, joined again with the fleet's secret and read new rows. Automatic retirement leads there with no mistake at all.

**Cause.** An eviction could be proposed only for a current member. Seconds after a retirement, a seal also dropped the member's name.

**Fix.** The decree may name a retired member. Nodes of 0.4.0 already apply that rightly, since only the proposer refused it. From format 5, the fleet keeps a retired member's name for as long as its key. If the machine has joined again, its new member is evicted, whichever id was given.

**Considered.** Any eviction shuts out a retired machine, since it then needs a ticket. So we thought of accepting an unknown name. But a mistyped name of a live member would then succeed, and leave that member in. A list of names on each node's own disk needs no format, but a node that joined later would lack it.

**Cost.** Format 5, and one name in the fleet state for each of the latest 16,384 retirements. A machine that was retired before format 5 must be named by its id.

**Tests.** `a_retired_machine_is_evicted_by_its_name_or_id_and_does_not_join_again` in `crates/meshrow/tests/node/eviction.rs`, which fails on 0.4.0. The simulator has `a_machine_that_is_retired_already_can_be_evicted_before_or_after_the_seal`.
