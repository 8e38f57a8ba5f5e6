# A reader in a container kept a wiped file

**Found by** an independent test of file readers, run by a model.

**How it showed.** A directory was wiped while its node was down. Programs that had it mounted at another path, or read-only, showed a deleted row for ever, though the node ran as root and saw them.

**Cause.** The node knew their files by its own path, and opened them for writing through their mounts.

**Fix.** It works out each open file's place in its file system from the program's `mountinfo`. If that mount is read-only, it opens the file by its handle through its own, which takes `CAP_DAC_READ_SEARCH`.
Where it finds such a file and cannot write to it, it logs an error with the program's process id. A reader that keeps the WAL's index in its own memory is reached through the WAL's header.

**What remains.** A node without that capability cannot reach a read-only mount. In a staging, a program that had opened the running node's file got errors all the same, but one that had opened the stopped node's went on reading old rows. Such programs need [the same recipe](other_user_reads_deleted_file.md) as another user's.

**Test.** `a_wipe_disconnects_programs_in_containers`.
