# A joining node's file reads as an empty database for a moment

**Found by** an independent check of recorded histories, run by a model. It is open.

**How it shows.** A program opens `data.db` within 15 to 40 ms of a node's first start on an empty directory. It finds no tables, where the manual promises the error "file is not a database". No old row shows.

**Cause.** The node creates the file and its own tables, and only then hides the file from other programs.

**Not fixed.** No fix was tried. The node could create the file under another name, hide it, and then rename it.

**Test.** `known_issue_that_a_joining_nodes_file_is_readable_for_a_moment` is expected to fail.
