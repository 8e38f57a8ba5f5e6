# An evicted machine stayed a member

**Found by** an independent test, run by a model.

**How it showed.** A retired machine joined again, and was evicted through a node that had not heard of that. Its key was revoked, but its new member stayed, and pruning stopped.

**Cause.** The node chose the members to evict from its own, stale state. That passed once [retired members could be evicted](retired_machine_cannot_be_evicted.md).

**Fix.** After its decree, the node knows of every earlier admission. It then also evicts each member that has the revoked key. One that has yet to name a key is shut out too, and the reply lists it as needing a ticket.

**Considered.** Catching up first. The machine could still join between that and the decree, and force must work with no majority.

**Cost.** Evicting a member that never named its key takes up to 10 s longer.

**Test.** `eviction::an_eviction_takes_the_member_that_the_machine_became_unknown_to_the_asked_node`.
