# A column with a computed default stopped every follower

**Found by** an independent test, run by a model.

**How it showed.** After `ADD COLUMN` and `SET DEFAULT now()`, followers said that their sound files were damaged, and showed no further write.

**Cause.** The follower guessed from two definitions that a column had only been added, and kept its short records. A member rewrites those when a default changes.

**Fix.** A table whose definition differs is rebuilt from the follower's own rows. It is altered in place only if SQLite itself would add the new columns, as they are now defined, to a table that has rows.

**Test.** `a_column_that_is_added_and_then_given_a_computed_default_comes_too`.
