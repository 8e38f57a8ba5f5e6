# Force after a region's loss stranded a write that another region held

**Found by** an independent test that checked recorded histories, run by a model.

**How it showed.** The region with most voters confirmed a schema change and a write on a node abroad, and was destroyed. That node was no voter, and was rebooting
while the operator followed the manual and used force. The fleet forked, and mending the fork stranded the write.

**Cause.** Force listened for 3 s and then went on, whoever was silent. The manual asked only that the missing voters be destroyed, but any member may hold their last decrees.

**Fix.** Without a majority, force is refused while a member is silent that is neither a voter nor named as gone. The refusal names those members, and gives the command
for when they are all gone. `member retire` passes its whole list on as the new parameter `gone`.

**Cost.** A script that retires a lost region one member at a time is refused if the region had members that were not voters. It must name them together.

Silent voters needed no naming at first, which [forked a fleet](force_goes_past_a_silent_voter_that_was_not_named.md). A replaced directory needs none.

**Tests.** `retiring::force_without_a_majority_names_the_silent_members_that_it_was_not_told_of`, and the simulator's
`forks::force_waits_for_a_member_that_is_no_voter_and_may_hold_the_lost_voters_last_decree`.
