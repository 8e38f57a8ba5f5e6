# A new fleet refused the old one's keys

**Found by** an independent test, run by a model.

**How it showed.** After `restore --new-fleet`, a joiner with its old name said that a new write had been committed already.

**Cause.** Founding cleared the replies, but not the fleet's list, from which joiners inherit.

**Fix.** It clears that list and the older keys too.

**Test.** `a_node_that_joins_a_new_fleet_inherits_no_key_of_the_old_one`.
