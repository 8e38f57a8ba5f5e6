# A replay that left a row out dropped it from another damaged copy

**Found by** an independent test, run by a model, of [the fix that replays a damaged list without its refused rows](one_flipped_value_blocks_every_salvaged_write.md).

**How it showed.** Two retired nodes held the same unsent writes. Both lost their logs, and each had a flipped value in another row. A forced replay on the first left out the row that a check refused. The second had that row right, but its replay wrote nothing and emptied its list.

**Cause.** The replay named its list by the stamps alone, and before it knew what it would leave out. Another damaged copy had the same name, and so counted as replayed.

**Fix.** A replay is named once its rows are known. A damaged list's name is a hash of the very effects that were taken, so it still keeps a crash from doubling the replay. A write that is left out in part never counts as replayed.

**A trap.** With only that, the second copy would write its own flipped value over the first one's right value. Nothing says which of two damaged copies is right. So the second adds what the first lacked, and a row on which they differ stays in its list.

**The same mistake elsewhere.** A write that was left out whole was named as if it had been replayed. Its real replay then passed for a client's later write, so a sound copy did not mend it. Not naming it [lost other writes](second_copy_loses_writes.md).

**A wrong guess.** We thought that a later replay would name an earlier one's damaged writes as sound, since it names each origin up to its last settled write. But a damaged file's times are given up at the salvage, and those spans begin after them.

**What remains.** A replay by 0.6.0 still names only the stamps. And a node of 0.6.0 no longer takes a newer node's replay of a damaged list for its own, so `--force` there writes its copy again.

**Tests.** `a_second_damaged_copy_adds_what_the_first_left_out_and_keeps_listed_what_differs` and `a_sound_copy_mends_a_row_that_was_left_out_and_replayed_later`.
