# A flipped bit in a mapped file became a row

**Found by** an independent test, run by a model. The other cases were found by reading.

**How it showed.** One bit flipped in the temporary file that held a large write's row changes. The write got 200, and every node stored a value that nobody had written.

**Cause.** The file was checked once, as it was mapped. Later reads went through the map, and the log and the network made fresh checksums of what they found. The same held for long replies, `COPY`'s input, undo's plans, the queue of versions, staged transactions, and large records of the log and of history. The runs of a large sort were never checked at all.

**Fix.** Every such map is listed in `core/src/mapped.rs`, with a checksum for each 2 KiB. Readers confirm the bytes after they have used them. The decoder of row changes does so by itself, and so do the log, spools, fragments for peers, and replies. A mismatch refuses a slow write or cuts an HTTP reply short. Anywhere else the node starts again, as it does for a mapped page that cannot be read. Sorted runs have a checksum for each block. Snapshots' chunks, patches and forks' pages were already checked at each use.

**Tests.** `damage::mapped` in the node's suite, and `a_flipped_bit_in_a_run_is_an_error` in `pages`.

**What lost.** Keeping the bytes on the heap would break the memory budget. Checking pages in a handler of page faults would reach every reader, but system calls cannot read such memory. Our first version always restarted the node, which left the client with no reply.

**What remains.** A bit that flips, is read, and flips back before the check is not noticed.

**Cost.** One more pass of XXH3 for each pass over mapped bytes, and a copy of each reply or transaction of over 1 MiB as it is sent.
