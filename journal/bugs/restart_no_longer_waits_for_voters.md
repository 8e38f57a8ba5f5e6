# A restart no longer waited for the voters

**Found by** an independent test, run by a model, of [the rule for booted voters](images_of_two_voters_show_old_rows.md).

**How it showed.** A node had `--wait-for-voters`, and its process restarted while it was cut off. 0.6.0 answered nothing until the heal. This node answered from its own disk, and so showed a row that the others had deleted meanwhile.

**Cause.** The new rule covers boots, and we removed the option with it. The option had covered restarts too.

**Fix.** With the option, every start goes by the count that a boot does, and answers only once it is proven. The option has no count of its own, as it had in 0.6.0.

That count took every starting voter for a possible image. Four of five that restarted with the option would so have waited for the fifth, where 0.6.0 served. So a voter is now sound, for any node, if it says that it is proven and has not booted. At a new address it may be a clone, so only a node that has itself merely restarted takes that word there.

**A hole in that fix.** Another such test restarted the node just after a leader had acknowledged a claim and died. The node showed the deleted row, since only a disk that may be old waited for the claims that voters have saved and not applied. With the option, every start now does.

**What lost.** A restart could have gone by a fresh peer, as a boot may. But its own seat then counts, so a sole voter would have served while it was cut off.

**Tests.** In the simulator's `doubles::marks`: `a_node_that_waits_for_voters_and_restarts_cut_off_answers_only_after_the_heal`, `a_restart_that_waits_for_voters_shows_the_claims_that_they_have_only_saved`, `voters_that_wait_for_voters_serve_beside_a_dead_one_if_only_one_has_booted` and `voters_that_restart_at_new_addresses_do_not_wait_for_each_other`. On real processes, `a_node_that_waits_for_voters_answers_nothing_after_a_restart_until_it_reaches_them`.

**A fault of the wait for saved claims.** An independent test restarted four of five voters again during that wait, and they answered nothing until the fifth returned. The wait had saved their disks as unvouched, as it must after a boot. A disk that its mark covers now keeps its trust. `voters_that_restart_again_while_they_await_saved_claims_still_vouch_for_each_other` shows it.
