# asyncpg failed for good after ADD COLUMN

Found by an independent test of the PostgreSQL port, run by a model.

**How it showed.** Every `SELECT *` that asyncpg had cached got "cached plan must not change result type", until the connection was closed.

**Cause.** asyncpg knows that error only by the name of the routine that raises it in PostgreSQL, and the node sent no such field.

**Fix.** That error now has the field `R` with `RevalidateCachedQuery`.

**Test.** `a_client_that_goes_by_old_types_is_told_to_prepare_again_in_words_that_drivers_know` in the PostgreSQL suite.
