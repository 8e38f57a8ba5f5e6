# An old view's rows change at `schema apply` and `import`

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** A view that 0.2.0 made with `at > '2020-01-02'` includes that day's midnight, even after an upgrade. It loses that row if you apply the unedited output of `schema show`, or import a dump into a new fleet. The import gives no note. Constants that meet a boolean or a date change too.

**Cause.** Both plan the stored text as new DDL, which converts its constants. [The upgrade does not](upgrade_changes_rows_of_old_view.md).

**Still open.** No fix has been tried. The text alone does not say whether its author wants the old meaning or the new one. Create the view again with a condition that says what you mean.

**Test.** `known_issue_that_applying_an_old_views_own_text_changes_its_rows`. It does not run an import.
