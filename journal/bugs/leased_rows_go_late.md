# A lease's rows could go over a second after its TTL

**Found by** [the last check of 0.6.0](../release-checks.md#the-last-check).

**How it showed.** On a busy holder they went 1.05 to 1.2 s late.

**Cause.** The timers took up to 0.55 s of that second. The delete then waited for a call to the engine, and at times for a read of all leases.

**Fix.** The tick that ends a lease wakes the job that deletes it, which waits for nothing else. The timers now take at most 0.35 s.

The delete still queued like a client's write. It waited up to 2 s once it had used up its share of the writer, took turns with every other kind of write, and was refused when the queue was full. Now it goes before all clients' writes, as do those of presence rows. Each job has only one such write at a time, and an end that a client asks for takes its usual turn.

**What remains.** A holder whose threads or disk stall for over 0.65 s is late. No node may show a write that a crash could take back, and only the holder knows that the lease has ended.

**Test.** `writer::tests::an_urgent_write_waits_for_no_client_whatever_it_costs_and_however_many_wait`. The benchmark `leases` times the whole.
