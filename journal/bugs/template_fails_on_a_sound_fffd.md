# A real U+FFFD made a template fail at random

**Found by** an independent test of the commands, run by a model.

**How it showed.** 8 of 30 runs failed while clients changed the text.

**Cause.** The text's bytes were checked by a second query at a later moment, when it was gone.

**Fix.** The bytes come in the same stream as the rows.

**Test.** `commands::renderings::a_real_replacement_character_…`.
