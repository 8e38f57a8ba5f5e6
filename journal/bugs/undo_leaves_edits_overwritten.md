# An undo could leave others' edits overwritten, and still succeed

**Found by** models that read the code. The tests below then showed it.

**How it showed.** An undo beats concurrent edits, and then writes them again in a follow-up. If that failed, the command printed a note and exited with 0. A repeat checked only the undo, and not what a follow-up had overwritten in turn. After a power cut it could check nothing, since the undo's entry in the history was not yet synced.

**Fix.** A failure after the undo is written gives `unknown_outcome`, and says to ask again. Each follow-up gets a note on disk and an entry that names the transaction before it, so a repeat finds and checks them all. These entries are synced before the log's record. The notes stay while a member has not answered, so a repeat also puts back the edits of one that was cut off.

**Cost.** The writer waits for a sync of the history at each undo and follow-up, which grows with its size. An undo is refused if its note cannot be written, and fails if a member stops answering while it runs.

**Tests.** `an_undo_fails_if_it_cannot_put_back_what_it_has_overwritten`, `a_repeat_puts_back_what_the_undo_and_its_follow_up_overwrote_even_after_a_kill` and `an_undo_that_outlives_a_power_cut_has_the_history_by_which_it_is_finished`.
