# A default with a cast read differently in data.db

**Found by** an independent test of the core, run by a model, which attacked [the fix for plain defaults](file_reader_sees_other_default.md).

**How it showed.** After `ADD COLUMN c INT DEFAULT (CAST('1e2' AS INT))`, the node answered 1 for older rows, and SQLite 3.40 read 100 from the file.

**Cause.** The rule judged only bare numbers. The two versions also cast, negate and print a fraction or an exponent by different rules.

**Fix.** An added default may cast or negate such a number only if the result is that same fraction. The error gives the literal to write. Refusing every cast would have been simpler, but migrations often have harmless ones.
Of 532 combinations of a type, a cast and a constant, 319 are accepted, and SQLite 3.40.1 reads each of those as the node does.

**Cost.** A few harmless defaults, such as `REAL DEFAULT (CAST(1.0 AS REAL))`, must be written as a literal.

**Test.** `an_added_default_reads_the_same_in_the_oldest_sqlite`, in the schema suite, fails without the fix.
