# A region that returned took the seats of healthy voters

**Found by** an independent test of membership and voting, run by a model.

**How it showed.** After a cut of 70 s, a region's three restarted nodes got the seats of three healthy voters. With one other voter dead they
could never recover their votes, and the fleet stopped deciding.

**Cause.** The region's voter took the others for gone, as in [the account of a retirement](returning_voter_retires_live_member.md). And a change of
voters asked only that most of the new ones answer, not that they could come to vote.

**Fix.** The rules of that account. Also, seats change hands only if all the new voters answer, or enough of them have their votes for the rest to
recover from. One of the council's tests expected a hand-over to three voters of which one was down and one had restarted. That council can never
decide, so the test now expects a refusal until the third is up.

**Tests.** `silence::a_side_that_returns_from_a_long_partition_takes_no_seats` and `silence::a_voter_keeps_its_seat_while_the_others_reach_it…` in the
simulator's suite, which fail without the fix, and `the_council_does_not_hand_over_to_restarted_members_that_could_not_recover_their_votes`.
