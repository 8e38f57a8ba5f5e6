# A repeat forgot what its undo ignored

**Found by** an independent test, run by a model.

**How it showed.** An undo with `--ignore` was repeated without it. The edit of a cut-off member stayed overwritten for good.

**Cause.** The undo's note did not keep the ignored stamps. So an ignored transaction hid the edit, and the note was then cleared.

**Fix.** The note keeps them, and a repeat adds them to its own. They follow the rest of `history/runs`, where 0.4.0 does not look, so each release reads the other's file.

**Limit.** An undo that 0.4.0 made has no such list.

**Tests.** `a_repeat_remembers_what_its_undo_ignored` and `this_release_and_the_fourth_read_each_others_notes`.
