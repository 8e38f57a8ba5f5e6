# A request was taken for the body of the one before

**Found by** an independent test of [the fix for late bodies](late_body_closes_connection.md), run by a model.

**How it showed.** A request with `Expect: 100-continue` got its reply without being asked for its body. The client's next request then hung for 10 s.

**Cause.** The node went on reading every body that a handler had dropped, even one that would never come.

**Fix.** It closes such a connection, as 0.4.0 does. A request that is refused before any handler still has its body awaited, also as in 0.4.0.

**Test.** `a_connection_closes_if_its_client_was_never_asked_for_its_body`. We did not run it without the fix.
