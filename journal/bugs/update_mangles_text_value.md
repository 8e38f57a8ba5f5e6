# An UPDATE stored other text than the client sent

**Found by** an independent test of the SQL interface, run by a model.

**How it showed.** `SET n = 1, etag = coalesce(?, id)` stored an MD5 sum as a UUID in a `TEXT` column.

**Cause.** The `=` of an assignment to an untyped column was taken for a comparison.

**Fix.** [The statement is now parsed](typed_comparison_not_converted.md). A value that goes to an untyped column is never converted. If `min` or `max` would have to convert it, the statement is refused.

**Tests.** `converted::text_that_goes_to_a_text_column_stays_as_it_is`, in the schema suite.
