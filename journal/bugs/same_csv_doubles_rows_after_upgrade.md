# A CSV that 0.4.0 had imported doubled its rows when it was imported again

**Found by** an independent test, run by a model.

**How it showed.** With `--replace` and a key without a type, every row was stored a second time, with no note.

**Cause.** 0.4.0 read `1001` as text, as `COPY` does. The newer command reads it as a number, so no key matched. Plain text for a `BLOB` key, and an address that `COPY` respells, have the same two readings.

**Fix.** Before it writes, `import --replace` looks in the table for `COPY`'s reading of each value in the key. If it finds one that the file does not also have, it refuses, and says how to overwrite or to add the row. It does not choose, since `7` and `'7'` may be meant as two keys.

**Test.** `importing_text::a_key_that_the_table_has_under_another_reading_is_not_stored_twice`, in the node suite.

**Cost.** Such a file must be changed once. If a key has two readings, the command keeps those values in memory and reads that column of the table.
