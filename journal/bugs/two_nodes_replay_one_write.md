# Two nodes could each settle one stranded write

**Found by** reading. The tests below then showed it.

**How it showed.** Two retired nodes listed one write, and one replayed it. A discard on the other reported success. A forced replay there wrote it a second time, over a later edit.

**Cause.** A node knew only of its own replays.

**Fixed for good** by [a record in the fleet state](../replay-record.md). The limits below are those of 0.5.0.

**The fix of 0.5.0.** Before a replay or a discard, a node claims its writes and asks every member about them. It waits while another has claimed any, and takes those that were replayed off its list. It also looks for the replays' keys in its log, which covers a node that has left or runs 0.4.0. The retry of a keyed write succeeds on its own node from then on.

**Not chosen.** A decree could record replays for good. But a forced replay must work without the voters, and a crash could part the decree from the write.

**Cost.** A discard needs every member to be up or retired. A forced replay [waits some seconds](forced_replay_stops_listening.md) for members that are down.

**Joined replays.** One transaction that replays several has one key, so the log did not show what it stood for. It now names those writes itself, as dependencies on time zero, which every release takes as met.

**Limits.** A forced replay goes on without the members that do not answer. No fix exists while force needs no other member: a node that is cut off sees the same whether or not another has replayed the write.
Before format 5 there are no claims, so two nodes that act at the same moment can both succeed. A replay is forgotten if the other node's log lacks it, and its own node has lost `stranded.db` or left. We weighed three ways to mend that last case, and built none.

| Record of a replay | Why it falls short |
|---|---|
| The fleet's list of used keys, which snapshots carry | A joined replay's key cannot be worked out from one write. The list also has no stamps, so it cannot tell a replay that holds from one that was stranded in its turn |
| A decree before the replay | If the node is then lost, the others drop their copies of a write that was never replayed |
| A decree after the replay | It leaves a window, but a much shorter one. It needs a new decree and more state that is kept for good |

**Tests.** In `replays`: `a_discard_does_not_claim_a_write_that_another_node_has_replayed`, `a_write_that_two_nodes_list_is_replayed_once` and `of_a_replay_and_a_discard_on_two_nodes_at_once_only_one_settles_the_write`. `a_discard_does_not_claim_a_write_whose_joined_replay_only_the_log_shows` is in `shared_lists`. `force_replays_nothing_while_a_member_that_lists_the_write_too_is_out_of_reach` and `a_discard_does_not_claim_a_write_whose_replay_no_list_or_log_shows` stage the two limits.
