# A program that read data.db saw another default than the node

**Found by** an independent test of the clients, run by a model.

**How it showed.** After `ADD COLUMN mask INTEGER DEFAULT 0xFFFFFFFF` or `version TEXT DEFAULT 1.10`, SQLite 3.40 read the texts `0xFFFFFFFF` and `1.10` from older rows. The node answered 4294967295 and `1.1`.

**Cause.** Rows from before a column store nothing for it, so each SQLite works the default out from its text. Version 3.40 converts that text to the column's type, unless it is an integer of 32 bits. The node's version converts the number.

**Fix.** Such a default is refused for an added column, and the error gives the spelling to use. Rewriting it instead would make the live schema differ from the user's schema file. The rule came from comparing 288 pairs of a type and a default with SQLite 3.40.1. Its first form missed `-0.0`. Its second missed [casts and double minuses](added_cast_default_reads_differently_in_file.md).

**Cost.** A few defaults that were accepted need another spelling, such as `'1'` for `TEXT DEFAULT true`. A column with no type cannot be added with a default such as `1.0`.

**Columns of earlier releases.** Once the fleet writes format 4, each node spells such a default as a plain literal, and `schema apply` takes both spellings for the same. Nothing records whether a
column was added, so this goes for all columns. Writing the values out instead would rewrite a whole table. Before that format the text stays, since old nodes would have another schema.

**Tests.** `an_added_default_reads_the_same_in_the_oldest_sqlite` and `the_oldest_sqlite_reads_a_default_of_an_earlier_release_once_the_schema_is_tidy`, in the schema suite.
