# What was known of a page outlived a shrinking of the file

**Found by** an independent test of power cuts on btrfs, run by a model.

**How it showed.** A fleet of one compacted its file, and lost power before the file system had saved the shorter length. It recovered, its table grew again, and it lost power once more. `data.db` could not be mended.

**Cause.** A repair applies all of a page's patches in order, so each must build on the one before. Nothing keeps a page current once it has left the database. When the database grew again, new patches built on the
old bytes that the file still had there, and not on the journal's last version.

**Fix.** A page that enters the database is journalled whole, whatever the file has in its place. We then looked for other state about pages, and found two more cases.

- The checksums of pages that a checkpoint had cut off stayed in memory. After a kill, a hole in the regrown file was then called damage. They now go with their pages.
- After a failed sync, a page past the database's end could be unreadable, and that ended recovery. Such a page is now blanked.

**Tests.** `crates/store/tests/store/shrinking.rs`, and `pages_that_a_sync_could_not_write_are_mended_once_the_kernel_has_dropped_them`.
