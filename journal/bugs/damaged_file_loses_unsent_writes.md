# One flipped bit lost a cut-off node's unsent writes

**Found by** an independent test of storage, run by a model.

**How it showed.** A cut-off node took 20 orders, wrote 100 MB to another table, and took 20 more. A bit flipped in that other table. After the
rebuild the first 20 orders were in no table and in no list.

**Cause.** The log was cut by its size alone, whatever peers held. One bad page then made the salvage give up on the whole file.

**Fix.** The engine tells the disk what peers' summaries show them to hold. The log keeps every segment with a transaction beyond that, of any
origin, until it has its sixth of the disk. The rebuild then replays checksummed records, and loses nothing.

If the disk forced the cut, the salvage reads the damaged file without checks, passes over what fails, and strands the rest. The file stores only
the sum of its pages' checksums, so nothing says which page is wrong. Those writes are marked, and only `--force` replays them. The file is not read
if the identity shows that the fleet has all that the node held, since a flipped stamp would then invent a stranded write.

**Considered.** Keeping the log until a seal needs no word from the engine. But one absent member would then grow every node's log to its limit.

**Cost.** A cut-off node's log can grow to a sixth of its disk, with four bytes of memory for each record.

**Damage to the catalog or the versions.** Staged on a small disk, one bad page in either made the salvage list nothing. It now [makes an unreadable catalog again](salvage_by_newer_catalog_invents_values.md).
It also reads the queue of versions from both ends, and goes on without a run that fails. The two tests `unsent_writes_that_outgrew_the_log_…` fail without that.

**What remains.** A write whose own versions are destroyed is [found only if the fleet has not changed its row too](damaged_versions_hide_unsent_rows.md). Otherwise it is only in `set-aside/`, as it is if SQLite's own list of tables is destroyed. The status says so.

**Tests.** The first two in `damage::salvage`.
