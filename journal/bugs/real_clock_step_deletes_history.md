# A step of the machine's clock deleted history

**Found by** an independent test of [another fix](one_wrong_clock_wipes_all_history.md), run by a model.

**How it showed.** A node's clock was 30 hours ahead for 6 s. Its `history/` was emptied, so a delete of 20 s ago could never be undone.

**Cause.** Files were aged by the machine's clock. Our tests skew a node's clock above that layer.

**Fix.** A file must also be old by the steady clock. A machine that was suspended therefore keeps its files longer.

**Across a restart** the steady clock tells nothing, so a step while the node was down still deleted the files. A file of an earlier run now goes only once its newest stamp has expired by a time of day that peers have confirmed, or once this run is itself a day old.
The node also waits ten minutes after its start, in which a clock can be put right.

**Cost.** Expired values stay that much longer. A node that starts cut off keeps them until it meets a peer, or for a day.

**Limit.** A fleet's only member has nobody to ask. A clock that stays a day ahead, and a day switched off, look the same to it, and in the second case it must delete the values. So it believes its clock after those ten minutes. So does a fleet whose clocks all leap.

**Tests.** `a_leap_of_the_clock_removes_no_file` and `a_leap_of_the_clock_across_a_restart_removes_no_file`. In `clocks`: `history_outlasts_a_leap_of_the_clock_while_its_node_is_down` and `history_that_expired_while_its_node_was_down_is_removed`.
