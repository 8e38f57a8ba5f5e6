# A peer's wide update stopped a node that was short of disk

**Found by** an independent test of storage, run by a model.

**How it showed.** An update of 1 MB rewrote 50 MB of pages on a node with 30 MiB free. Its storage failed again and again, and it took no write.

**Cause.** Room was judged by a transaction's bytes, and a full disk during its merge was a failure of storage.

**Fix.** Each transaction runs under a limit on the WAL's frames. One that passes it, or whose pages would not fit with the journal and the file's growth, is
undone. A peer's then waits, with the reason in health, until there is a quarter more room or 30 s have passed. A client's gets 413.

**A first version** watched only the frames. `CREATE INDEX` filled the disk with its sort before it wrote one, so SQLite's own "full" now counts too.

**What remains.** An independent attempt to break the fix, run by a model, streamed transactions of 4.6 MB to disks of 120 to 160 MB. Four of five
runs still filled the disk, and one node was still read-only 40 s later. Nothing was lost. The estimate may leave out the log record and the last
batch's page journal. No test shows this yet.

**Cost.** Each transaction asks SQLite for the size of its cache, and takes one lock that nobody contends for.

**Test.** `a_peers_small_change_to_many_pages_waits_for_room_while_other_writes_go_on`.
