# A view kept a constant that was cut to fit its column's old type

**Found by** an independent test of [an earlier fix](schema_apply_leaves_outer_view_wrong.md), run by a model.

**How it showed.** An outer view compared a `DATE` column with `'2027-01-01T10:00:00'`. Plain DDL moved the inner view to a `TIMESTAMP` column. The outer view then compared that with midnight, and lost its row. `schema apply` was right.

**Cause.** The stored view had only the date. Planning checked that the constant still met a type, but not that it was the same one. A constant beside a `TIMESTAMP` loses its zone in the same way.

**Fix.** Such a change is refused unless it makes the outer view again, like one that takes the type away.

**Cost.** The refusal also meets a constant that lost nothing, since nothing tells the two apart.

**Test.** `files::a_view_never_keeps_a_constant_that_was_cut_to_fit_another_type_of_time`, in the schema suite.
