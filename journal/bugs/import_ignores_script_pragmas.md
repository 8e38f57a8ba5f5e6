# `import` ignored a script's pragmas

**Found by** an independent test, run by a model.

**How it showed.** It imported rows that a cascading delete removes, and exited with 0. It also refused `ROLLBACK TO`.

**Cause.** All pragmas but two were ignored, and any `ROLLBACK` was taken for the end of a failed dump.

**Fix.** Pragmas that change results are heeded, in any case of letters. A rollback to a savepoint runs.

**Test.** `an_imported_script_has_its_pragmas_and_savepoints_heeded`.
