# Mending one index made a node forget its deletes

**Found by** an independent test of [an earlier fix](flip_in_index_is_not_rebuilt.md), run by a model. No release has the bug.

**How it showed.** A bit flipped in the index of `_meshrow_meta`, and the node mended it at its start. A deleted row then came back, and an older write replaced a newer one.

**Cause.** Mending empties a damaged index, and recovery fills it once the file is open. But opening the file had by then looked up its runs of versions through that index, and found none.

**Fix.** Opening a hidden file first fills the empty indexes of the node's own tables.

**Considered.** Giving such a file up, as 0.4.0 did. A lone node would then stay down.

**Cost.** One more query when a hidden file opens.

**Test.** `a_flip_in_the_index_of_the_files_own_records_is_mended_as_it_opens`.
