# The Rust feed ended at a balancer's page or a TLS error

**Found by** reading.

**How it showed.** Against a mock, a feed that had been running ended for good at a 404 in HTML.

**Cause.** It took a foreign reply and a TLS error as final. A subscription already went on after both.

**Fix.** Once a node has sent the feed a line, both only interrupt it. Before that they are still final, so a wrong address fails at once.

**Test.** `what_a_balancer_says_in_a_nodes_place_only_interrupts_a_feed_too`. It fails without the fix. A TLS error takes the same branch, and has no test of its own.
