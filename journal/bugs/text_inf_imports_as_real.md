# The text `inf` came back from CSV as an infinity

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** A `REAL` column held the text `'inf'`. After an export as `raw-csv` and an import, it held a real infinity, with exit status 0.

**Cause.** The export put the text in quotes, but the import ignored them in a column of numbers.

**Fix.** An export quotes every spelling of an infinity that is text. A quoted infinity needs `--convert`, unless the file quotes every field.

**Test.** `text_that_spells_an_infinity_becomes_one_only_on_request`.
