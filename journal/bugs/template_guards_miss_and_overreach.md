# A template's guards missed two filters, and changed the meaning of others

**Found by** an independent test, run by a model.

**How it showed.** `| lines` and `| split` wrote U+FFFD for bytes that are not UTF-8. `'high' | int > 0` was false where it had been an error, so a backend left the file in silence. And `join(none)` failed, though no row had a NULL.

**Cause.** [The guards](../exact-files.md#cells-that-have-no-text) left out those two filters. Before a comparison they gave `int` the default 0, which also stands for any text that is no number. And they put a trap in the place of every NULL argument, even where it only means that an option is left out.

**Fix.** Both filters check their bytes. Before a comparison, a filter of ours makes 0 of a NULL and of nothing else. An optional argument that is NULL stays so.

**Test.** `commands::renderings::guards_refuse_bytes_and_leave_other_arguments_their_meaning`.
