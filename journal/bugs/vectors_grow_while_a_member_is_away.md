# Vectors grow with each restart while a member is away

**Found by** an independent test, run by a model, with [the growth of reports](restarts_cost_more_while_a_member_is_away.md).

**How it shows.** While a member is away, each restart in the fleet adds two bytes to the abridged vectors that neighbours swap all the time. It adds 11 to the whole vectors that a starting node swaps. They shrink again once that member returns or is retired.

**Cause.** A vector lists every origin that no seal has closed, and nothing is sealed while a member is away. Start-up and catch-up take an origin that is missing from a vector as one that its sender lacks.

**This is open.** [A patch](../deputies.md#routine-vectors-leave-out-ended-origins) leaves ended origins out of abridged vectors, since the receiver can restore them from its own. It is not in the product. A starting node often cannot restore them, so each reader of a whole vector would have to learn that a run is implied by the start after it.

**Test.** `known_issue_vectors_grow_with_restarts_while_a_member_is_away`, in the simulator, shows both kinds.
