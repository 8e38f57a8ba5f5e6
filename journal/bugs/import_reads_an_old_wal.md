# An import read a fresh backup through an old WAL

**Found by** an independent test, run by a model, on real processes.

**How it showed.** The fleet got an earlier backup's rows, though the checksum passed.

**Cause.** `backup --overwrite` left the earlier file's WAL, and SQLite read through it. The checksum covers only the main file.

**Fix.** `import` opens a backup as immutable, so SQLite looks at no other file. `backup` removes those files, for the sake of other programs.

**Test.** `commands::imports::a_backup_is_read_without_the_wal_of_an_earlier_file_and_removes_that`.
