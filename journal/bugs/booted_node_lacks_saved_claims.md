# A booted node lacked a claim that most voters had saved

**Found by** an independent test of 0.6.0, run by a model.

**How it showed.** A leader acknowledged a claim and a delete, and came back from an old image. It showed the deleted row until the term was closed. After a power cut from which one voter did not return, that was for good.

**Cause.** A starting node caught up with what the voters had applied. But a claim is committed once most have saved it.

**Fix.** Their answers to a starting node name the last such claim, and the node answers no client until that is applied or dropped. It could not simply wait before its start, since closing the term may need its vote. Nor can it apply the claim itself, which may yet be dropped.

**Cost.** If the power fails everywhere in the middle of a claim, no node answers until every voter is back or replaced, or the operator gives `--trust-disk`.

**By way of a fresh peer.** A node that reaches too few voters hears of no such claim, and we listed that as open. But it goes by the staleness that counts saved claims, so its peer is not fresh until it has them. `a_leader_that_returns_on_an_old_disk_beside_one_fresh_peer_shows_its_last_claim` shows that, and fails if the node goes by what the voters have applied.

**A hole in that fix.** An independent test, run by a model, restarted the process during the wait, which was only in memory. The node then answered at once. Now it saves its disk as unvouched until the wait is over, so the next run asks the voters again. `a_booted_nodes_wait_for_saved_claims_outlasts_a_restart` shows that.

**Two boots beside a dead voter.** Of five voters, two that booted beside a dead one answered nothing if a claim had failed meanwhile. They [must wait in any case](images_of_two_voters_show_old_rows.md), since both could be images. `two_voters_that_boot_beside_a_dead_one_answer_once_it_is_back_whether_or_not_a_claim_failed` shows the wait and its end.

**Tests.** `a_leader_that_returns_on_an_old_or_empty_disk_shows_its_last_claim` and `voters_that_all_boot_decide_on_their_saved_claims_before_they_answer`, in the simulator.
