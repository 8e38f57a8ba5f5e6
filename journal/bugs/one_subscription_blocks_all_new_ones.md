# One subscription kept all new ones from starting

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** After a subscription with one call of half an hour, no other on that node got any rows.

**Cause.** Every subscription begins on a shared lane, and was moved off only by SQLite's progress handler, which does not run inside a call.

**Fix.** On a shared lane values may have 1 MiB, or less for a long query, and calls get a 32nd of the [usual allowance](timed_out_query_stops_writes.md). A subscription that meets either limit moves to a lane of its own before the call begins. It stays there for a minute, since one that is quick all the same would otherwise move back and forth without pause.

**Cost.** A subscription that handles a value of over 1 MiB now counts as heavy.

**Test.** `a_subscription_with_long_calls_keeps_no_other_from_starting` in `crates/meshrow/tests/node/stalls.rs`.
