# A date was not matched with its midnight through `USING` or an alias

Found by an independent attempt to break the fix for typed comparisons, run by a model.

A join of a `DATE` with a timestamp by `USING` gave no rows, where `ON` gave some: there was no text to convert, and the step was dropped. A subquery
that filtered by its own alias for a date gave none either, since the alias stood for the converted expression. Both are now refused, with the way out.
The schema test `shared_values::a_date_that_cannot_be_made_a_timestamp_for_one_use_is_refused` shows it.
