# A view of the last release stayed wrong, and its file "already matched"

Found by an independent attempt to break the fix for typed comparisons, run by a model.

A stored view with `pinned = 'true'` gave no rows, while the same file gave rows on a new fleet. The comparison of schemas accepted the
unconverted text too. It now accepts that only for a view that cannot be converted, so `schema apply` makes the others again. Until it is run,
they stay as they are, as do old checks and generated columns.
The schema test `converted::ddl_that_only_a_node_could_convert_is_refused_and_old_views_stay` shows it.
