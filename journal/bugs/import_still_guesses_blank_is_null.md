# An import still took some of `COPY`'s empty texts for NULL

**Found by** an independent test of the commands, run by a model.

**How it showed.** It happened in a column of an enum's type, and in a file that ends with `\.`.

**Cause.** The check knew text only by its affinity, and skipped a file with any backslash.

**Fix.** An unknown type may be text, and the end marker does not count.

**Test.** `commands::imports::an_empty_field_is_not_guessed_in_…`.
