# A file reader got another table's rows after a repair

**Found by** an independent test, run by a model.

**How it showed.** A node repaired a damaged WAL. A program that had kept its connection then read the rows of other tables, with no error.

**Cause.** The repair took the file back, and SQLite's schema cookie with it. The replay counted up to the same cookie, but gave the tables other root pages, since an index's build is not in the log. The connection kept its old root pages.

**Fix.** A file that goes back is hidden until it has caught up. Whenever a hidden file is shown again, it now gets a random cookie. That covers old images and rebuilt files too. A count would not do, since nothing records which cookies were shown.

**Test.** `an_open_connection_reads_the_right_tables_after_the_wal_is_repaired`.

**Cost.** One more commit each time that a hidden file is shown.
