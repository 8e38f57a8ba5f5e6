# A value from a text column was not found beside a typed one

Found by an independent attempt to break the fix for typed comparisons, run by a model.

`iif(test, note, pinned) = 'no'` missed the row whose note is `no`. The word became 0, and the text column stayed as it was stored.

The word is needed in both forms, so it is now refused unless they are the same, with the advice to cast. Converting the column as well was
rejected, since `no` would then find a note of `off`. The cost is that `coalesce(id, name) = ?` takes a UUID only in its stored form.
The schema test `shared_values::a_value_that_may_come_from_a_text_column_is_found_or_the_search_is_refused` shows it.
