# Stalled connections get a prompt client refused

**Found by** an independent test, run by a model.

**How it showed.** With a budget of 256 MiB, one HTTP/2 connection left 1,115 replies of 30 KB unread. A prompt client with 16 requests in flight then got `overloaded` for 24% of its reads of 10 KB.

**Cause.** [An earlier fix](unread_short_replies_stop_small_reads.md) gave short replies a share of the budget, but let one connection take it all. Every other was then held to 32 KiB.

**Fix.** A connection must leave half as much of the share free as it holds. So each takes at most two thirds of what the others have left.

**Cost.** With that budget, a lone connection is refused at 21 MiB of unread replies, down from 32 MiB.

**Test.** `one_stalled_connection_leaves_others_room_for_short_replies`.

**Several stalled connections are still open.** With that budget, about four leave too little. The node does not know how long a reply has waited, so it cannot tell a prompt client from one that is about to stall. `known_issue_that_several_stalled_connections_leave_others_few_replies_in_flight` shows it.
