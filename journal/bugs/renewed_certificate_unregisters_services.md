# A renewed certificate unregistered services in silence

**Found by** an independent test, run by a model, on real processes.

**How it showed.** At the node's next restart, `lease run` could no longer renew, and said nothing.

**Cause.** The client read its certificates once, and `keep_alive` hid every failure.

**Fix.** The client reads them again before it refuses a certificate. A failure that lasts for a second is printed.

**Test.** `commands::agents::an_agent_says_that_it_cannot_renew_and_reads_a_renewed_certificate`.
