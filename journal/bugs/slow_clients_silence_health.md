# Half-sent requests silenced health

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** 3,000 connections that sent only `GET ` took every place for good, and health waited behind them for over a minute.

**Cause.** Only a connection that had sent nothing gave way, and a request's head had no time limit.

**Fix.** On both ports, a connection gives way when the node is full unless it has shown a token, or has logged in or sent a whole head where no token is needed. It gets 750 ms for that. A connection's first head must be complete within 30 s.

**Test.** `half_sent_requests_give_way_to_health_and_to_clients` in `crates/meshrow/tests/node/stalls.rs`.
