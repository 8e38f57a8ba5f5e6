# CSV and JSON changed their meaning without `--convert`

**Found by** an independent test, run by a model.

**How it showed.** `007` became 7, a `TIME` lost its zone, and 2⁵³ + 1 was rounded into a `REAL` column, all with no note. In a tab-separated file with no
quoting, quotes in two values merged two rows.

**Cause.** Values were converted while the file was staged, and so before the check that compares them with what would be stored.

**Fix.** Staging converts only a boolean, or a number that says all that its text does. Every other value reaches the check as it is written, in columns
without a type. Between tabs, quotes that join whole rows are an error, and quotes that nothing calls for need `--convert`.

**Cost.** The check now reads each staged table once more, and keeps its keys in a temporary file.

**Test.** `importing_text::a_value_changes_its_meaning_only_with_convert`, in the node suite.
