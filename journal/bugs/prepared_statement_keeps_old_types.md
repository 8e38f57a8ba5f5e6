# A prepared statement kept a replaced column's type

Found by an independent test of the PostgreSQL port, run by a model.

**How it showed.** JDBC asks for a portal's types once and then stops asking. After a `timestamp` was replaced by a `timestamptz`, it got times that were nine hours off.

**Cause.** The session forced the types that it had last told onto the new translation, and compared only the columns' names.

**Fix.** It also remembers the translation's own types from then. If they have changed, a portal that is not described gets `0A000`, as in PostgreSQL.

**Test.** `a_client_that_goes_by_old_types_is_told_to_prepare_again_in_words_that_drivers_know` in the PostgreSQL suite.
