# A replaced disk kept an upgraded fleet in its old format

**Found by** a model's reading of the code.

**How it showed.** The fleet waited for every unretired member to say that it understands format 3. A disk that was replaced before the upgrade never does, and nobody
has to retire it. Meanwhile `member retire --force` answered with success for a member on the other side of a fork, though the order to give way needs that format.

**Fix.** The switch no longer waits for a replaced member, unless it has started again at an address of its own. Before the switch, the order is refused with the two ways out.

**Cost.** A replaced disk that returns with an older program must be upgraded before its unsent writes spread. Its log says so, and pruning still waits for it.

**Tests.** `a_replaced_disk_keeps_no_fleet_from_a_newer_format` among the ledger's. The upgrade suite's `an_order_to_give_way…` start from 0.4.0, which has the order.
