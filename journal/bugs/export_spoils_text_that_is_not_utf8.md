# An export spoilt text that is not UTF-8, and -0.0 did not import

**Found by** an independent test, run by a model.

**How it showed.** After `query --format json` or `raw-csv` and `import`, such text had U+FFFD for its bytes, with no error. CSV with -0.0 in a column of integers or booleans was refused.

**Cause.** The node replaced the bytes before the command saw them. SQLite keeps -0.0 in such a column, and `import` read the value by the column's type.

**Fix.** With a header, the node adds such a text's bytes to its row. The command spells them in a form that no other value has, and `import` reads that. It takes -0.0 in any column of numbers.

**Not chosen.** A node of 0.4.0 would refuse a new URL parameter. Raw bytes in the file could not be told from a file in another encoding.

**Cost.** A program that reads `--format json` gets an object for such text, where it got a string.

**Test.** `text_that_is_not_utf8_and_a_negative_zero_survive_every_export`.
