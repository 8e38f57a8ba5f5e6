# A connection closed without notice if a body came after its reply

**Found by** tracing a test of upgrades that failed once with "Peer disconnected". That this caused the failure is likely, but not shown.

**How it showed.** A client sent a request's head, and its body a moment later. The node had replied in between. It then closed the connection, though the reply did not say so, and the client's next request failed.

**Cause.** Some replies need no body, as for an unknown route. The HTTP library closes a connection once an unfinished body is dropped. The node read the rest only for [some refusals](slow_sender_gets_a_reset.md).

**Fix.** It reads the rest of every body that is dropped.

**Test.** `a_connection_outlasts_a_body_that_comes_after_its_reply`.
