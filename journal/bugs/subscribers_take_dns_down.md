# Busy subscribers took DNS down

**Found by** an independent test, run by a model.

**How it showed.** While clients held all of the heavy subscriptions, a zone that grew made every answer SERVFAIL.

**Cause.** The zone was followed as by any client, and was refused a thread when it turned heavy.

**Fix.** The node's own subscription is shared with no client, and their limits on slots, threads and subscriptions do not bind it.

**Test.** `dns::clients_heavy_subscriptions_leave_room_for_the_zone`.
