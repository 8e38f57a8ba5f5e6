# A node with failed storage drew repeats without end

**Found by** an independent test of [the fix for one-way links](lost_push_on_one_way_link_stalls_origin.md), run by a model.

**How it showed.** In an idle fleet, two peers each sent such a node 43 to 324 kB/s, in place of 2.

**Cause.** It reads frames and answers none, as the far end of a one-way link does.

**Fix.** No round of repeats begins once no row has changed for three minutes. Our first try counted every transaction, but an idle fleet goes on writing reports. While writes go on, so do the repeats, since a sender cannot tell the two cases apart. The finder's script watches for less time, and we have not run it again.

**Test.** `repeats_end_in_an_idle_fleet_and_begin_again_with_the_next_write`, in the simulator. It fails without the fix.
