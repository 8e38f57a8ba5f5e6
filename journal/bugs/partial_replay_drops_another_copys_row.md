# A replay that left a row out drops it from another damaged copy

**Found by** an independent test, run by a model, of [the fix that replays a damaged list without its refused rows](one_flipped_value_blocks_every_salvaged_write.md).

**How it shows.** Two retired nodes hold the same unsent writes. Both lose their logs, and each has a flipped value in another row. A forced replay on the first leaves out the row that a check refuses. The second has that row right, but its replay writes nothing and empties its list.

**Cause,** by reading: the replay names the mark of the whole list, though it has left rows out. Another damaged copy has the same mark, and so counts as replayed.

**This is open.** No fix has been tried. The mark also keeps a crash from doubling the replay, so it cannot simply go. The fix that caused this stays, since without it one damaged copy held back all of its writes.

**Test.** `known_issue_a_replay_that_left_a_row_out_drops_it_from_another_damaged_copy`.
