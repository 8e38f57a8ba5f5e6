# The output of `--format csv` imported back with other values

**Found by** reading, while fixing [other exports](export_reimport_changes_values.md).

**How it showed.** After an export and an import, `=1+1` had gained a `'`, the text `7` was a number, and a blob in a `TEXT` column was text. The import exited with 0.

**Cause.** That format guards spreadsheets against formulas, and printed text and numbers alike. `import` knew only how `raw-csv` spells values.

**Fix.** Both formats now quote alike. `import` refuses a value that may be a guarded formula or such a blob, unless it gets `--convert`. We did not strip the `'`, since another program's file may mean it.

**Cost.** `csv` quotes text that looks like a number. A file whose text really starts with `'=`, `'+`, `'-` or `'@` can need `--convert`. So can a `raw-csv` export, if that text also has a comma or a quote.

**Test.** `csv_for_spreadsheets_comes_back_the_same_or_is_refused`. It replaces a known issue's test, which failed and asked for the formula to come back.
