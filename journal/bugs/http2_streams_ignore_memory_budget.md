# HTTP/2 streams exhausted memory, with no token

**Found by** an independent test of a node under stress, run by a model.

**How it showed.** Each connection that asked for health 16,000 times and granted no window held 22 MiB, until the node was killed.

**Cause.** Health and refusals are answered whatever the memory, and each reply holds its stream until the client takes it.

**Fix.** Such replies are counted until they are sent and their requests read. Once they take a sixteenth of the budget, a connection with over 32 of them is closed. So is one that goes on asking for them past 70%. A connection that has shown no token is not read while its replies are backed up.

**The first attempt** passed the original case, and still reached 608 MiB of 512 when 60 connections came at once. The HTTP/2 library takes up every request that it can read before the node hears of the first. A connection now yields after each 32 KiB that it reads. A low cap on streams would have stalled subscribers.

**Test.** `connections_that_take_none_of_their_replies_are_closed` and `heads_that_unpack_to_many_times_their_size_are_read_a_few_at_a_time` in `crates/meshrow/tests/node/crowds.rs`.
