# `import` gives two false alarms

**Found by** an independent test, run by a model. The fixes for [generated values](import_changes_stored_generated_values.md) and [skipped objects](import_skips_objects_in_silence.md) caused them.

**How it shows.** A generated time needs `--convert`, though only its spelling changes. And a partial index is reported as left out, though the fleet has it.

**Cause.** Every change of a generated value counts as a change of meaning. Indexes are compared by their exact text, which the fleet may have rewritten.

**Still open.** No fix has been tried. Neither alarm changes any data.

**Tests.** `known_issue_that_import_refuses_a_generated_time_whose_spelling_changes` and `known_issue_that_import_calls_an_index_left_out_which_the_fleet_has`.
