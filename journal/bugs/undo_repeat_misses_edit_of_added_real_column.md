# A repeat missed the edit of an added column whose type converts its default

**Found by** an independent test, run by a model.

**How it showed.** A cut-off node deleted a row and undid that. Meanwhile the fleet added `weight REAL DEFAULT 1` and set it to 5. After the repeat it was 1.0.

**Cause.** The repeat compared the default, the integer 1, with the stored 1.0. So it took the cell for one that was written since.

**Fix.** The default is converted as its column would.

**Test.** `a_repeat_puts_back_edits_of_added_columns_whose_types_convert_their_defaults`. `a_default_is_converted_as_its_column_would` compares the conversion with SQLite's.
