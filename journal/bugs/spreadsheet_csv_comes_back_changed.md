# The output of `--format csv` imported back with other values

**Found by** reading, while fixing [other exports](export_reimport_changes_values.md).

**How it showed.** After an export and an import, `=1+1` had gained a `'`, the text `7` was a number, and a blob in a `TEXT` column was text. The import exited with 0.

**Cause.** That format guards spreadsheets against formulas, and printed text and numbers alike. `import` knew only how `raw-csv` spells values.

**Fix.** Both formats now quote alike. `import` refuses a value that may be a guarded formula or such a blob, unless it gets `--convert`. We did not strip the `'`, since another program's file may mean it.

**Cost.** `csv` quotes text that looks like a number. A file whose text really starts with `'=`, `'+`, `'-` or `'@` can need `--convert`.

**Failed attempt.** We first refused values in quotes too. An independent test, run by a model, showed that this refused sound `raw-csv` exports, which are the documented way to move a table.

**A formula in quotes.** Both formats quote text that has a comma or a quote, so `csv` printed for `@a,b` what `raw-csv` prints for `'@a,b`. No other mark would help, since `raw-csv` can print any text. In 0.5.0 `csv` ended such a row with CR LF, but a file from an earlier release, or one whose line endings were converted, was still taken as written. So `import` now refuses that field [until it is told what wrote the file](../two-readings.md).

**Another case,** found by reading. A blob in a column of numbers made `import` take the file for another program's, and keep every `'`. It now knows both spellings of a blob there.

**Tests.** `csv_for_spreadsheets_comes_back_the_same_or_is_refused`, `a_formula_in_quotes_keeps_its_mark_only_on_request` and `a_blob_among_numbers_does_not_hide_a_marked_formula`. They ask for a refusal, where the known issues' tests that they replace asked for the formula to come back.
