# `seen > nullif(?, '')` was refused

Found by an independent attempt to break the fix for typed comparisons, run by a model.

It took only the stored form of a time. The comparison within `nullif` marked the parameter as needed as text, and the outer one then tried
to convert that same parameter. Where `nullif` has no typed argument, its result is now converted, and its arguments stay as they are.
The schema test `shared_values::nullif_passes_a_value_in_any_spelling` shows it.
