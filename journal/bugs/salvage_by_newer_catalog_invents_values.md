# A salvage listed values that nobody wrote

**Found by** an independent test, run by a model.

**How it showed.** The fleet changed a table while a node with a damaged catalog was away. Its salvaged rows had a new column's name as a value, values in each other's columns, or a dropped column's value in a new one.

**Cause.** [An earlier fix](damaged_file_loses_unsent_writes.md) read the old file by the fleet's present catalog, since ids are never reused. But a file is read by names.

**Fix.** The salvage makes the file's own catalog again, by running the schema changes that the file has kept on an empty database. It uses the result only if the file has just those columns. That alone did not help, since a replay from a damaged file matched columns by name. It now goes by ids if the live file has the old one's last change. The salvage's connection also no longer takes an unknown name for a string.

**Cost.** A file keeps 256 changes. If it has had more, or they are damaged too, writes that have left the log stay in `set-aside/` with a warning, as in 0.4.0.

**A column that was dropped and added again** still got the old value. A plain replay warns of that for any other stranded write, and `--force` then accepts it. But a write from a damaged file needs force anyway, so nobody was warned.
It is now skipped until `--renamed t.c=c` names the column, and likewise for a table. We rejected leaving the value out, since the new column may be the old one's copy, and the write would leave the list.
A first test of this case replayed nothing at all. That happens if the new column has another type, and is as it should be.

**Tests.** `a_file_without_its_catalog_is_salvaged_by_the_schema_that_it_had` and the one after it.
