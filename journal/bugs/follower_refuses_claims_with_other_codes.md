# A follower refused linearizable work with other codes than its page gives

**Found by** an independent test of followers, run by a model.

**How it showed.** A block that updated a linearizable table got `42501` and not `25006`. A linearizable read over HTTP got 400 and not 403.

**Cause.** The wait for the leader had a refusal of its own, which neither port knew for a follower's.

**Fix.** It gives the follower's one refusal.

**Test.** `the_postgres_port_reads_and_says_that_it_is_read_only` in `crates/meshrow/tests/node/followers.rs`, and the refusals over HTTP in the same file.
