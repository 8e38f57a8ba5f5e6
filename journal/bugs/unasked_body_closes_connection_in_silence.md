# A connection closed without notice after a request with `Expect`

**Found by** an independent test, run by a model.

**How it showed.** A 404 to a request with `Expect: 100-continue` had no `Connection: close`, yet the node closed the connection.

**Cause.** The route never asked for the body. hyper then closes the connection, and does not say so.

**Fix.** Any reply to a request whose body was never asked for has that header.

**Test.** One more assertion in `a_connection_closes_if_its_client_was_never_asked_for_its_body`. It fails without the fix.
