# A fork went unreported, and the manual's remedy did nothing

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A cut-off node retired the two others by force. After the heal, the operator retired it from the other side. It went on serving its own schema, with no warning, and `verify` passed on both sides.

**Cause.** A node believes no member that it has retired, and did not report one. Once each side had retired the other, neither heard the other's word.

**Fix.** A node now remembers the peers that are on another side, retired or not, and keeps asking them. A rejection from a member that it has retired itself proves a fork, however many decrees apart the two are.
Status names those peers, and `verify` fails on them. A retirement by force sends its member an order to give way, and can be repeated for a member that is retired already.
A node that has retired the sender obeys, unless an operator gave such an order on that node later. It then takes the usual way of a retired disk.

We looked for a rule that needs no order. The side that used force may be the one to keep, and both may have used it. The later retirement should win, but ledgers do not record when that was.

**Cost.** One new message. It went out in any format at first, though earlier releases cannot read it. It now waits for format 3, so a fleet that forks during its upgrade
is mended by emptying one side's directories. `an_order_to_give_way_is_sent_only_in_a_format_that_has_it` shows that.

**Second fix.** Sides that had retired each other met only if one had a seed on the other, as reading showed. From format 5 the ledger keeps the addresses of voters that were forced out and retired, for 30 days. Each voter sends the forced decree's digest there once a minute. Only a node that has forked answers. Where the machine is gone, that costs a line in the log. The test is `forks::sides_that_have_retired_each_other_meet_though_they_have_no_seeds` in the simulator.

**What is left.** After those 30 days, or if all those voters have moved, the sides need a seed to meet. A node that joined the losing side after the fork needs an empty directory.

**Test.** `images::a_fork_whose_sides_have_retired_each_other_is_reported_and_the_operator_picks_one`, on real processes.
