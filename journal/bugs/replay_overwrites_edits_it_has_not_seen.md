# A replay without force overwrote edits that it could not see, or took for older

**Found by** a model that read the code. The tests below then showed it.

**How it showed.** A member edited a row while it was cut off, and a replay on another node then beat that edit. An edit with an earlier stamp than the stranded write's was overwritten too, which is how a slow clock makes a later one look.

**Cause.** A replay caught up only with most voters, and went by stamps alone. Unlike a discard, it did not wait until the original could no longer arrive.

**Fix.** Without force, a replay waits for the seal that a discard waits for, and then gets every member's acknowledged writes. It is refused while one does not answer.

A replay also skips a row that has any change which the write's node is not proven to have had first. For this node's own writes, the proof is their place in its log, or their entries in its history. For another node's, it is the fleet's seals, and that node's reports and dependencies. A stranding or a salvage saves the proofs in `stranded.db`. For writes that an earlier release stranded, the replay seeks them itself.

**An earlier attempt** noted what the node held at the stranding. Writes of 0.4.0 and salvaged ones had no such note, and were judged by stamps. And it [counted edits that came after the write](replay_takes_late_edit_for_seen.md).

**Cost.** A replay needs every member to be up or retired. It also skips a write that was concurrent with the fleet's edit and really was the later one, or whose proofs are gone. A stranding reads the log twice more, and a replay once more.

**Limit.** A rebuilt node does not wait for its own earlier disk, nor for a seal until that is retired.

**Tests.** In `replays` and `stranded`: `a_replay_is_refused_while_a_member_that_may_have_later_edits_is_away`, `a_replay_skips_a_row_that_the_fleet_changed_unseen_whatever_the_clocks_said`, `a_write_with_no_note_of_what_its_node_held_is_not_judged_by_stamps_alone` and `a_replay_and_a_discard_are_refused_while_an_absent_member_may_bring_the_write`.
