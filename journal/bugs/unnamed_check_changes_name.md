# An unnamed check changed its name

**Found by** an independent test, run by a model.

**How it showed.** After the column `port` was renamed and a new `port` added, `DROP CONSTRAINT t_port_check` dropped the new column's check. PostgreSQL drops the old one's.

**Cause.** The name was derived from the names of the moment. So renaming the table changed it too, and dropping one column could renumber another's check.

**Fix.** After each `ALTER TABLE`, planning compares the checks' names with those before it. It writes the old name into the definition of any that would change. Checks that were renamed under 0.4.0 keep the names that they have now.

**Cost.** Such a rename needs the fleet's format 4, as dropping a check does.

**Tests.** `exact::an_unnamed_check_keeps_its_first_name`, in the PostgreSQL suite. A real server checks its expected answers.
