# A slow migration got an operator refused

**Found by** an independent test, run by a model.

**How it showed.** The voters' syncs stalled for 15 s. A retirement that was sent 2 s after a migration got `overloaded`. So did 2 of 20 forced retirements, when most voters had died during a migration.

**Cause.** [An earlier fix](stalled_sync_fails_migration.md) let a migration hold its node's turn to propose for over 10 s. Operators still waited only 10 s for that turn.

**Fix.** A request to retire, evict, leave or issue a ticket waits for up to two minutes, and keeps its place in the queue. Every 10 s it checks whether a majority is known to be missing, and fails as before if so.

**Cost.** Such a request can take that much longer to fail.

**Test.** `an_operator_outwaits_a_migration_that_a_stall_holds_up`.
