# A replay after a fork forgot writes that it had not made

**Found by** an independent attempt to break the fix, run by a model.

**How it showed.** One side of a fork created `orders` and wrote to it. The other created a scratch table and dropped it. Once the fork was
mended, `stranded replay` without force said that it had replayed the write, wrote nothing, and removed it from the list. A column did the same.

**Cause.** [Matching by name](stranded_replay_into_wrong_table.md) runs only where ids are not known to agree. It still asked by id whether a
table had been dropped, and both tables had the same id.

**Fix.** A basis now records the latest use of force, which the two sides of a fork never share. A dropped id counts only if that and the
fleet are the same. Otherwise the name is missing, and the transaction stays in the list. An earlier release recorded nothing of the kind, so
for its files only force leaves anything out.

**What lost.** Never leaving anything out would have stopped the replay of any node that was away for over 256 decrees while a column was dropped.

**Cost.** After a fork, a write to a table that both sides had, and that was then dropped, is skipped until the table exists again.

**Test.** `stranded::the_writes_of_a_fork_do_not_go_with_what_the_other_side_has_dropped` fails without the fix.
`stranded::what_was_dropped_is_left_out_by_force_for_an_earlier_release` guards what worked.
