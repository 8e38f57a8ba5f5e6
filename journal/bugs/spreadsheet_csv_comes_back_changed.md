# The output of `--format csv` imported back with other values

**Found by** reading, while fixing [other exports](export_reimport_changes_values.md).

**How it showed.** After an export and an import, `=1+1` had gained a `'`, the text `7` was a number, and a blob in a `TEXT` column was text. The import exited with 0.

**Cause.** That format guards spreadsheets against formulas, and printed text and numbers alike. `import` knew only how `raw-csv` spells values.

**Fix.** Both formats now quote alike. `import` refuses a value that may be a guarded formula or such a blob, unless it gets `--convert`. We did not strip the `'`, since another program's file may mean it.

**Cost.** `csv` quotes text that looks like a number. A file whose text really starts with `'=`, `'+`, `'-` or `'@` can need `--convert`.

**Failed attempt.** We first refused values in quotes too. An independent test, run by a model, showed that this refused sound `raw-csv` exports, which are the documented way to move a table.

**Still open.** Both formats quote text that has a comma or a quote, so a guarded formula of that kind keeps its `'`.

**Tests.** `csv_for_spreadsheets_comes_back_the_same_or_is_refused`. It is weaker than the known issue's test that it replaces, which asked for the formula to come back. `known_issue_that_a_formula_with_a_comma…` shows the rest.
