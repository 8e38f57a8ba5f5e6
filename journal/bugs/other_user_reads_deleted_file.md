# Another user's program keeps reading a deleted `data.db`

**Found by** a test of wipes under open connections, on real processes. It is open.

**How it shows.** A program of another user has `data.db` open. The node stops, its directory is wiped, and a new node starts there. The program reads the old rows for ever.

**Cause.** SQLite never looks at a path again once it has read. Its answers depend only on three open files, which now have no names. The system lets a process reach
another's open files only if it may trace that process.

**Why there is no fix.** Somebody must write to one of those files. Nobody who could is running at the wipe, and the new node has no name or descriptor for them.
[File safety](../file-safety.md#a-wipe-under-an-open-connection) lists the ways round that were rejected. Each fails after a kill, or where the directory is a mount point.

**What to do.** Wipe before you stop the node, run the program as the node's user, or [open the file again when it is another](../../docs/using/reading-the-file.md#staying-current), as `examples/file_reader.rs` does.

**Test.** `known_issue_that_another_users_program_reads_a_file_that_was_wiped_while_the_node_was_down` is expected to fail. It needs root.
