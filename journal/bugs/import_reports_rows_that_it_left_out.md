# `import` reported rows that it had left out

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One bit of a leaf's cell count was cleared in the file of a fleet of one. The manual's rescue printed "Imported 1000 rows" and exited with 0, with 984 copied.

**Cause.** It printed `count(*)`, which SQLite took from an index. A table without an index gave the lower number, with no sign of damage either.

**Fix.** It prints what it copied. It compares that with the count, and has SQLite check each table's tree. If either is wrong it still copies all that it can, since this is the last rescue, and then names the tables and exits with 1.

**Cost.** Each table is read once more.

**Test.** `import_fails_after_copying_what_it_can_if_damage_hides_rows` fails without the fix.
