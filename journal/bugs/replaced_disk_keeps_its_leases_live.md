# A replaced disk's leases stayed live

**Found by** [the recorded check](../independent-checks.md), in both of the first two runs that wiped a node.

**How it showed.** A node was started on an empty disk, under its old name and address. The rows of its old leases stayed in `meshrow_live_leases` on every node, until an operator retired the old member. So proxies kept routing to services that had gone with the disk.

**Cause.** Janitors hid the members that had been found dead, and deleted the leases of the retired. A replaced member is neither. Nobody inquires after it, and its successor answers at its address.

**Fix.** A janitor counts a replaced member as dead. It does not delete the rows, since the old disk may return and be the member again. The manual had promised their deletion, and now says that they wait for the retirement.

That took the successor's admission, and so a majority of the voters. Now a voter that lacks a majority goes by the successor's request, which names the same name and address. It hides only a row that it had before that request came, so an old disk that returns shows again.

**Tests.** `leases::faults::a_replaced_disks_rows_are_hidden_…`, and in the simulator `leases::a_replaced_disks_leases_are_hidden_though_the_voters_have_no_majority`.
