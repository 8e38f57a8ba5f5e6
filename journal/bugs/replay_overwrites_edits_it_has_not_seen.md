# A replay without force overwrote edits that it could not see, or took for older

**Found by** a model that read the code. The tests below then showed it.

**How it showed.** A member edited a row while it was cut off, and a replay on another node then beat that edit. An edit with an earlier stamp than the stranded write's was overwritten too, which is how a slow clock makes a later one look.

**Cause.** A replay caught up only with most voters, and went by stamps alone. Unlike a discard, it did not wait until the original could no longer arrive.

**Fix.** Without force, a replay waits for the seal that a discard waits for, and then gets every member's acknowledged writes. It is refused while one does not answer. A stranding notes what the node held, and any other change to a row makes the replay skip it.

**Cost.** A replay needs every member to be up or retired. It also skips a write that was concurrent with the fleet's edit and really was the later one.

**Limits.** Writes that 0.4.0 stranded, or that were salvaged from a damaged directory, have no such note. They are still judged by stamps. A rebuilt node does not wait for its own earlier disk, nor for a seal until that is retired.

**Tests.** In `replays` and `stranded`: `a_replay_is_refused_while_a_member_that_may_have_later_edits_is_away`, `a_replay_skips_a_row_that_the_fleet_changed_unseen_whatever_the_clocks_said` and `a_replay_and_a_discard_are_refused_while_an_absent_member_may_bring_the_write`.
