# The pages of a failed sync could not be read, and the node could not start

**Found by** the project's own test of a sync that fails at a stop, which failed in 3 of about 75 runs on a loaded machine.

**How it showed.** The disk had no room for the new pages of `data.db`, and the stop reported that. Room was made, but each start then ended with
"cannot read data.db" and status 74, although the journals held every page. The message told the operator to start the node empty.

**Cause.** The kernel counts the pages that it could not write as clean, and may drop them from its cache. The repair expected to read zeros in
their place. On ext4 under Linux 7.3 such a read fails, and the repair read through a memory map, where that ends the process. The test failed
only when the kernel happened to drop a page. A file cut short under the map was the first guess, and was wrong. The fault is in both releases.

**Fix.** The repair reads the pages that the journals name by a system call. If some cannot be read, and the journals alone give the whole of
their blocks, it fills those blocks with zeros and mends them as usual. It also writes the other named pages again at once, since the kernel may
drop them next. Without that proof it changes nothing, and reports a failure of storage.

**Cost.** A start after a crash makes one system call for each page that the journals name. A start after a clean stop is as it was.

**Test.** `pages_that_a_sync_could_not_write_are_mended_once_the_kernel_has_dropped_them` in `crates/meshrow/tests/node/outside/cases.rs`.
The older test beside it is about pages that stay in the cache, so it now locks them there.
