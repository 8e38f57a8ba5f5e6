# A template printed NULL as `None`

**Found by** a test of pairs of features, run by a model. The manual then called it a limit.

**How it showed.** Through a filter or `~`, or in HTML, the word went into the file.

**Cause.** Only a value that reached the formatter unchanged was checked.

**Fix.** Each filter and operator that would spell a NULL has a guard. See [the entry on templates](../exact-files.md).

**Test.** `commands::renderings::a_cell_that_has_no_text_is_never_printed_as_some_other`.
