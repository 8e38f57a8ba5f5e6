# A damaged index kept a lone node down

**Found by** an independent test, run by a model.

**How it showed.** One bit flipped in an index. The node set its files aside, and waited for peers that it did not have.

**Cause.** Indexes were built again only in a file that opened, and a file with any wrong page did not open.

**Fix.** Before it gives a file up, the node finds the wrong pages by the saved checksums, and walks every tree. If all tables are sound, one commit in the WAL blanks those pages, empties the damaged indexes and makes a new list of free pages. That commit hides the file. Recovery builds a hidden file's empty indexes before it replays the log, so a crash between the steps does no harm.

**Test.** `a_flip_in_an_index_is_mended_whether_or_not_its_page_has_patches`.

**Cost.** A file with a damaged table is read once more before it is set aside.
