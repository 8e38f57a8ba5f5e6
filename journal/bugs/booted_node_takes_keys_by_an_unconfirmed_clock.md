# A node that boots cut off takes keys from the future

**Found by** reading the code. It was listed as a limit.

**How it shows.** A node with `trust_disk` boots while it is cut off, and its clock and its client's are an hour fast. It runs a key. Its disk is replaced, and an hour later the retry runs again.

**Cause.** After a boot nothing tells a fast clock from a long stop, and the node believed its clock.

**Fix.** It takes no UUIDv7 until a peer has confirmed the time, or `--trust-clock` has. Other writes go on. A restart keeps the doubt. What remains is a clock that is set forward by under a minute while only the process is down.

**Tests.** `retries::clocks::a_node_that_boots_cut_off_takes_no_key_with_a_time_until_a_peer_confirms_its_clock`.
