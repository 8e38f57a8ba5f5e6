# Closed subscriptions filled the limit

**Found by** an independent test, run by a model.

**How it showed.** After 10,000 short watches of different rows, a node with no listener at all refused every new subscription with 429.

**Cause.** A subscription is kept for two minutes after its last listener, so that the client can resume. It gave way when memory was short, but not when places were.

**Fix.** At the limit, the one that has had no listener for longest ends, and its client starts over if it returns. The limit on subscriptions with a thread of their own had the same fault, and has the same fix. A smaller limit for those without a listener would still have refused some.

**Tests.** `subscriptions_without_a_listener_give_their_places_to_new_ones_oldest_first` and `streams_without_a_listener_give_up_their_own_lanes_too`.
