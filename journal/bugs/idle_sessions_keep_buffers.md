# Idle PostgreSQL sessions keep their buffers

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it shows.** On a half-full heap, 800 sessions read long results and go idle. The node then ends about 310 of them, and refuses small reads.

**Cause,** by reading. `Wire::flush` keeps up to 256 KiB for each session.

**This is open.** No fix has been tried, and no test of the project shows it yet.
