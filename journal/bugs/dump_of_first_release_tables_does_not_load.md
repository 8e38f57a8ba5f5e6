# A dump with some of 0.1.0's tables does not load

**Found by** an independent test, run by a model.

**How it showed.** `import` refused the dump of an upgraded fleet that had a `NUMERIC`, `DECIMAL`, `MONEY` or `INTERVAL` column, a `STRING` key, or typed values in an irregular form. With `DEFAULT 10_000`, SQLite 3.40 refused it too.

**Cause.** `import` creates tables under today's rules, which are stricter than those of 0.1.0. And the dump copied numbers as they were written.

**Fix.** Only the numbers are fixed. A dump hides their separators from SQLite, and `import` drops them from tables and indexes.

**Still open.** The types and values are still refused, before anything is written. A fix needs a way for a client to create a table under the old rules, and none was tried. Create such a table first, with types of today, or use a backup.

**Tests.** `guards::a_dump_hides_the_separators_of_numbers` is in the schema suite. `moving_data::import_takes_a_table_whose_numbers_have_separators` and `moving_data::known_issue_that_a_dump_with_a_type_of_the_first_release_is_refused` are in the node suite.
