# The audit log kept a value that followed `TO`

**Found by** an independent test, run by a model.

**How it showed.** A refused `ALTER TABLE t ALTER c SET TO "x"` left `"x"` in the log, which should hold no constants.

**Cause.** Any word after `TO` was taken for a new name.

**Fix.** It is a name only after `RENAME`.

**Test.** `record::tests::the_record_names_what_changes_and_keeps_no_expression`.
