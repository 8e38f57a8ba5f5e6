# A longer route throttled writes for minutes

**Found by** an independent test, run by a model.

**How it showed.** The route between two regions became 250 ms longer each way. Writes fell up to 80 s behind on an empty link, and status said that it could not carry them.

**Cause.** Three judges of a full link each measured from the least round trip that they had seen. One never forgot it.

**Fix.** They share one [baseline](../wandering-delay.md#a-longer-route), which takes a long, level delay without loss for the route's own.

**Tests.** `a_route_that_becomes_longer_is_no_full_link` and `a_route_that_becomes_longer_stops_no_pushes`.
