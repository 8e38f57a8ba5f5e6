# 0.4.0 imported a newer dump without some generated columns

**Found by** an independent test, run by a model.

**How it showed.** They became ordinary columns, with no note, and were stale after the next write.

**Cause.** A dump keeps in a comment what an older SQLite must not compute. 0.4.0's `import` does not know that comment.

**Fix.** Such a dump ends with a statement that fails only in an `import` before 0.5.0, and that names the version it needs. Nothing has been written by then. This does not cover a SQLite file that was loaded from the dump: 0.4.0 takes that as SQLite shows it.

**Test.** `dump_cases::the_fourth_release_refuses_a_dump_whose_schema_it_would_change`, in the postgres suite.

**Cost.** Such a dump needs the newer command.
