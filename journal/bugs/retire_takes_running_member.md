# A retirement without force took a running member

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With one link cut, `member retire` removed a member whose writes were still arriving through others. Sent to a node that was cut off, it
waited out the partition and did the same. The member's last acknowledged writes were stranded.

**Cause.** The guard asked only whether the asking node's own probes reached the member.

**Fix.** The [roll call](returning_voter_retires_live_member.md) that comes before automatic retirements comes before these too. Any answer from the member refuses
the request, and any new transaction of it makes the silence begin again.

**Cost.** A retirement without force takes 2.5 s longer.

**Tests.** `silence::a_member_that_only_others_can_reach_is_not_retired_without_force` and `silence::a_node_that_is_cut_off_does_not_wait_out_the_partition…`, in the
simulator's suite. Both fail without the fix.
