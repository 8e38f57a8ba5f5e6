# Parallel claims passed their token's rate

**Found by** an independent test, run by a model.

**How it showed.** A token with `rows_per_second=10` changed up to 1,270 linearizable rows in 0.1 s, over 200 connections.

**Cause.** A node learns how many rows a claim has changed only from the answer. Claims on their way counted for nothing.

**Fix.** A claim names its token's rate on its node, and the leader keeps a count for each. It refuses a claim while that is used up. The node still counts both kinds of write together, so a client that uses both can get two bursts in place of one.

The node could instead have reserved `max_rows` for each claim. That is a second's worth by default, so a limited token would have had one claim at a time.

**Test.** `claims_that_come_at_once_keep_to_the_rate`.
