# A table did not survive its own export

**Found by** an independent test, run by a model.

**How it showed.** After `query --format json` and `import --replace`, a binary JSON document was the text `[140,71,…]`, and a row with a text key in a
`BLOB` column was there twice. Blobs in `TEXT` columns, numbers in columns without a type and `''` in columns of numbers changed too. Infinities,
generated columns and an empty table were refused.

**Cause.** `import` read each value by its column's declared type. SQLite lets any column hold any kind of value, and an export prints what is there.

**Fix.** JSON that is spelt just as `query` prints it is read as it is. `raw-csv` now quotes text that looks like a number, a blob or NULL, and `import`
heeds those quotes. Where a file can still be read in two ways, as with `\x00` for a `TEXT` column, it needs `--convert`.

A mark in the header of `raw-csv` would have removed that doubt. We left it out, since it would change the first line for every program that reads one.

**Cost.** CSV is read twice, and a JSON export three times.

**Test.** `importing_text::a_table_survives_its_own_export`, in the node suite.
