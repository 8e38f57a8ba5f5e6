# After a power cut, replayed writes were listed as stranded again

**Found by** an independent test, run by a model. Version 0.4.0 has it too.

**How it showed.** `stranded replay` succeeded and emptied the list. The node lost power at once, and then listed the same writes again. An operator who made them by hand would double them.

**Cause.** SQLite commits to `stranded.db` by removing its journal, and syncs that removal only with `synchronous = EXTRA`. Three writers set that, each for itself. A power cut could roll back a commit of any other.

**Fix.** The function that opens the file for every writer sets it.

**Other files.** `replies.db` had the setting already. A new `stranded.db` and `mended.sql` sync their directory. `data.db` has its own journal and power-cut tests, and the other SQLite files that a node writes are scratch files or unjournalled copies.

**Cost.** One more sync for each commit to that file.

**Test.** `stranded::tests::each_connection_syncs_the_removal_of_its_journal` checks the setting. It cuts no power.
