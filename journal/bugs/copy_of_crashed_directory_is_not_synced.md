# A power cut emptied a fresh copy of a killed node's file

**Found by** an independent test, run by a model.

**How it showed.** A killed node's directory was copied, and a node ran on the copy. After a power cut `data.db` was empty, and was rebuilt from a peer.

**Cause.** [The earlier fix](copied_directory_is_not_synced.md) relied on a sync as the database opens. That was left out if there were patches, as there are after a kill.

**Fix.** The file is then synced too.

**Cost.** A start after a kill waits for the file's unwritten pages. We have not timed that on a large file.

**Test.** `a_fresh_copy_of_a_killed_nodes_file_is_whole_after_a_start_and_a_power_cut`.
