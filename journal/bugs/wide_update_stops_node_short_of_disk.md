# A peer's wide update stopped a node that was short of disk

**Found by** an independent test of storage, run by a model.

**How it showed.** An update of 1 MB rewrote 50 MB of pages on a node with 30 MiB free. Its storage failed again and again, and it took no write.

**Cause.** Room was judged by a transaction's bytes, and a full disk during its merge was a failure of storage.

**Fix.** Each transaction runs under a limit on the WAL's frames. One that passes it, or whose pages would not fit with the journal and the file's growth, is
undone. A peer's then waits, with the reason in health, until there is a quarter more room or 30 s have passed. A client's gets 413.

**A first version** watched only the frames. `CREATE INDEX` filled the disk with its sort before it wrote one, so SQLite's own "full" now counts too.

**A second version** still let a stream of 4.6 MB transactions fill disks of 120 to 160 MB, as an independent attempt to break it, run by a model, found. A node whose data
no longer fitted then stayed read-only. The estimate left out the log's records, the journal of what the WAL already held, and pieces that arrive while a batch runs.
It now counts the first two, and leaves 16 MiB for the third. A transaction of over 16 MiB is judged as before, since its staged file makes up for them. Counting them held back a transaction of 40 MB that had fitted before, and leaving out staged transactions' records filled the disk again. A transaction that waits has the WAL emptied for it. Storage failed in three of five such runs before, and in none after.

**Cost.** Each transaction asks SQLite for the size of its cache, and takes one lock that nobody contends for. On a nearly full disk a large transaction is refused sooner,
and under such a stream health fails for a moment, about once a second.

**Tests.** `a_peers_small_change_to_many_pages_waits_for_room_while_other_writes_go_on` and `a_stream_of_large_transactions_waits_before_it_fills_the_disk`.

**Another peer's small write sometimes waited too,** in 2 of 4 runs on 50f4c39 and in 1 of 5 later. The update's origin had published a seal just after it. The other peer's first write after pruning
[depends on that seal](large_write_of_sealer_stalls_other_origins.md), which lay behind the update. A voter already left seals to the next while a neighbour lacked 2 MiB of its writes, but this update had only 1 MB.

It now does so for any write of over 64 KiB that a neighbour lacks. In a stream of such writes only the first counts, or no voter would ever be free to seal.
`a_write_that_a_node_has_no_room_for_holds_up_no_other_origin_through_a_seal` stages that in the simulator.

**What is left,** by reading. The seal still lies behind the write if the node that is short of disk is no neighbour of the voter, or the write is shorter. So do that voter's other decrees.
The node's own neighbours now put off pruning, but others do not. That node fails health meanwhile, and says why. To end this, a decree would have to travel outside its publisher's order.
`known_issue_a_seal_behind_a_short_write_that_a_node_has_no_room_for_holds_up_other_origins` and
`known_issue_a_schema_change_behind_a_write_that_a_node_has_no_room_for_holds_up_other_origins` show it in the simulator, and are expected to fail.

**Rejected on paper.** Neither of these would help with a schema change, on which writes really do depend.

- A write could depend on its receiver being settled up to the prune point, in place of the seal. But an admission or a restart voids reports, so a write that was ready could stop being so.
- A node could prune only once every member has reported the seal. That takes a fourth round of reports, and the fleet state would have to keep the seal before the latest.
