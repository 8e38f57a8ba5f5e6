# Renewing an old column locked out its readers

**Found by** an independent test of [an earlier fix](old_views_mislead_readers_of_the_file.md), run by a model.

**How it showed.** After an upgrade, a program with SQLite 3.40 got an error for every row of a table with `region AS (meta ->> 'region')`. Its values had been right. 0.4.0 does that to new columns.

**Cause.** The key `'region'` was taken for the column, which so seemed to be built on another virtual one. Such a column is refused to older programs outright.

**Fix.** A string in an expression no longer counts as a name. That costs nothing.

**Test.** `a_json_key_is_not_taken_for_the_column_of_its_name`.
