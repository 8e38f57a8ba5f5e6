# A node with failed storage drew repeats without end

**Found by** an independent test of [the fix for one-way links](lost_push_on_one_way_link_stalls_origin.md), run by a model.

**How it showed.** In an idle fleet, two peers each sent such a node 43 to 324 kB/s, in place of 2.

**Cause.** It reads frames and answers none, as the far end of a one-way link does.

**Fix.** No round of repeats begins once no row has changed for three minutes. Our first try counted every transaction, but an idle fleet goes on writing reports.

While writes go on, a sender cannot tell the two cases apart by itself. So the failed node refuses each repeat. The sender then sends only an empty one every 2 s, until 10 s pass without a refusal. Earlier releases send no repeats, and so get no refusal. The finder's script now shows 2 kB/s.

**Cost.** If that node recovers behind a one-way link, repeats resume up to 10 s late.

**What is left.** A failed node of 0.4.0 refuses nothing, and neither does a node of another fleet at a member's address. They draw up to 1 MB/s while writes go on.

**Tests.** In the simulator, `repeats_end_in_an_idle_fleet_and_begin_again_with_the_next_write` and `a_peer_gets_no_repeats_for_as_long_as_it_refuses_them`. On real nodes, `a_node_whose_storage_has_failed_is_not_sent_the_same_writes_over_and_over`.
