# A node that needed two snapshots in a row never took another

**Found by** an independent test of 0.4.0, run by a model, which recorded clients' requests under faults. It showed once, and five tries did not stage it again.

**How it showed.** A retired node stayed `catching_up` for the run's last two minutes, and fetched nothing. Its last line about a snapshot gave 0.0 ns to find and to fetch it.

**Cause,** inferred from that log. The writer tells the engine of an install, and the merging thread tells the snapshot thread a moment later. If the engine started the next fetch in between, the late report cleared that fetch, and nobody told the engine. It then waited for ever. The zeros fit, since a start resets those timers.

**Fix.** The end of an install clears only a fetch that is installing.

**Considered.** A time limit on the engine's wait. A snapshot can rightly take hours.

**Cost.** None.

**Test.** `a_fetch_that_starts_before_the_last_install_is_reported_goes_on` in `crates/core/src/transfer/tests.rs`. The simulator reports an install before it tells the engine, so it cannot reach this order.
