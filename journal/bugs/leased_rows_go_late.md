# A lease's rows could go over a second after its TTL

**Found by** [the last check of 0.6.0](../release-checks.md#the-last-check).

**How it showed.** On a busy holder they went 1.05 to 1.2 s late.

**Cause.** The timers took up to 0.55 s of that second. The delete then waited for a call to the engine, and at times for a read of all leases.

**Fix.** The tick that ends a lease wakes the job that deletes it, which waits for nothing else. The timers now take at most 0.35 s. A holder whose threads or disk stall for longer than the rest is still late.

**Test.** No test times it. The benchmark `leases` does.
