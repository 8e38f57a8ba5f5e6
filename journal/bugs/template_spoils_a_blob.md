# A template spoilt a blob

**Found by** an independent test, run by a model, on real processes.

**How it showed.** Each byte of a key that was not UTF-8 became U+FFFD, and the reload ran.

**Cause.** MiniJinja makes text of bytes with loss. A subscription does the same to text that is not UTF-8.

**Fix.** Both are errors, also through a filter. See [the entry on templates](../exact-files.md).

**Test.** `commands::renderings::a_cell_that_has_no_text_is_never_printed_as_some_other`.
