# A live query missed the clock when `'now'` came from a value

**Found by** an independent test of the clients' interfaces, run by a model.

**How it showed.** A query of `unixepoch(ended)`, where the column held `'now'`, never ran again, while its boundaries said that it was current.

**Cause.** Whether a query reads the clock was judged from its text and parameters alone.

**Fix.** The clock counts its readings on each thread. A query that has read it while it ran, or while it followed a change, runs every second from then on.

**Test.** `a_query_that_a_value_sends_to_the_clock_changes_without_a_write` in `crates/live/tests/live/streams.rs`.
