# A view could not sort another view's `coalesce(seen, 'never')`

Found by an independent attempt to break the fix for typed comparisons, run by a model.

Such a column counted as being in any form, and DDL cannot convert one. A view's column now keeps its type if its other values are all
constants that a conversion would leave as they are.
The schema test `shared_values::a_view_can_read_another_views_column_that_has_a_word_for_null` shows it.
