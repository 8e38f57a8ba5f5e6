# Many unread short replies got small reads refused

**Found by** an independent test, run by a model. 0.4.0 has it too.

**How it showed.** With a budget of 256 MiB, 250 HTTP/2 connections each left 25 replies of 29 KB unread. Other clients' one-row reads were then refused.

**Cause.** They stayed under both thresholds, 32 KiB and 32 replies. Nothing counted a connection's unread bytes.

**Fix.** Unread replies of 1 to 32 KiB count by their bytes. Once they fill an eighth of the budget, a connection that holds 32 KiB of them gets no more. Its transactions are refused before they run, since their replies cannot be. Other connections go on.

**Not chosen.** The old rule could have counted bytes. But it begins at 55% of the budget, where new sessions and all larger work are refused already.

**Cost.** While that share is full, a prompt client that has 32 KiB of such replies in flight on one connection can get `overloaded` too.

**Test.** `many_connections_with_a_few_short_replies_unread_leave_room`, for reads and for writes.
