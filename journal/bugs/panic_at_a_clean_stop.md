# A node that stopped cleanly logged a panic

**Found by** [a recorded run](../checks-of-0.6.0.md#what-failed-and-why), once.

**How it showed.** Just after `stopped`, a client's task panicked, because a timer's runtime had been shut down.

**Cause,** by reading. Each thread for clients is a runtime, and they were shut down one after another. A connection that has moved to another thread keeps the timers that it made on the first. So it could still run on the second when the first was gone.

**Fix.** Those runtimes are no longer shut down, and end with the process. Nothing had waited for their shutdown, so nothing could rely on it.

**Test.** None. The window is some microseconds long, and we never made the panic happen again.
