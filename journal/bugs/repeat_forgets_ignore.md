# A repeat forgets what its undo ignored

**Found by** an independent test, run by a model.

**How it showed.** An undo with `--ignore` was repeated without it. The edit of a cut-off member stayed overwritten for good.

**Cause.** The undo's note does not keep the ignored stamps. So an ignored transaction hides the edit, and the note is then cleared.

**Open.** The note must keep them, which changes the stored form of `history/runs` and needs a tested migration. No fix has been tried.

**Test.** `known_issue_that_a_repeat_forgets_what_its_undo_ignored`.
