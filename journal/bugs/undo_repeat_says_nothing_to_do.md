# A repeat that wrote said "nothing to do"

**Found by** an independent test, run by a model.

**How it showed.** A repeat of an undo put edits back, but returned no token for that write, and the command printed "nothing to do".

**Cause.** A follow-up's token was never put in the reply.

**Fix.** A repeat returns the token of its last follow-up, and the command prints "finished by" with it.

**Test.** `a_repeat_puts_back_an_edit_that_two_undos_overwrote_and_names_its_write`.
