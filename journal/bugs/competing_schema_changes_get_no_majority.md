# Competing schema changes can get `no_majority` with no fault

**Found by** a model, on real processes. It is open.

**How it shows.** Five nodes in five regions each created tables in a loop for 25 s, with `timeout=3`. No node or link failed. Three of the 46 requests got `no_majority` at their timeout,
and the error named running voters as silent. Ten passed, 26 got `overloaded`, and seven got `unknown_outcome`.

**Cause,** from reading the code. A change that loses to another tries again until its time is up, and only the answers to its latest try count. If that try begins less than a round trip
before the timeout, the voters look silent. The right error is `overloaded`.

**Not fixed.** No fix was tried. Nothing has changed after either error, so send the change again, or give it a longer `timeout`.

**Test.** No test shows it, since it depends on when the last try begins.
