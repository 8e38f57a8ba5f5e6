# Strict writes whose clients had gone stopped replication

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** With a peer down, 120,000 strict writes whose clients hung up kept the engine busy without pause. It sent and applied nothing, and health said `ready`.

**Cause.** The limit of 10,000 was a permit that the request held, so a hang-up freed it. The engine went on asking peers about each write until its timeout, of up to an hour.

**Fix.** Ten times a second the host makes the engine forget the confirmations and waits whose callers have gone. Health also fails once the engine's thread has answered nothing for 15 s (`crates/node/src/vitals.rs`, which has a test of its own).

**Test.** `peers_are_no_longer_asked_about_strict_writes_whose_clients_have_gone` in `crates/meshrow/tests/node/stalls.rs`.
