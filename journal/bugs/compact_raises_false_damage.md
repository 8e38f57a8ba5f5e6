# A file that shrank was called damaged

**Found by** an independent test of the SQL interface with `compact`, and by one that followed its lead with a snapshot. Models ran both.

**How it showed.** Under overlapping reads and appends, the node reported a wrong checksum, refused requests and opened its sound file again.

**Cause.** After a commit that shrinks the database, the file keeps old bytes past the new end until a checkpoint is complete. When the database grew
again, SQLite asked for a map of a new page before it looked in its cache. The old bytes were checked, and the alarm was raised.

**Fix.** A mismatch only refuses the map. If SQLite does need the page it reads it next, and that read raises the alarm.

**Test.** `a_file_that_shrinks_and_grows_again_under_reads_is_not_called_damaged`.
