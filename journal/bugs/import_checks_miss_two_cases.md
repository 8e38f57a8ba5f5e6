# import left a column NULL, and stopped halfway in a STRICT table

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A column that was generated in the file and ordinary in the fleet became NULL without a word. Text in an `INTEGER` column of a `STRICT` table stopped an import after 45,000 rows.

**Cause.** `import` never read generated columns. Its check tried a column's affinity, but did not ask whether a `STRICT` column takes the result.

**Fix.** It copies a generated column's values if the fleet's column is ordinary, and checks `STRICT` types first. It also refuses first a required column that the file lacks, and a column that only the fleet generates. A `CHECK` that only the fleet's table has can still stop it halfway, with an error.

**Tests.** `moving_data::import_fills_a_table_that_was_made_for_it_whole_and_once_or_writes_nothing`, in the node suite.
