# A retired node waited for good for a seed that had left

**Found by** an independent test, run by a model.

**How it showed.** It took a peer's snapshot, became a new member, and then answered nothing, also after a restart.

**Cause.** A newcomer joins only the fleet of its seeds, and nothing told the new member that its directory had been in this one.

**Fix.** An expelled node writes its fleet's id to the file `rejoining`. While that is there, silent seeds do not hold it up. A seed of another fleet still does.

**Test.** `joining::a_retired_node_joins_again_though_its_seed_has_gone`.
