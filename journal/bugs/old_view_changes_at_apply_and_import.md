# An old view's rows change at `schema apply` and `import`

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** A view that 0.2.0 made with `at > '2020-01-02'` includes that day's midnight, even after an upgrade. It loses that row if you apply the unedited output of `schema show`, or import a dump into a new fleet. The import gives no note. Constants that meet a boolean or a date change too.

**Cause.** Both plan the stored text as new DDL, which converts its constants. [The upgrade does not](upgrade_changes_rows_of_old_view.md).

**Fix.** The text alone does not say whether its author wants the old meaning or the new one. So `schema apply` leaves the view's own text alone, and refuses a file that would make it again. `import` needs `--convert`. Dumps need no mark, since a view that has been converted does not change when it is converted again.

**Tests.** `applying_an_old_views_own_text_keeps_its_rows_or_is_refused` and `a_view_changes_its_rows_only_with_convert`.
