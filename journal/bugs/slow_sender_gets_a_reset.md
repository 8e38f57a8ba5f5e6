# A slow sender got a reset, and no refusal

**Found by** restoring a test that had been eased.

**How it showed.** A client took 12 s to send a body that was over the limit. It got a broken pipe, and never read the 413. So did one that found the node full.

**Cause.** A node read a refused body for only 10 s in all. A connection that it had no room for got 5 s.

**Fix.** It reads until the client has been silent for 10 s, or has sent 16 GiB. A full node does that for 16 such connections at a time, and they hold up no other refusal.

**What remains.** A full node still closes a refused connection of HTTP/2 after 5 s. Otherwise its client could stay, and be refused for ever.

**Tests.** `a_refused_client_hears_why_however_long_it_takes_to_send_its_request`. In `the_benchmark_passes_beside_every_kind_of_greedy_client`, an ordinary client sends the 250 MB again.
