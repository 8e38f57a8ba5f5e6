# The feed left out a dropped column's values, and called the transaction whole

**Found by** an independent test, run by a model.

**How it showed.** A consumer resumed from before a `DROP COLUMN`. It got an update of that column with `"values": {}` and `"dropped": 0`.

**Cause.** The feed named old cells by today's catalog, and passed over those that it could not name. That is the rule for merging a late write, and it had become every reader's default.

**Fix.** `Catalog::fit` says whether a change is whole, has lost columns, has lost its table, or names an id that is yet to come. The feed counts a change that has lost columns in its `commit` line, and says in the row how many values it lacks. An unknown id ends the feed with an error.

**Cost.** `rows` and `dropped` both count such a change, so their sum can exceed the number of changes.

**Test.** `a_consumer_that_is_behind_a_dropped_column_is_told_what_it_lacks`.
